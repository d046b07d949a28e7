#pragma once

#include "io/event_loop.h"

namespace remora {

// Tells whether a thread's processor time limits its throughput, so that moving work to another
// thread is worth the latency of a wake-up.
class SaturationDetector {
 public:
  // The verdict outlasts its cause, because moving work away makes the thread idle at times.
  static constexpr Duration kHoldDuration = 10ms;

  // The thread is saturated after `busy_duration` without an idle iteration.
  explicit SaturationDetector(Duration busy_duration) : busy_duration_(busy_duration) {}

  void record_iteration(Instant now, bool is_idle) {
    if (is_idle) last_idle_time_ = now;
    if (now - last_idle_time_ >= busy_duration_) hold_end_time_ = now + kHoldDuration;
    is_saturated_ = now < hold_end_time_;
  }

  bool is_saturated() const { return is_saturated_; }

 private:
  Duration busy_duration_;
  Instant last_idle_time_;
  Instant hold_end_time_;
  bool is_saturated_ = false;
};

}  // namespace remora
