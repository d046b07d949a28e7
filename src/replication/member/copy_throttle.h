#pragma once

#include <deque>

#include "io/event_loop.h"

namespace remora {

struct CopyRates {
  uint64_t busy_bytes_per_second = 0;  // While the host serves guest I/O.
  uint64_t idle_bytes_per_second = 0;
};

// Paces the slices that one host's fills receive, or those that they send.
class CopyThrottle {
 public:
  enum class Priority : uint8_t {
    kNewChunk,
    // Goes first, so that a low rate completes one chunk after another instead of starting many.
    kStartedChunk,
  };

  CopyThrottle(EventLoop& loop, CopyRates rates) : loop_(loop), rates_(rates), timer_(loop) {}

  // Runs `start` when `size_bytes` may be copied. Each fill has a bounded number of slices waiting.
  void acquire(uint64_t size_bytes, Priority priority, Callback<void()> start);
  // Returns bytes that were acquired and not copied.
  void refund(uint64_t size_bytes);
  // Cheap enough for the data path.
  void note_guest_request() { has_guest_request_ = true; }

 private:
  struct Waiter {
    uint64_t size_bytes;
    Callback<void()> start;
  };

  Duration get_copy_time(uint64_t size_bytes) const;
  void schedule_waiters();
  void start_waiters();

  EventLoop& loop_;
  const CopyRates rates_;
  std::deque<Waiter> waiters_;
  Instant next_start_time_;
  bool has_guest_request_ = false;
  Instant busy_until_;
  Timer timer_;
};

}  // namespace remora
