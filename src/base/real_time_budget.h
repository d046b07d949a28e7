#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>

namespace remora {

// A token bucket that limits the total CPU time of threads at real-time priority to kSharePercent
// of their cores. Performs no I/O. Thread-safe.
class RealTimeBudget {
 public:
  using Clock = std::chrono::steady_clock;

  static constexpr int kSharePercent = 50;
  // The time in which an empty bucket fills.
  static constexpr Clock::duration kRefillDuration = std::chrono::milliseconds(20);

  // Charges the `processor_time` of a thread that may run on `core_count` cores. Returns false if
  // the bucket is then empty. That thread needs is_full() before it uses the priority again.
  bool consume_time(Clock::time_point now, Clock::duration processor_time, int core_count) {
    const Clock::duration cost = processor_time * 100 / (kSharePercent * core_count);
    Clock::time_point previous = full_time_.load();
    while (!full_time_.compare_exchange_weak(previous, std::max(previous, now) + cost)) {
    }
    return std::max(previous, now) + cost < now + kRefillDuration;
  }

  bool is_full(Clock::time_point now) const { return full_time_.load() <= now; }

 private:
  std::atomic<Clock::time_point> full_time_{};
};

}  // namespace remora
