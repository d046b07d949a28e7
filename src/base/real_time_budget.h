#pragma once

#include <algorithm>
#include <chrono>

namespace remora {

// A token bucket that limits a thread's CPU time at real-time priority to kSharePercent of any
// period, plus kCapacity. Performs no I/O.
class RealTimeBudget {
 public:
  static constexpr int kSharePercent = 90;
  // A thread that never sleeps exhausts it in 100 ms.
  static constexpr std::chrono::nanoseconds kCapacity = std::chrono::milliseconds(10);

  // `processor_time` is the thread's CPU time during `elapsed_time`. It is charged unless
  // is_exhausted() was true.
  void record_usage(std::chrono::nanoseconds elapsed_time,
                    std::chrono::nanoseconds processor_time) {
    balance_ += elapsed_time / 100 * kSharePercent;
    if (!is_exhausted_) balance_ -= processor_time;
    balance_ = std::min(balance_, kCapacity);
    is_exhausted_ = is_exhausted_ ? balance_ < kCapacity : balance_.count() <= 0;
  }

  bool is_low() const { return !is_exhausted_ && balance_ < kCapacity * 3 / 4; }
  // True from when the bucket is empty until it is full.
  bool is_exhausted() const { return is_exhausted_; }

 private:
  std::chrono::nanoseconds balance_ = kCapacity;
  bool is_exhausted_ = false;
};

}  // namespace remora
