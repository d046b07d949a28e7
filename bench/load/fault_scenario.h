// `fault`: measures what a guest sees when a host of a dev cluster fails. See docs/remora-bench.md.
#pragma once

#include <string>
#include <vector>

#include "bench/load/drain_scenario.h"

namespace remora::bench {

struct FaultOptions {
  bool has_shape = false;
  // Without a shape, only the database's size and workload and the two durations apply.
  DrainOptions drain{.shape = {.size_bytes = 512 * kMiB}, .duration = Seconds(5)};
  Seconds absence{10};
  std::vector<std::string> fault_names;  // Empty selects all.
};

absl::Status run_faults(Session& session, const FaultOptions& options);

}  // namespace remora::bench
