// The options of remora-fleet, which docs/scale.md describes.
#pragma once

#include <string>
#include <vector>

#include "base/types.h"
#include "bench/load/orchestrator.h"
#include "io/event_loop.h"

namespace remora::fleet {

using bench::Clock;
using bench::Json;
using bench::Seconds;

// The modelled fleet.
inline constexpr uint64_t kMinVolumeBytes = 50 * kGiB;
inline constexpr uint64_t kMaxModelledVolumeBytes = 500 * kGiB;
inline constexpr int kStoresPerHost = 4;
inline constexpr uint64_t kCapacityBytesPerGuest = 1024 * kGiB;
inline constexpr double kCopyBytesPerSecond = 200 * kMiB;
// The mean of one database at 20,000 writes/s and 47 guests at 100, if no block is written twice.
inline constexpr double kChangeBytesPerSecond = 2 * kMiB;
inline constexpr Seconds kMemoryCopyTime = 6s;
inline constexpr Seconds kRebootTime = 10min;
inline constexpr Seconds kReplacementDelay = 10min;

struct FleetOptions {
  int host_count = 600;
  int domain_count = 15;
  int volumes_per_host = 48;
  double acceleration = 100;  // Modelled seconds per second.
  double min_replacement_delay_s = 0;
  // With a deployment's 5 minutes, an accelerated run keeps the writes of many modelled hours.
  int compaction_interval_s = 10;
  int failover_count = 0;
  uint64_t seed = 1;
  double timeout_s = 3600;
  std::string log_directory;
  bench::OrchestratorOptions orchestrator{.batch_size = 36};

  Seconds convert_to_real_time(Seconds modelled_time) const { return modelled_time / acceleration; }
  Seconds get_replacement_delay() const {
    return std::max(convert_to_real_time(kReplacementDelay), Seconds(min_replacement_delay_s));
  }
  double convert_to_modelled_hours(Seconds real_time) const {
    return bench::round_to_thousandths(real_time * acceleration / 1h);
  }
};

}  // namespace remora::fleet
