#pragma once

#include <algorithm>

#include "io/event_loop.h"

namespace remora {

// The timeout of etcd calls. An overloaded etcd still executes and answers a call that has timed
// out, so its repetition only adds load. The timeout therefore rises with etcd's latency, and
// returns to its minimum kMaxTimeout after the last cause. See journal/power-cut.md.
class CallTimeout {
 public:
  // Longer than an election of etcd's leader, which takes 1 to 2 s.
  static constexpr Duration kMinTimeout = 3s;
  static constexpr Duration kMaxTimeout = 12s;
  static constexpr int kLatencyFactor = 4;

  void record_success(Instant now, Duration latency) {
    success_time_ = now;
    raise_timeout(now, kLatencyFactor * latency);
  }

  // Without a recent success, the latency may exceed the call's `timeout`. With one, the cause is
  // rather an election or a member that hangs.
  void record_timeout(Instant now, Duration timeout) {
    if (now >= success_time_ + kMaxTimeout) raise_timeout(now, 2 * timeout);
  }

  Duration get_timeout(Instant now) const { return now < expiry_time_ ? timeout_ : kMinTimeout; }

 private:
  void raise_timeout(Instant now, Duration timeout) {
    if (timeout < get_timeout(now)) return;
    timeout_ = std::min(timeout, kMaxTimeout);
    expiry_time_ = now + kMaxTimeout;
  }

  Duration timeout_ = kMinTimeout;
  Instant expiry_time_ = Instant::min();
  Instant success_time_ = Instant::min();
};

}  // namespace remora
