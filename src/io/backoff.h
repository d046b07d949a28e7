// Exponential backoff between the attempts of an operation. Reads no clock and starts no timer.
#pragma once

#include <algorithm>
#include <utility>

#include "io/event_loop.h"

namespace remora {

// The delays min_delay, 2 * min_delay, 4 * min_delay and so on, up to max_delay.
class Backoff {
 public:
  constexpr Backoff(Duration min_delay, Duration max_delay)
      : min_delay_(min_delay), max_delay_(max_delay), delay_(min_delay) {}

  // Returns the current delay, and doubles the next one.
  Duration take_delay() { return std::exchange(delay_, std::min(2 * delay_, max_delay_)); }
  // Returns between half and all of take_delay(). The jitter spreads the retries of hosts that
  // failed together.
  Duration draw_delay(EventLoop& loop) {
    const Duration bound = take_delay();
    return bound - Duration(loop.draw_random() % (bound.count() / 2));
  }
  void reset_delay() { delay_ = min_delay_; }
  bool is_at_min_delay() const { return delay_ == min_delay_; }

 private:
  Duration min_delay_;
  Duration max_delay_;
  Duration delay_;
};

// For failed etcd requests, with draw_delay().
inline constexpr Backoff kEtcdBackoff(100ms, 1s);

// The same delays for a caller that also decides by `attempt_count`. Returns the delay after that
// many attempts, and counts another, up to `max_doubling_count`.
inline Duration advance_backoff(int& attempt_count, Duration min_delay, int max_doubling_count) {
  const Duration delay = min_delay * (1 << attempt_count);
  attempt_count = std::min(attempt_count + 1, max_doubling_count);
  return delay;
}

}  // namespace remora
