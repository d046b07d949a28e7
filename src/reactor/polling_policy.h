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

}  // namespace remora
