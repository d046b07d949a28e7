// Starts a dev cluster that is sized for a shape, and measures the resources of its daemons.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "bench/load/shape.h"

namespace remora::bench {

enum class Provisioning : uint8_t { kExistingCluster, kThin, kPreallocated };

struct DevClusterOptions {
  Provisioning provisioning = Provisioning::kExistingCluster;
  double fullness = 0;                 // Of the fullest store. Zero selects the shape's default.
  std::vector<std::string> arguments;  // Added to `dev init`.
};

// host0, which is to be drained, gets a larger store if it holds more than the others.
absl::Status create_dev_cluster(const Cluster& cluster, const Shape& shape,
                                const DevClusterOptions& options);

// Measures nothing unless the cluster is a dev cluster on this machine.
class DaemonMeter {
 public:
  explicit DaemonMeter(const Cluster& cluster);

  // Sets each daemon's `PHASE_cores`, since the previous call, and its `peak_memory_mib`.
  void record_phase(const std::string& phase, Json& daemons);

 private:
  std::map<std::string, int> pids_;
  std::map<std::string, Seconds> cpu_times_;
  Clock::time_point sample_time_ = Clock::now();
};

}  // namespace remora::bench
