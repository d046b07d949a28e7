// Chooses the moves that make room for a repair or a drain which no store admits. Performs no I/O.
#pragma once

#include "placement/planning/planner.h"

namespace remora::placement {

struct EvictionPlan {
  const HostView* host = nullptr;  // It admits the copy once the moves have finished.
  std::vector<std::pair<VolumeId, BalanceMove>> moves;  // Omits those that are running.
};

// Returns the layouts of the volumes with a member on a host.
using LayoutLister = absl::FunctionRef<std::vector<VolumeLayout>(const HostView&)>;

// Moves only smaller copies, each to the first of `targets` that admits it. Returns nothing unless
// they free enough space in one store.
std::optional<EvictionPlan> plan_evictions(const VolumeLayout& layout, const SpaceRequest& request,
                                           const HostTable& hosts,
                                           const std::vector<const HostView*>& targets,
                                           LayoutLister list_layouts);

}  // namespace remora::placement
