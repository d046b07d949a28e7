#include "replication/member/copy_throttle.h"

#include <algorithm>

namespace remora {
namespace {

// Unused time that later slices may spend, so that timer latency does not lower the rate.
constexpr Duration kMaxBurst = 250us;

Duration get_copy_time(uint64_t size_bytes, uint64_t bytes_per_second) {
  return Duration(1s) * size_bytes / bytes_per_second;
}

}  // namespace

void CopyThrottle::acquire(uint64_t size_bytes, Priority priority, Callback<void()> start) {
  waiters_.insert(priority == Priority::kStartedChunk ? waiters_.begin() : waiters_.end(),
                  Waiter{size_bytes, std::move(start)});
  if (!timer_.is_running()) schedule_waiters();
}

void CopyThrottle::refund(uint64_t size_bytes) {
  next_start_time_ -= get_copy_time(size_bytes, controller_.get_bytes_per_second());
  schedule_waiters();
}

void CopyThrottle::schedule_waiters() {
  if (waiters_.empty()) return;
  timer_.start(std::max(next_start_time_ - loop_.get_time(), Duration::zero()),
               [this] { start_waiters(); });
}

void CopyThrottle::start_waiters() {
  const Instant now = loop_.get_time();
  const uint64_t bytes_per_second = controller_.get_bytes_per_second();
  next_start_time_ = std::max({next_start_time_, now - kMaxBurst, controller_.get_resume_time()});
  while (!waiters_.empty() && next_start_time_ <= now) {
    controller_.record_copy();
    Waiter waiter = std::move(waiters_.front());
    waiters_.pop_front();
    next_start_time_ += get_copy_time(waiter.size_bytes, bytes_per_second);
    waiter.start();
  }
  schedule_waiters();
}

}  // namespace remora
