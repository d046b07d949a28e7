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
  // `record_revision` is that of the record which the heartbeats carry.
  MemberAnnouncer(RecordWriter& writer, const Revision& record_revision, MemberLinks& links,
                  const WitnessQuorum& witnesses)
      : writer_(writer), record_revision_(record_revision), links_(links), witnesses_(witnesses) {}

  // Call after every report. Returns whether a member has begun to count.
  bool announce_members();
  // Call after every report, while serving. Before that, the witnesses may have stored only a
  // claim.
  void record_witnesses();

 private:
  bool is_record_stored() const;

  RecordWriter& writer_;
  const Revision& record_revision_;
  MemberLinks& links_;
  const WitnessQuorum& witnesses_;
};

}  // namespace remora
