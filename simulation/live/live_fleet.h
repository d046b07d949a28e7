#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "metadata/batching_store.h"
#include "patch/leader_client.h"
#include "reactor/reactor.h"
#include "simulation/fleet/options.h"
#include "simulation/fleet/volume_sizes.h"
#include "simulation/hosts/simulated_fleet.h"

namespace remora::fleet {

// Simulated hosts on the real clock, for the real etcd and placement service of a dev cluster. Each
// host has a certificate and a TLS listener. They share one thread and one etcd client.
class LiveFleet {
 public:
  LiveFleet(Reactor& reactor, FleetOptions options) : reactor_(reactor), options_(options) {}

  // `directory` is a dev cluster whose own hosts have never run.
  absl::Status start_hosts(const std::filesystem::path& directory);
  // Creates and attaches the volumes through the placement service, once every host is online.
  void create_volumes(StatusCallback done);
  // The first violated invariant.
  const absl::Status& get_violation() const { return fleet_->get_violation(); }

 private:
  void create_next_volume(StatusCallback done);

  Reactor& reactor_;
  FleetOptions options_;
  VolumeSizes sizes_{options_};
  int created_count_ = 0;
  std::unique_ptr<Network> client_network_;
  std::vector<std::unique_ptr<Network>> host_networks_;
  std::unique_ptr<KeyValueStore> etcd_;
  std::optional<metadata::BatchingStore> batching_store_;
  std::optional<SimulatedFleet> fleet_;
  std::optional<patch::LeaderClient> leader_;
  Timer boot_timer_{reactor_};
};

}  // namespace remora::fleet
