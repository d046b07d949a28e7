// Runs `remora host patch` with this process as its hypervisor.
#pragma once

#include <absl/status/statusor.h>

#include <map>
#include <string>
#include <vector>

#include "bench/load/cluster.h"
#include "bench/load/json.h"

namespace remora::bench {

inline const std::vector<std::string> kPatchMethods = {"drain", "plan"};

struct OrchestratorOptions {
  std::string method = "plan";
  int batch_size = 1;
  std::vector<std::string> hosts;  // Empty selects all.
};

// Calls for different hosts run concurrently.
class Hypervisor {
 public:
  using Destinations = std::map<std::string, std::string>;  // By volume name.

  virtual ~Hypervisor() = default;
  virtual absl::Status migrate_guests(const Destinations& destinations) = 0;
  virtual absl::Status patch_host(const std::string& host) = 0;
};

// Returns the orchestrator's report, or the hypervisor's first failure. `timeout` applies to the
// whole cycle. The hook is the `remora-bench` beside this executable.
absl::StatusOr<Json> run_orchestrator(const Cluster& cluster, const OrchestratorOptions& options,
                                      Seconds timeout, Hypervisor& hypervisor);

}  // namespace remora::bench
