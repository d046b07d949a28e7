#pragma once

#include <absl/status/statusor.h>

#include <vector>

#include "placement/planning/planner.h"

namespace remora::placement {

// Chooses a new volume's members. `first_host`, if not null, receives a full member.
absl::StatusOr<std::vector<Addition>> plan_initial_members(const HostTable& hosts,
                                                           const HostView* first_host,
                                                           bool spreads_over_zones = false);

}  // namespace remora::placement
