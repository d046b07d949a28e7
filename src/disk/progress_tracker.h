#pragma once

#include "io/event_loop.h"

namespace remora {

// How recently a device has completed requests of one kind. Performs no I/O.
// journal/hung-devices.md derives the two durations.
class ProgressTracker {
 public:
  static constexpr Duration kStallTimeout = 2ms;
  static constexpr Duration kIdleTimeout = 10ms;

  void record_submission(Instant now) {
    if (pending_count_++ == 0) wait_start_time_ = now;
  }
  void record_completion(Instant now) {
    --pending_count_;
    record_progress(now);
  }
  // A request has completed, and record_completion() will follow.
  void record_progress(Instant now) {
    wait_start_time_ = now;
    idle_start_time_ = now + kIdleTimeout;
  }

  // True if requests have been pending for kStallTimeout without any completion.
  bool is_stalled(Instant now) const {
    return pending_count_ > 0 && now - wait_start_time_ >= kStallTimeout;
  }
  // False if the device may hang, which only a completion can disprove.
  bool has_recent_progress(Instant now) const { return now < idle_start_time_ && !is_stalled(now); }

 private:
  size_t pending_count_ = 0;
  Instant wait_start_time_;
  Instant idle_start_time_;
};

}  // namespace remora
