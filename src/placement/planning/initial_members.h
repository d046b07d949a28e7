#pragma once

#include <absl/status/statusor.h>

#include <vector>

#include "placement/planning/planner.h"

namespace remora::placement {

// Chooses a new volume's members. `first_host`, if not null, receives a full member. The stores
// of the full members must have space for `data_bytes`.
absl::StatusOr<std::vector<Addition>> plan_initial_members(const HostTable& hosts,
                                                           const HostView* first_host,
                                                           bool spreads_over_zones = false,
                                                           uint64_t data_bytes = 0);

// Fails with kResourceExhausted unless stores in three domains have space for a copy that keeps
// `kept_bytes` and receives an image of `data_bytes`. Copies in flight and the GrowthAccount count.
absl::Status check_restore_fits(const HostTable& hosts, const proto::VolumeRecord& record,
                                uint64_t kept_bytes, uint64_t data_bytes);
// The same for `data_bytes` that `operation`, such as "the flatten", adds.
absl::Status check_growth_fits(const HostTable& hosts, const proto::VolumeRecord& record,
                               const char* operation, uint64_t kept_bytes, uint64_t data_bytes);
// Returns the reported size of the volume's largest replica, with its snapshots.
uint64_t get_copy_bytes(const HostTable& hosts, const proto::VolumeRecord& record);

}  // namespace remora::placement
