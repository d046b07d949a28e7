#pragma once

#include <string_view>

#include "base/core_set.h"

namespace remora {

// Decides whether the daemon's cores are so idle that a thread needs no priority to get one, and
// that polling costs the guests nothing.
// Performs no I/O.
class IdleCoreMonitor {
 public:
  static constexpr int kStartIdlePercent = 55;
  static constexpr int kStopIdlePercent = 50;

  explicit IdleCoreMonitor(CoreSet cores) : cores_(std::move(cores)) {}

  // `statistics` is the text of /proc/stat. Judges the time since the previous call.
  bool has_idle_cores(std::string_view statistics);

 private:
  const CoreSet cores_;
  int64_t idle_tick_count_ = 0;
  int64_t total_tick_count_ = 0;
  bool has_idle_cores_ = false;
};

}  // namespace remora
