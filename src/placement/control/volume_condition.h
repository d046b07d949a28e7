// Assesses one volume from the leader's caches. Performs no I/O.
#pragma once

#include "placement/control/conditions.h"
#include "placement/control/context.h"

namespace remora::placement {

// The copies of one layer: of a volume's own blocks, or of those in one ancestor.
struct LayerHealth {
  int online_count = 0;   // Hosts with a reachable full member that is not behind.
  int excused_count = 0;  // Hosts whose copy is away for a maintenance.
  bool shares_domain = false;
  bool lacks_second_zone = false;  // It must spread, and the cluster has another zone.

  bool operator==(const LayerHealth&) const = default;
};

struct VolumeCondition {
  const ConditionType* type = nullptr;  // The most severe one that applies, or null.
  int online_copy_count = 0;            // LayerHealth::online_count of the weakest layer.
  bool is_local = false;                // The guest's host has a current copy of the own blocks.
  bool has_guest = false;
  bool tolerates_grants = true;  // It keeps two copies and its writes if all granted hosts go down.

  bool is_stalled() const { return type == &kVolumeStalled || type == &kVolumeOwnerDown; }
  bool is_at_risk() const { return type != nullptr && type->severity != proto::SEVERITY_INFO; }
};

LayerHealth assess_layer(Context context, const VolumeLayout& layout);
// Includes the ancestors from which a clone reads.
VolumeCondition assess_volume(Context context, const VolumeLayout& layout);

// Returns the guest's host if it is down, or null. That includes a migration's destination which
// has received the volume but has not recorded the handover.
const HostView* find_down_guest_host(Context context, const proto::VolumeRecord& record);
std::string describe_down_owner(const std::string& host);
// Prefixes `wait_reason` with the guest's host if that is down. A deputy's reasons do not name it.
std::string add_down_owner(Context context, const proto::VolumeRecord& record,
                           const std::string& wait_reason);

// For a detached volume: true unless its last detach found every copy complete.
bool may_have_incomplete_copy(const proto::VolumeRecord& record);

// True if enough witnesses for a takeover remain without `stopped_host`, which may be null, and the
// hosts with a grant.
bool permits_takeover(const VolumeLayout& layout, const HostView* stopped_host);

// True if `member` is reachable, and the owner can write to it. In a detached volume, its store
// must have space.
bool accepts_writes(const VolumeLayout& layout, const MemberView& member);

// Returns a reason if no online copy is known to be able to repair the others, or an empty string.
std::string describe_missing_source(Context context, const VolumeLayout& layout);

// Returns a suffix for the wait reason of a repair without a target. It names each host in service
// that retains a removed replica of the volume, and is empty if there is none.
std::string describe_retained_replicas(Context context, VolumeId volume);

// True if the member's own host reports its replica as unconfirmed, damaged or missing. A volume
// that has opened no epoch has no writes that a replica could lack.
bool is_replica_suspect(Context context, const proto::VolumeRecord& record,
                        const proto::Member& member);

// Returns the message of a volume's condition. `wait_reason` is that of its controller.
std::string describe_condition(Context context, const VolumeLayout& layout,
                               const VolumeCondition& condition, const std::string& wait_reason);

}  // namespace remora::placement
