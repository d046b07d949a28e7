#include "daemon/core_wait_monitor.h"

#include <fmt/core.h>

namespace remora {
namespace {

std::string choose_advice(const CoreSet& reserved_cores, bool has_real_time_priority) {
  if (!reserved_cores.empty())
    return "keep guests and other processes off reserved_cores=" + format_cores(reserved_cores);
  if (has_real_time_priority) return "set reserved_cores, or allow the daemon more cores";
  return "the daemon needs CAP_SYS_NICE for real-time priority, or reserved_cores";
}

}  // namespace

CoreWaitMonitor::CoreWaitMonitor(Callback<LoopThreadUsages()> read_usages,
                                 const CoreSet& reserved_cores, bool has_real_time_priority)
    : read_usages_(std::move(read_usages)),
      advice_(choose_advice(reserved_cores, has_real_time_priority)),
      min_wait_percent_(reserved_cores.empty() ? kMinWaitPercent : kMinReservedWaitPercent) {}

std::string CoreWaitMonitor::poll_core_wait(Instant now) {
  if (now < sample_time_ + kMinSampleInterval) return description_;
  const Instant previous_time = std::exchange(sample_time_, now);
  int64_t longest_percent = min_wait_percent_ - 1;
  description_.clear();
  for (const auto& [name, previous] : std::exchange(usages_, read_usages_())) {
    if (!name.starts_with("io") || !usages_.contains(name)) continue;
    const int64_t percent =
        100 * (usages_.at(name).waiting_time - previous.waiting_time) / (now - previous_time);
    if (percent <= longest_percent) continue;
    longest_percent = percent;
    description_ = fmt::format(
        "its thread {} waited for a core for {}% of the time, which delays requests; {}", name,
        percent, advice_);
  }
  return description_;
}

}  // namespace remora
