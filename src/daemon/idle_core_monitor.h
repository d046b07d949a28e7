#pragma once

#include <string_view>

#include "base/core_set.h"
#include "reactor/loop_threads.h"
#include "reactor/scheduling_policy.h"

namespace remora {

// Classifies the load on the daemon's cores. Performs no I/O.
class IdleCoreMonitor {
 public:
  // The load is low by these shares of the cores. They count the I/O threads' time as idle, because
  // it depends on the result.
  static constexpr int kStartIdlePercent = 45;
  static constexpr int kStopIdlePercent = 40;
  // The cores are saturated below this share of true idle time.
  static constexpr int kMinIdlePercent = 10;

  explicit IdleCoreMonitor(CoreSet cores) : cores_(std::move(cores)) {}

  // `statistics` is the text of /proc/stat. Judges the time since the previous call.
  HostLoad sample_load(std::string_view statistics, const LoopThreadUsages& usages);

 private:
  struct Totals {
    Duration core_time{};
    Duration idle_time{};
    Duration io_running_time{};
  };

  Totals sum_totals(std::string_view statistics, const LoopThreadUsages& usages) const;

  const CoreSet cores_;
  Totals totals_;
  HostLoad load_ = HostLoad::kHigh;
};

}  // namespace remora
