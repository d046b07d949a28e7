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
  static constexpr Duration kSuspensionDuration = 100ms;

  explicit PollingPolicy(Duration poll_duration) : poll_duration_(poll_duration) {}

  void record_event(Instant now) {
    if (now - last_event_time_ > poll_duration_) event_count_ /= 2;
    event_count_ = std::min(event_count_ + 1, 4 * kBusyEventCount);
    last_event_time_ = now;
  }

  // For a thread that must share its core: one that wakes can preempt another, unlike one that
  // yields.
  void suspend_polling(Instant now) { suspension_end_time_ = now + kSuspensionDuration; }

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
