#pragma once

#include <algorithm>

#include "io/event_loop.h"

namespace remora {

// Decides whether a reactor without work polls or sleeps. Polling avoids the latency of a wake-up,
// but only pays off while events arrive at short intervals and no other thread needs the core.
class PollingPolicy {
 public:
  // Consecutive events, each within poll_duration of the last, that start polling.
  static constexpr int kBusyEventCount = 16;
  // A yield that lasts this long gave the core to a thread that does not yield it back. A sleeping
  // reactor would have preempted that thread, so polling is suspended.
  static constexpr Duration kContendedYieldDuration = 500us;
  static constexpr Duration kSuspensionDuration = 100ms;

  explicit PollingPolicy(Duration poll_duration) : poll_duration_(poll_duration) {}

  void record_event(Instant now) {
    if (now - last_event_time_ > poll_duration_) event_count_ /= 2;
    event_count_ = std::min(event_count_ + 1, 4 * kBusyEventCount);
    last_event_time_ = now;
  }

  void record_yield(Instant start_time, Instant end_time) {
    if (end_time - start_time >= kContendedYieldDuration) {
      suspension_end_time_ = end_time + kSuspensionDuration;
    }
  }

  bool should_poll(Instant now) const {
    return event_count_ >= kBusyEventCount && now - last_event_time_ < poll_duration_ &&
           now >= suspension_end_time_;
  }

 private:
  Duration poll_duration_;
  int event_count_ = 0;
  Instant last_event_time_;
  Instant suspension_end_time_;
};

}  // namespace remora
