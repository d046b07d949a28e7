#pragma once

#include <algorithm>

#include "io/event_loop.h"

namespace remora::metadata {

// Delays between failed etcd requests. The jitter spreads the retries of hosts that failed
// together.
class Backoff {
 public:
  static constexpr Duration kMinDelay = 50ms;
  static constexpr Duration kMaxDelay = 1s;

  // Doubles the bound, up to kMaxDelay, and returns between half and all of it.
  Duration draw_delay(EventLoop& loop) {
    bound_ = std::min(2 * bound_, kMaxDelay);
    return bound_ - Duration(loop.draw_random() % (bound_.count() / 2));
  }
  void reset() { bound_ = kMinDelay; }

 private:
  Duration bound_ = kMinDelay;
};

}  // namespace remora::metadata
