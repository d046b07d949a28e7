// `migrate`: moves running VMs around the cluster. See docs/remora-bench.md.
#pragma once

#include <string>
#include <vector>

#include "bench/load/migration.h"
#include "bench/load/session.h"

namespace remora::bench {

struct MigrateOptions {
  uint64_t size_bytes = 256 * kMiB;
  WorkloadOptions workload;
  MigrationOptions migration;
  Seconds warm_up{3};
  int vm_count = 1;
  int migration_count = 10;
  Seconds interval{0.2};
  std::vector<std::string> hosts;  // Empty selects all usable hosts.
};

absl::Status run_migrate(Session& session, const MigrateOptions& options);

}  // namespace remora::bench
