#pragma once

#include "replication/owner/member_probe.h"

namespace remora {

// Keeps a claim from displacing an owner that the claimant cannot replace. It admits a claimant
// that can seal the members, or whose members show that no owner is left.
class ClaimGate {
 public:
  // `done` runs later. It gets kFailedPrecondition if the claim must not be made.
  ClaimGate(HostContext& host, const proto::VolumeRecord& record, StatusCallback done)
      : host_(host), record_(record), done_(std::move(done)) {
    start_probe();
  }

 private:
  void start_probe();
  void check_owner(const absl::Status& probe_error);

  HostContext& host_;
  const proto::VolumeRecord& record_;
  StatusCallback done_;
  const Instant start_time_ = host_.loop.get_time();
  std::optional<MemberProbe> probe_;
  Lifetime lifetime_;
};

}  // namespace remora
