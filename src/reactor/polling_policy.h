#pragma once

#include <algorithm>

#include "io/event_loop.h"

namespace remora {

// Decides whether a reactor without work polls or sleeps. Polling avoids the latency of a wake-up,
// but only pays off while events are frequent.
//
// Each event earns poll_duration of polling. The credit accumulates, so that a thread with frequent
// bursts stays awake between them.
class PollingPolicy {
 public:
  // The credit of this many events is never spent, so that sporadic ones start no polling.
  static constexpr int kBusyEventCount = 16;
  static constexpr int kMaxCreditedEventCount = 64;

  explicit PollingPolicy(Duration poll_duration) : poll_duration_(poll_duration) {}

  void record_event(Instant now) {
    credit_end_time_ = std::min(std::max(credit_end_time_, now) + poll_duration_,
                                now + kMaxCreditedEventCount * poll_duration_);
  }

  bool should_poll(Instant now) const {
    return now + kBusyEventCount * poll_duration_ < credit_end_time_;
  }

 private:
  Duration poll_duration_;
  Instant credit_end_time_;
};

// Detects that a thread's handlers took at least `min_percent` of the last complete window.
class HighLoadDetector {
 public:
  static constexpr Duration kWindowDuration = 100ms;

  explicit HighLoadDetector(int min_percent) : min_percent_(min_percent) {}

  // `busy_duration` is the total duration of the handlers until `now`.
  bool has_high_load(Instant now, Duration busy_duration) {
    if (const Duration elapsed_time = now - start_time_; elapsed_time >= kWindowDuration) {
      has_high_load_ = busy_duration - start_busy_duration_ >= elapsed_time / 100 * min_percent_;
      start_time_ = now;
      start_busy_duration_ = busy_duration;
    }
    return has_high_load_;
  }

 private:
  int min_percent_;
  Instant start_time_;  // Of the current window.
  Duration start_busy_duration_{};
  bool has_high_load_ = false;
};

}  // namespace remora
