#include "daemon/idle_core_monitor.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <sstream>
#include <string>
#include <utility>

namespace remora {
namespace {

constexpr Duration kTickDuration = 10ms;  // The unit of /proc/stat.
// I/O threads that ran and waited for less in a window have woken too rarely to judge the load, so
// the window keeps its start.
constexpr Duration kMinRunnableTime = 40ms;

}  // namespace

void IdleCoreMonitor::set_cores(const CoreSet& cores) {
  if (std::exchange(cores_, cores) != cores) samples_.clear();
}

IdleCoreMonitor::Totals IdleCoreMonitor::sum_totals(std::string_view statistics,
                                                    const LoopThreadUsage& io_usage) const {
  Totals totals{.io_usage = io_usage};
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
    totals.stolen_time += tick_counts[7] * kTickDuration;
    totals.core_time += std::reduce(tick_counts.begin(), tick_counts.end()) * kTickDuration;
  }
  return totals;
}

HostLoad IdleCoreMonitor::sample_load(std::string_view statistics,
                                      const LoopThreadUsage& io_usage) {
  const Totals last = sum_totals(statistics, io_usage);
  const auto compute_idle_percent = [&](const Totals& start) -> int64_t {
    const Duration core_time = last.core_time - start.core_time;
    return core_time > 0s ? 100 * (last.idle_time - start.idle_time) / core_time : 0;
  };
  const int64_t last_idle_percent = compute_idle_percent(samples_.empty() ? last : samples_.back());
  samples_.push_back(last);
  if (samples_.size() > kWindowSampleCount) {
    const Totals first = samples_.front();
    samples_.pop_front();
    const int64_t idle_percent = compute_idle_percent(first);
    const Duration running_time = last.io_usage.running_time - first.io_usage.running_time;
    const Duration waiting_time = last.io_usage.waiting_time - first.io_usage.waiting_time;
    const Duration busy_time =
        last.core_time - last.idle_time - (first.core_time - first.idle_time);
    const int64_t min_wait_percent = kMinWaitPercent + 100 *
                                                           (last.stolen_time - first.stolen_time) /
                                                           std::max(busy_time, kTickDuration);
    if (is_load_low_ && running_time + waiting_time < kMinRunnableTime) {
      samples_.front() = first;
      return HostLoad::kLow;
    }
    const bool is_low = is_load_low_ ? idle_percent >= kMaxIdlePercent ||
                                           100 * waiting_time < min_wait_percent * running_time
                                     : idle_percent >= required_idle_percent_;
    if (std::exchange(is_load_low_, is_low) != is_low) {
      // Only the last sample counts, because the window can start before the load.
      required_idle_percent_ = std::clamp<int64_t>(last_idle_percent + kIdleIncreasePercent,
                                                   kMinIdlePercent, kMaxIdlePercent);
      samples_ = {last};
    }
  }
  if (is_load_low_) return HostLoad::kLow;
  return last_idle_percent < kSaturatedIdlePercent ? HostLoad::kSaturated : HostLoad::kHigh;
}

}  // namespace remora
