#pragma once

#include "io/event_loop.h"

namespace remora {

// How recently a device has completed requests of one kind. Performs no I/O.
// journal/hung-devices.md derives the durations.
class ProgressTracker {
 public:
  static constexpr Duration kStallTimeout = 2ms;
  static constexpr Duration kIdleTimeout = 10ms;
  // A device that has paused for kPauseTimeout is likely to pause again within kRecoveryDelay.
  static constexpr Duration kPauseTimeout = 20ms;
  static constexpr Duration kRecoveryDelay = 1s;

  void record_submission(Instant now) {
    if (pending_count_++ == 0) wait_start_time_ = now;
  }
  void record_completion(Instant now) {
    --pending_count_;
    record_progress(now);
  }
  // A request has completed, and record_completion() will follow.
  void record_progress(Instant now) {
    if (now - wait_start_time_ >= kPauseTimeout) recovery_time_ = now + kRecoveryDelay;
    wait_start_time_ = now;
    idle_start_time_ = now + kIdleTimeout;
  }

  // True if requests have been pending for kStallTimeout without any completion.
  bool is_stalled(Instant now) const {
    return pending_count_ > 0 && now - wait_start_time_ >= kStallTimeout;
  }
  // False if the device may hang, which only a completion can disprove.
  bool has_steady_progress(Instant now) const {
    return recovery_time_ <= now && now < idle_start_time_ && !is_stalled(now);
  }

 private:
  size_t pending_count_ = 0;
  Instant wait_start_time_;
  Instant idle_start_time_;
  Instant recovery_time_;
};

}  // namespace remora
