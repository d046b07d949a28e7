#pragma once

#include "replication/owner/record_writer.h"
#include "replication/owner/write_stream.h"

namespace remora {

// Records which listed members no longer count toward commits, so that a takeover need not wait for
// them. Otherwise a dead member would use up one of the two hosts that a seal can do without.
//
//   counted  -> excluded   The owner stops counting it, and then records its commit point.
//   excluded -> counted    The owner clears the mark, and counts it once that swap has succeeded.
class MemberExclusion {
 public:
  // Longer than a restart of a daemon, which therefore changes no record.
  static constexpr Duration kExclusionDelay = 2s;

  MemberExclusion(HostContext& host, RecordWriter& writer, MemberLinks& links, WriteStream& stream)
      : host_(host), writer_(writer), links_(links), stream_(stream) {}

  // Call after every report while the epoch is open and has no release.
  void exclude_failed_members();
  // Call when the release begins: the recorded commit point must stay below it.
  void stop_excluding() { lifetime_.reset(); }
  // Call after every report, once the seal is complete.
  void include_returned_members();

 private:
  MemberMask find_excludable_members() const;
  void exclude_members(MemberMask members);

  HostContext& host_;
  RecordWriter& writer_;
  MemberLinks& links_;
  WriteStream& stream_;
  bool is_probing_etcd_ = false;
  Lifetime lifetime_;
};

}  // namespace remora
