// The options of remora-fleet, which docs/scale.md describes.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <string>

#include "base/types.h"
#include "io/event_loop.h"

namespace remora::fleet {

// The modelled fleet.
inline constexpr uint64_t kMinVmBytes = 50 * kGiB;
inline constexpr uint64_t kMaxVmBytes = 500 * kGiB;
inline constexpr int kMaxVmsPerHost = 48;
inline constexpr int kStoresPerHost = 4;
inline constexpr uint64_t kCapacityBytesPerGuest = 1024 * kGiB;
// The mean of one database at 20,000 writes/s and 47 guests at 100, if no block is written twice.
inline constexpr double kChangeBytesPerSecond = 2 * kMiB;
inline constexpr double kSlowHostSpeed = 0.1;
inline constexpr Duration kMemoryCopyTime = 6s;
inline constexpr Duration kRebootTime = 10min;
inline constexpr Duration kModelledReplacementDelay = 10min;

inline std::string get_host_name(int index) { return fmt::format("host{}", index); }

struct FleetOptions {
  int host_count = 600;
  int domain_count = 15;
  int volumes_per_host = 48;
  int domains_per_group = 1;
  uint32_t batch_size = 0;  // Zero selects the default of `host plan`.
  double copy_mib_per_second = 160;
  // Modelled time per unit of the scheduler's time. The product's own timers, such as its polls,
  // take this many times longer in the model, which saves that factor of processor time.
  int timer_scale = 50;
  int slow_host_count = 0;  // The last hosts receive copies at kSlowHostSpeed.
  int failover_count = 0;
  uint64_t seed = 1;
  bool prints_progress = false;

  int get_volume_count() const { return host_count * volumes_per_host; }
  // A volume's share of its VM's size, writes and migration time.
  double get_vm_share() const { return std::min(1.0, 1.0 * kMaxVmsPerHost / volumes_per_host); }
  double get_change_bytes_per_second() const { return kChangeBytesPerSecond * get_vm_share(); }
  uint64_t get_store_capacity_bytes() const {
    return std::min(volumes_per_host, kMaxVmsPerHost) * kCapacityBytesPerGuest / kStoresPerHost;
  }
  std::string get_domain_name(int host_index) const {
    return fmt::format("rack{}", host_index % domain_count);
  }
  Duration convert_to_scheduler_time(Duration modelled_time) const {
    return modelled_time / timer_scale;
  }
};

}  // namespace remora::fleet
