#include "reactor/pacing_policy.h"

#include <algorithm>
#include <cmath>

namespace remora {

bool PacingPolicy::should_pace(Instant now, uint64_t request_count) {
  if (now - window_start_time_ >= kWindowDuration) {
    const uint64_t count = request_count - std::exchange(window_start_count_, request_count);
    const Duration duration = now - std::exchange(window_start_time_, now);
    finish_window(static_cast<double>(count) / convert_to_seconds(duration));
  }
  return is_pacing_;
}

void PacingPolicy::finish_window(double request_rate) {
  remaining_window_count_ = std::max(remaining_window_count_ - 1, 0);
  if (!is_pacing_) {
    if (std::abs(request_rate - unpaced_rate_) > kWorkloadChangeRatio * unpaced_rate_) {
      backoff_window_count_ = 1;
      remaining_window_count_ = 1;  // The change may have begun within this window.
    }
    unpaced_rate_ = request_rate;
    is_pacing_ = remaining_window_count_ == 0 && request_rate >= kMinRequestRate &&
                 request_rate <= kMaxRequestRate;
    if (is_pacing_) remaining_window_count_ = kMaxPacedWindowCount;
  } else if (request_rate < (1 - kMaxRateLoss) * unpaced_rate_) {
    is_pacing_ = false;
    backoff_window_count_ = std::min(4 * backoff_window_count_, kMaxBackoffWindowCount);
    remaining_window_count_ = backoff_window_count_;
  } else {
    is_pacing_ = remaining_window_count_ > 0;
    backoff_window_count_ = std::max(backoff_window_count_ / 2, 1);
  }
}

}  // namespace remora
