#include "daemon/priority_policy.h"

#include <utility>

namespace remora {

bool PriorityPolicy::needs_real_time(Instant now, LoopThreadUsages usages, bool has_idle_cores) {
  const bool is_waiting =
      find_longest_wait(usages_, usages, now - sample_time_).percent >= kMinWaitPercent;
  sample_time_ = now;
  usages_ = std::move(usages);
  if (std::exchange(has_waited_, is_waiting) && is_waiting)
    real_time_end_ = now + kRealTimeDuration;
  if (has_idle_cores) real_time_end_ = now;
  return now < real_time_end_;
}

}  // namespace remora
