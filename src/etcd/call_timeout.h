#pragma once

#include <algorithm>

#include "io/event_loop.h"

namespace remora {

// The timeout of etcd calls, which follows the latency of recent successful ones. An overloaded
// etcd still executes and answers a call that has timed out, so its repetition only adds load. An
// etcd that answers nothing leaves the timeout at its minimum. Reads no clock.
class CallTimeout {
 public:
  // Longer than an election of etcd's leader, which takes 1 to 2 s.
  static constexpr Duration kMinTimeout = 3s;
  static constexpr Duration kMaxTimeout = 12s;
  static constexpr int kLatencyFactor = 4;

  // A latency counts until a higher one is recorded, or for kMaxTimeout.
  void record_latency(Instant now, Duration latency) {
    const Duration timeout = std::min(kLatencyFactor * latency, kMaxTimeout);
    if (timeout < get_timeout(now)) return;
    timeout_ = timeout;
    expiry_time_ = now + kMaxTimeout;
  }

  Duration get_timeout(Instant now) const { return now < expiry_time_ ? timeout_ : kMinTimeout; }

 private:
  Duration timeout_ = kMinTimeout;
  Instant expiry_time_ = Instant::min();
};

}  // namespace remora
