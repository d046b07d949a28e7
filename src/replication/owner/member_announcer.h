#pragma once

#include "replication/owner/record_writer.h"
#include "replication/owner/witness_quorum.h"

namespace remora {

// Admits the members that a swap has added or included.
//
//   unannounced -> announced   A quorum of witnesses has stored the record. The member counts.
//   announced   -> witness     Another swap records that, once the member has answered.
class MemberAnnouncer {
 public:
  MemberAnnouncer(RecordWriter& writer, MemberLinks& links, const WitnessQuorum& witnesses)
      : writer_(writer), links_(links), witnesses_(witnesses) {}

  // Call after every report. Returns whether a member has begun to count.
  bool announce_members();
  // Call after every report, while serving. Before that, the witnesses may have stored only a
  // claim.
  void record_witnesses();

 private:
  RecordWriter& writer_;
  MemberLinks& links_;
  const WitnessQuorum& witnesses_;
};

}  // namespace remora
