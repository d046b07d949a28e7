#pragma once

#include <cstdint>

#include "io/event_loop.h"

namespace remora {

// Decides whether a thread on a shared core handles its events once per kCycleDuration, instead of
// waking for each. Several requests then share each wake-up, system call, frame and log write, on
// every member. Performs no I/O. See journal/shared-cores.md.
//
// A guest that waits for its completions would lose throughput. So the policy compares the request
// rate of each paced window with that of the last unpaced one, and backs off if it has fallen.
class PacingPolicy {
 public:
  static constexpr Duration kCycleDuration = 100us;
  static constexpr Duration kWindowDuration = 50ms;
  // Per second. Below the minimum few requests would share a cycle, and above the maximum they do
  // without pacing.
  static constexpr double kMinRequestRate = 12'000;
  static constexpr double kMaxRequestRate = 100'000;
  // Three standard deviations of the ratio of two windows' Poisson arrivals, at 20,000 per second.
  static constexpr double kMaxRateLoss = 0.13;
  // A larger change between two unpaced windows ends a backoff.
  static constexpr double kWorkloadChangeRatio = 0.3;
  static constexpr int kMaxPacedWindowCount = 100;
  static constexpr int kMaxBackoffWindowCount = 256;

  // `request_count` is a running total.
  bool should_pace(Instant now, uint64_t request_count);

 private:
  void finish_window(double request_rate);

  Instant window_start_time_;
  uint64_t window_start_count_ = 0;
  bool is_pacing_ = false;
  int remaining_window_count_ = 0;  // Until `is_pacing_` is due to change.
  int backoff_window_count_ = 1;
  double unpaced_rate_ = 0;
};

}  // namespace remora
