#include "daemon/idle_core_monitor.h"

#include <array>
#include <numeric>
#include <sstream>
#include <string>
#include <utility>

namespace remora {

bool IdleCoreMonitor::has_idle_cores(std::string_view statistics) {
  const int64_t previous_idle_count = std::exchange(idle_tick_count_, 0);
  const int64_t previous_total_count = std::exchange(total_tick_count_, 0);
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
    idle_tick_count_ += tick_counts[3] + tick_counts[4];
    total_tick_count_ += std::accumulate(tick_counts.begin(), tick_counts.end(), int64_t{0});
  }
  const int64_t total_count = total_tick_count_ - previous_total_count;
  has_idle_cores_ =
      total_count > 0 && 100 * (idle_tick_count_ - previous_idle_count) >=
                             (has_idle_cores_ ? kStopIdlePercent : kStartIdlePercent) * total_count;
  return has_idle_cores_;
}

}  // namespace remora
