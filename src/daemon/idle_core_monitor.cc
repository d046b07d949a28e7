#include "daemon/idle_core_monitor.h"

#include <array>
#include <numeric>
#include <sstream>
#include <string>
#include <utility>

namespace remora {
namespace {

constexpr Duration kTickDuration = 10ms;  // The unit of /proc/stat.

}  // namespace

IdleCoreMonitor::Totals IdleCoreMonitor::sum_totals(std::string_view statistics,
                                                    const LoopThreadUsages& usages) const {
  Totals totals;
  std::istringstream lines{std::string(statistics)};
  for (std::string line; std::getline(lines, line) && line.starts_with("cpu");) {
    if (line.starts_with("cpu ")) continue;
    std::istringstream fields(line.substr(3));
    int core = -1;
    // user, nice, system, idle, iowait, irq, softirq and steal. The first two include guests.
    std::array<int64_t, 8> tick_counts{};
    fields >> core;
    for (int64_t& count : tick_counts) fields >> count;
    if (!cores_.contains(core)) continue;
    totals.idle_time += (tick_counts[3] + tick_counts[4]) * kTickDuration;
    totals.core_time += std::reduce(tick_counts.begin(), tick_counts.end()) * kTickDuration;
  }
  for (const auto& [name, usage] : usages) {
    if (name.starts_with("io")) totals.io_running_time += usage.running_time;
  }
  return totals;
}

HostLoad IdleCoreMonitor::sample_load(std::string_view statistics, const LoopThreadUsages& usages) {
  const Totals previous = std::exchange(totals_, sum_totals(statistics, usages));
  const Duration one_percent = (totals_.core_time - previous.core_time) / 100;
  const Duration idle_time = totals_.idle_time - previous.idle_time;
  if (one_percent <= 0s || idle_time < kMinIdlePercent * one_percent)
    return load_ = HostLoad::kSaturated;
  const Duration available_time = idle_time + totals_.io_running_time - previous.io_running_time;
  const int min_percent = load_ == HostLoad::kLow ? kStopIdlePercent : kStartIdlePercent;
  return load_ = available_time >= min_percent * one_percent ? HostLoad::kLow : HostLoad::kHigh;
}

}  // namespace remora
