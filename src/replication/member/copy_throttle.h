#pragma once

#include <deque>

#include "replication/member/copy_rate_controller.h"

namespace remora {

// Paces the slices that one store's fills receive, or those that they send.
class CopyThrottle {
 public:
  enum class Priority : uint8_t {
    kNewChunk,
    // Goes first, so that a low rate completes one chunk after another instead of starting many.
    kStartedChunk,
  };

  CopyThrottle(EventLoop& loop, CopyRateController& controller)
      : loop_(loop), controller_(controller), timer_(loop) {}

  // Runs `start` when `size_bytes` may be copied. Each fill has a bounded number of slices waiting.
  void acquire(uint64_t size_bytes, Priority priority, Callback<void()> start);
  // Returns bytes that were acquired and not copied.
  void refund(uint64_t size_bytes);
  size_t get_waiter_count() const { return waiters_.size(); }

 private:
  struct Waiter {
    uint64_t size_bytes;
    Callback<void()> start;
  };

  void schedule_waiters();
  void start_waiters();

  EventLoop& loop_;
  CopyRateController& controller_;
  std::deque<Waiter> waiters_;
  Instant next_start_time_;
  Timer timer_;
};

}  // namespace remora
