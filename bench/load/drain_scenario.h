// `drain`: drains a host while its VMs run, and migrates them away. See docs/remora-bench.md.
#pragma once

#include "bench/load/dev_cluster.h"
#include "bench/load/migration.h"
#include "bench/load/session.h"
#include "bench/load/shape.h"

namespace remora::bench {

struct DrainOptions {
  Shape shape;
  DevClusterOptions dev_cluster;
  bool is_aging_stores = false;
  bool is_interactive = false;
  int concurrent_migration_count = 1;
  MigrationOptions migration;
  std::string destination;  // Empty selects a host without a member of the database.
  Seconds warm_up{3};
  Seconds duration{6};
};

absl::Status run_drain(Session& session, const DrainOptions& options);

}  // namespace remora::bench
