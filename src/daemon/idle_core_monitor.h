#pragma once

#include <deque>
#include <string_view>

#include "base/core_set.h"
#include "reactor/loop_threads.h"
#include "reactor/scheduling_policy.h"

namespace remora {

// Decides whether the I/O threads can get a core without priority. Long waits for one show that
// they cannot. With priority they never wait, so only idle cores show that they can again.
// Performs no I/O.
class IdleCoreMonitor {
 public:
  // HostLoad::kLow starts and ends by the mean of this many samples.
  static constexpr size_t kWindowSampleCount = 8;
  // The I/O threads' long waits, relative to their running time, at which the load is not low. The
  // hypervisor's share of the cores' busy time is added, because no priority shortens those waits.
  static constexpr int kMinWaitPercent = 8;
  // The load is low again when the cores' idle share has risen by kIdleIncreasePercent, to within
  // these bounds.
  static constexpr int kMinIdlePercent = 40;
  static constexpr int kMaxIdlePercent = 75;
  static constexpr int kIdleIncreasePercent = 10;
  static constexpr int kSaturatedIdlePercent = 10;

  explicit IdleCoreMonitor(CoreSet cores) : cores_(std::move(cores)) {}

  // Restarts the window if `cores` differs from the previous set.
  void set_cores(const CoreSet& cores);

  // `statistics` is the text of /proc/stat. `io_usage` is the sum of the I/O threads'
  // LongWaitMeters.
  HostLoad sample_load(std::string_view statistics, const LoopThreadUsage& io_usage);

 private:
  struct Totals {
    Duration core_time{};
    Duration idle_time{};
    Duration stolen_time{};
    LoopThreadUsage io_usage;
  };

  Totals sum_totals(std::string_view statistics, const LoopThreadUsage& io_usage) const;

  CoreSet cores_;
  // The window's samples, and the one before them. A change of `is_load_low_` restarts it.
  std::deque<Totals> samples_;
  bool is_load_low_ = false;
  int64_t required_idle_percent_ = kMinIdlePercent;
};

}  // namespace remora
