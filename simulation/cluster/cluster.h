#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "placement/placement_service.h"
#include "recovery/recovery_resumer.h"
#include "simulation/cluster/host.h"

namespace remora::sim {

// One process of the production placement service. Process::crash() stops it.
class PlacementInstance {
 public:
  PlacementInstance(Environment& environment, const Parameters& parameters, size_t index);
  PlacementInstance(const PlacementInstance&) = delete;
  PlacementInstance& operator=(const PlacementInstance&) = delete;
  ~PlacementInstance() { process_.crash(); }

  // Does nothing if it runs.
  void start_service();

  const std::string& get_address() const { return options_.listen_address; }
  Process& get_process() { return process_; }
  SimulatedKeyValueStore& get_key_values() { return key_values_; }

 private:
  PlacementOptions options_;
  Process process_;
  SimulatedNetwork network_;
  SimulatedKeyValueStore key_values_;
  std::unique_ptr<PlacementService> service_;
  std::optional<recovery::RecoveryResumer> recovery_resumer_;
};

// The processes of one simulation.
struct Cluster {
  Cluster(Environment& environment, Parameters initial_parameters);

  Host& get_host(const std::string& name);
  // Returns null unless the volume's recorded attachment is open and has an export.
  Guest* find_guest(const MonitoredVolume& volume);
  // Makes every guest issue requests within `max_delay`, so that they overlap a fault or command.
  void schedule_bursts(Duration max_delay);
  // Runs until `is_done` holds. Returns false after `timeout`, or once there is a violation.
  [[nodiscard]] bool run_until(absl::FunctionRef<bool()> is_done, Duration timeout);

  Environment& environment;
  Parameters parameters;
  VolumeMonitor monitor;
  std::vector<std::unique_ptr<Host>> hosts;
  std::vector<std::unique_ptr<PlacementInstance>> placements;
};

}  // namespace remora::sim
