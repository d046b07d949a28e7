// The placement service: serves the CLI, chooses hosts and drives repair, locality and drains.
// It keeps no state outside etcd. Safety never depends on there being only one leader, because
// owners check every step against the volume's record. See docs/placement.md.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "io/event_loop.h"
#include "io/key_value_store.h"
#include "io/network.h"
#include "placement/commands/control_plane_layout.h"
#include "placement/state/host_view.h"

namespace remora {

struct PlacementOptions {
  std::string listen_address;  // "IP:PORT". An instance that restarts on it leads again at once.
  // Members are replaced once their host has not answered, or not accepted writes, for this long.
  Duration host_replacement_delay = 10min;
  // The minimum time between two steps, other than those for repairs and stalled writes.
  // Zero, because a fixed rate limits many drains. Set it if etcd has other users whose latency
  // matters more. See journal/step-pacing.md.
  Duration step_interval{};
  std::optional<double> max_overcommit{};  // See placement/state/overcommit_limit.h.
  placement::ControlPlaneLayout control_plane{};
  // A group's domains share no volume, so they can be patched together. Empty, because a group
  // moves existing copies, and suits only clusters with over 15 domains. See
  // journal/domain-groups.md.
  placement::DomainGroups domain_groups{};
};

// Thread ownership: the event loop's thread. The constructor's references must outlive the object.
class PlacementService {
 public:
  PlacementService(EventLoop& loop, Network& network, KeyValueStore& store,
                   PlacementOptions options);
  ~PlacementService();

  // Listens and campaigns for leadership. A request fails with kUnavailable, and can be repeated
  // on any instance, if this instance does not lead yet or cannot read etcd.
  absl::Status start();

 private:
  class Instance;
  std::unique_ptr<Instance> instance_;
};

}  // namespace remora
