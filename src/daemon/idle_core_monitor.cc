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
// I/O threads that ran and waited for less in a sample have woken too rarely to judge the load.
constexpr Duration kMinRunnableTime = 5ms;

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
    if (!name.starts_with("io")) continue;
    totals.io_usage.running_time += usage.running_time;
    totals.io_usage.waiting_time += usage.waiting_time;
  }
  return totals;
}

HostLoad IdleCoreMonitor::sample_load(std::string_view statistics, const LoopThreadUsages& usages) {
  const Totals previous = std::exchange(totals_, sum_totals(statistics, usages));
  const Duration core_time = totals_.core_time - previous.core_time;
  const int64_t idle_percent =
      core_time > 0s ? 100 * (totals_.idle_time - previous.idle_time) / core_time : 0;
  const Duration running_time = totals_.io_usage.running_time - previous.io_usage.running_time;
  const Duration waiting_time = totals_.io_usage.waiting_time - previous.io_usage.waiting_time;

  bool is_sample_low = idle_percent >= (is_load_low_ ? kMinIdlePercent : required_idle_percent_);
  if (is_load_low_ && running_time + waiting_time >= kMinRunnableTime) {
    is_sample_low =
        idle_percent >= kMaxIdlePercent || 100 * waiting_time < kMinWaitPercent * running_time;
  }
  contrary_sample_count_ = is_sample_low == is_load_low_ ? 0 : contrary_sample_count_ + 1;
  if (contrary_sample_count_ == kMinSampleCount) {
    contrary_sample_count_ = 0;
    is_load_low_ = is_sample_low;
    required_idle_percent_ =
        std::clamp<int64_t>(idle_percent + kIdleIncreasePercent, kMinIdlePercent, kMaxIdlePercent);
  }
  if (is_load_low_) return HostLoad::kLow;
  return idle_percent < kSaturatedIdlePercent ? HostLoad::kSaturated : HostLoad::kHigh;
}

}  // namespace remora
