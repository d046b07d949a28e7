#pragma once

#include <string>

#include "base/callback.h"
#include "base/core_set.h"
#include "reactor/loop_threads.h"

namespace remora {

// Finds the I/O threads that wait for a core for long enough to set the guests' p99.
class CoreWaitMonitor {
 public:
  static constexpr Duration kMinSampleInterval = 10s;
  static constexpr int kMinWaitPercent = 5;
  // No other process should run on a reserved core, and this share already sets the p99.
  static constexpr int kMinReservedWaitPercent = 1;

  // `reserved_cores` and `has_real_time_priority` select the advice.
  CoreWaitMonitor(Callback<LoopThreadUsages()> read_usages, const CoreSet& reserved_cores,
                  bool has_real_time_priority);

  // Describes the thread that waited longest in the last complete interval, and the remedy.
  // Empty if none waited for `min_wait_percent_` of it.
  std::string poll_core_wait(Instant now);

 private:
  Callback<LoopThreadUsages()> read_usages_;
  const std::string advice_;
  const int min_wait_percent_;
  Instant sample_time_ = Instant::min();
  LoopThreadUsages usages_;
  std::string description_;
};

}  // namespace remora
