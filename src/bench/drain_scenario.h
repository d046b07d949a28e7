// `drain`: drains a host while its VMs run, and migrates them away. See docs/bench.md.
#pragma once

#include "bench/migration.h"
#include "bench/session.h"

namespace remora::bench {

struct DrainOptions {
  uint64_t size_bytes = kGiB;
  WorkloadOptions workload;
  MigrationOptions migration;
  std::string destination;  // Empty selects a host without a member of the database.
  Seconds warm_up{3};
  Seconds duration{6};
  int neighbour_count = 2;
  uint64_t neighbour_size_bytes = 128 * kMiB;
  double neighbour_rate = 500;
};

absl::Status run_drain(Session& session, const DrainOptions& options);

}  // namespace remora::bench
