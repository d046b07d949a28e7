// Decides the next change to one volume's members. Pure functions: no I/O, time or randomness.
//
// The goal is three full members in distinct domains, one of them on the guest's host, and a spare
// in a fourth domain. Members are added first and removed last. With unchanged hosts, applying the
// steps reaches a record for which there is no step.
#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "placement/host_table.h"
#include "proto/host_control.pb.h"

namespace remora::placement {

enum class CopyPurpose : uint8_t { kRepair, kLocality, kDrain };

// A copy starts only while fewer copies than this run. Running copies are never preempted, so each
// purpose has higher limits than those below it.
struct CopyLimits {
  int per_target_host;
  int total;
};
CopyLimits get_copy_limits(CopyPurpose purpose);

// Copies with a lower rank start first.
struct CopyRank {
  CopyPurpose purpose = CopyPurpose::kRepair;
  int full_member_count = 0;
  auto operator<=>(const CopyRank&) const = default;
};

// The planner's inputs that depend on time.
struct MemberHistory {
  std::set<ReplicaId> connecting_members;  // So new that the owner may not have reached them yet.
  std::set<ReplicaId> unwritable_members;  // Accepted no writes or fills for the replacement delay.
  std::set<std::string> overflowed_hosts;  // Recently ran out of space with this volume on them.
};

struct Addition {
  const HostView* host = nullptr;
  proto::Role role = proto::ROLE_UNSPECIFIED;  // Incoming on the spare's host promotes the spare.
};

// The step is either `additions` or `removal`, or there is none.
struct Plan {
  std::vector<Addition> additions;
  std::optional<ReplicaId> removal;
  std::optional<CopyRank> copy;  // Set if the step starts a copy, or a copy waits for its limits.
  bool needs_host = false;       // Another eligible host may change the plan.
  std::string wait_reason;       // Why writes, repair or a drain cannot progress, or empty.

  bool has_step() const { return !additions.empty() || removal.has_value(); }
  bool starts_copy() const {
    return !additions.empty() && additions.front().role == proto::ROLE_INCOMING;
  }
};

// `report` is the latest one from the attachment's host, or null. For a detached volume the result
// is the step that would be possible once it is attached.
Plan plan_members(const proto::VolumeRecord& record, const HostTable& hosts,
                  const proto::OwnedVolumeReport* report, const MemberHistory& history);

// Chooses a new volume's members. `first_host`, if not null, receives a full member.
absl::StatusOr<std::vector<Addition>> plan_initial_members(const HostTable& hosts,
                                                           const HostView* first_host);

// Returns the member's host that best suits an internal attachment, or null if none is healthy.
// Never returns the host of the record's attachment.
const HostView* choose_internal_owner(const proto::VolumeRecord& record, const HostTable& hosts);

inline bool has_guest(const proto::VolumeRecord& record) {
  return record.has_attachment() && !record.attachment().is_internal();
}

// Returns null if `report` is null or does not list `member`.
const proto::OwnedVolumeReport::MemberState* find_member_state(
    const proto::OwnedVolumeReport* report, const proto::Member& member);

}  // namespace remora::placement
