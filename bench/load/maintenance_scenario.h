// `maintenance`: patches a dev cluster's hosts with `remora host patch`. See docs/remora-bench.md.
#pragma once

#include "bench/load/migration.h"
#include "bench/load/orchestrator.h"
#include "bench/load/session.h"

namespace remora::bench {

struct MaintenanceOptions {
  uint64_t size_bytes = 256 * kMiB;
  WorkloadOptions workload;
  MigrationOptions migration{.mode = SwitchoverMode::kFirstWrite};
  OrchestratorOptions orchestrator;
  Seconds warm_up{3};
  Seconds duration{6};
  Seconds reboot_time{1};
  int volumes_per_host = 2;
  uint64_t neighbour_size_bytes = 16 * kMiB;
  double neighbour_rate = 200;
};

absl::Status run_maintenance(Session& session, const MaintenanceOptions& options);

}  // namespace remora::bench
