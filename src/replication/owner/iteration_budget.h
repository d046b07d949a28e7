#pragma once

#include "base/types.h"
#include "io/event_loop.h"

namespace remora {

// Limits the bytes that start in one event loop iteration, at the cost of a timer per 256 KiB.
class IterationBudget {
 public:
  // `on_refill` may be empty.
  IterationBudget(EventLoop& loop, uint64_t limit_bytes, Callback<void()> on_refill = {})
      : limit_bytes_(limit_bytes), on_refill_(std::move(on_refill)), refill_timer_(loop) {}

  bool is_exhausted() const { return used_bytes_ >= limit_bytes_; }

  void consume_bytes(uint64_t size_bytes) {
    used_bytes_ += size_bytes;
    if (used_bytes_ < std::min(limit_bytes_, 256 * kKiB) || refill_timer_.is_running()) return;
    // A deferred callback would not let the loop check for events first.
    refill_timer_.start(0s, [this] {
      used_bytes_ = 0;
      if (on_refill_) on_refill_();
    });
  }

 private:
  const uint64_t limit_bytes_;
  uint64_t used_bytes_ = 0;
  Callback<void()> on_refill_;
  Timer refill_timer_;
};

}  // namespace remora
