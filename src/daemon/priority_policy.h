#pragma once

#include "reactor/loop_threads.h"

namespace remora {

// Decides whether the threads that guests' requests wait for need real-time priority. Linux wakes
// such a thread on its last core even if a guest runs there and others are idle, so it helps only
// where ordinary threads wait for a core. See journal/bugs/P19-real-time-priority.md.
// Performs no I/O.
class PriorityPolicy {
 public:
  static constexpr int kMinWaitPercent = 4;
  // A real-time thread does not wait, so the wait is measured again after this long.
  static constexpr Duration kRealTimeDuration = 30s;

  // Judges the time since the previous call. An idle host never needs the priority.
  bool needs_real_time(Instant now, LoopThreadUsages usages, bool has_idle_cores);

 private:
  Instant sample_time_;
  LoopThreadUsages usages_;
  bool has_waited_ = false;  // In the previous sample. A single stall is not contention.
  Instant real_time_end_ = Instant::min();
};

}  // namespace remora
