#pragma once

#include <atomic>

#include "reactor/loop_threads.h"

namespace remora {

// Sums a thread's waits for a core that last as long as a guest's time slice. Shorter ones are
// wake-ups of an idle core, or waits behind a thread that soon yields or sleeps. Performs no I/O.
// Thread ownership: the measured thread, except for get_usage().
class LongWaitMeter {
 public:
  // Also the interval of the samples, so shorter waits add up to it only if the thread hardly runs.
  static constexpr Duration kMinLongWait = 1ms;

  bool needs_sample(Instant now) const { return now >= sample_time_ + kMinLongWait; }
  void record_sample(Instant now, const LoopThreadUsage& usage) {
    sample_time_ = now;
    running_time_ = usage.running_time;
    const Duration wait = usage.waiting_time - std::exchange(waiting_time_, usage.waiting_time);
    if (wait >= kMinLongWait) long_waiting_time_ = long_waiting_time_.load() + wait;
  }
  // Its `waiting_time` omits the short waits.
  LoopThreadUsage get_usage() const { return {running_time_, long_waiting_time_}; }

 private:
  Instant sample_time_;
  Duration waiting_time_{};
  std::atomic<Duration> running_time_{};
  std::atomic<Duration> long_waiting_time_{};
};

}  // namespace remora
