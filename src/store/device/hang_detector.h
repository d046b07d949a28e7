#pragma once

#include <algorithm>

#include "io/event_loop.h"

namespace remora::store {

// Counts the pending requests of one queue, and notices when none of them completes. Only
// detect_hang() needs the time, so requests need no reading of the clock.
class HangDetector {
 public:
  explicit HangDetector(Duration timeout) : timeout_(timeout) {}

  void record_start() { ++pending_count_; }
  void record_completion() {
    --pending_count_;
    restart_timeout();
  }
  void restart_timeout() { silent_since_ = Instant::max(); }

  bool is_idle() const { return pending_count_ == 0; }
  // True if nothing has completed since a call, at least the timeout ago, that found a request
  // pending. Call it periodically.
  bool detect_hang(Instant now) {
    if (is_idle()) return false;
    silent_since_ = std::min(silent_since_, now);
    return now - silent_since_ >= timeout_;
  }

 private:
  Duration timeout_;
  int pending_count_ = 0;
  Instant silent_since_ = Instant::max();
};

}  // namespace remora::store
