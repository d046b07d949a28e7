// `fault --shape`: a member or the owner's disk fails during a drain. See docs/remora-bench.md.
#pragma once

#include "bench/load/drain_scenario.h"

namespace remora::bench {

std::vector<std::string> get_drain_fault_names();

// Fills the cluster once, and drains its first host once for each of `fault_names`.
absl::Status run_drain_faults(Session& session, const DrainOptions& options,
                              const std::vector<std::string>& fault_names);

}  // namespace remora::bench
