// Decides the next change to one volume's members. Pure functions: no I/O, time or randomness.
//
// The goal is three full members in distinct domains, one of them on the guest's host, and two
// spares, in further domains if possible, all in the zones of its ZoneGoal. Members are added first
// and removed last. With unchanged hosts, applying the steps reaches a record for which there is no
// step.
//
// A removal needs three complete copies, so no step of a repair may depend on one: a repair uses
// any store without a member, and entries of the member list that no other step may take.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "placement/planning/volume_layout.h"

namespace remora::placement {

// The one wait reason that needs no operator.
inline constexpr const char* kAdmissionWaitReason = "a copy waits for other copies to finish";

struct Addition {
  const HostView* host = nullptr;
  StoreId store;
  proto::Role role = proto::ROLE_UNSPECIFIED;  // Incoming on the spare's store promotes the spare.
  ReplicaId replaced_replica = {};             // Not zero in a move for balance or between zones.
};

// The balancer's proposal to move a far copy, or a local one from a store that is nearly full.
// If `target` is the copy's own host, any copy can move, to another of its stores.
struct BalanceMove {
  ReplicaId replica;
  const HostView* target = nullptr;
};

// Describes the stores that could receive a copy, if they had space for it.
struct SpaceRequest {
  proto::CopyPurpose purpose = proto::COPY_PURPOSE_REPAIR;
  uint64_t max_store_percent = kAdmissionPercent;
  DomainSet excluded_domains;
  std::set<std::string> excluded_hosts;
};

// The step is either `additions` or `removal`, or there is none.
struct Plan {
  std::vector<Addition> additions;
  std::optional<ReplicaId> removal;
  // Three other members are not complete, and only the owner can tell whether `removal` is safe.
  bool counts_partial_copies = false;
  std::optional<Copy> copy;       // A copy that the volume needs.
  bool is_copy_admitted = false;  // The step starts `copy`, or prepares its start.
  bool is_urgent = false;         // Writes wait, or fewer than three copies are live.
  // What may change the plan, besides the volume's own hosts.
  bool needs_domain = false;                  // A further domain in service.
  bool needs_host = false;                    // Any other host.
  bool needs_space = false;                   // More free space on a host.
  std::optional<SpaceRequest> space_request;  // Of a repair or a drain without a target.
  std::string wait_reason;  // Why writes, repair or a drain cannot progress, or empty.

  bool has_step() const { return !additions.empty() || removal.has_value(); }
  bool starts_copy() const {
    return !additions.empty() && additions.front().role == proto::ROLE_INCOMING;
  }
};

// For a detached volume the result is the step that would be possible once it is attached. `move`
// is ignored unless can_move_copy() holds and admission permits it.
Plan plan_members(const VolumeLayout& layout, const HostTable& hosts,
                  const CopyAdmission& admission, const std::optional<BalanceMove>& move = {});

// Returns the store of `host` that would receive a new copy, or null if the host cannot take one.
// That is the store of a spare, if it admits the copy. The copy `replaced` may be on `host`.
const StoreView* choose_copy_store(const VolumeLayout& layout, const HostView& host,
                                   uint64_t max_percent, ReplicaId replaced = {});

// True if the volume is at its goal, and would be at it again with the copy on the move's target.
bool can_move_copy(const VolumeLayout& layout, const BalanceMove& move);

proto::Member make_member(const Addition& addition, ReplicaId replica);

}  // namespace remora::placement
