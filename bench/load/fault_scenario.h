// `fault`: measures what a guest sees when a host of a dev cluster fails. See docs/bench.md.
#pragma once

#include <string>
#include <vector>

#include "bench/load/session.h"

namespace remora::bench {

std::vector<std::string> get_fault_names();

struct FaultOptions {
  uint64_t size_bytes = 512 * kMiB;
  WorkloadOptions workload;
  Seconds warm_up{3};
  Seconds duration{5};
  Seconds absence{10};
  std::vector<std::string> fault_names = get_fault_names();  // A subset of the default.
};

absl::Status run_faults(Session& session, const FaultOptions& options);

}  // namespace remora::bench
