#include "replication/member/copy_throttle.h"

#include <algorithm>

namespace remora {
namespace {

// The host counts as busy for this long after a guest's request.
constexpr Duration kBusyPeriod = 200ms;
// Unused time that later slices may spend, so that timer latency does not lower the rate.
constexpr Duration kMaxBurst = 1ms;

}  // namespace

void CopyThrottle::acquire(uint64_t size_bytes, Priority priority, Callback<void()> start) {
  waiters_.insert(priority == Priority::kStartedChunk ? waiters_.begin() : waiters_.end(),
                  Waiter{size_bytes, std::move(start)});
  if (!timer_.is_running()) schedule_waiters();
}

void CopyThrottle::refund(uint64_t size_bytes) {
  next_start_time_ -= get_copy_time(size_bytes);
  schedule_waiters();
}

Duration CopyThrottle::get_copy_time(uint64_t size_bytes) const {
  const uint64_t bytes_per_second =
      loop_.get_time() < busy_until_ ? rates_.busy_bytes_per_second : rates_.idle_bytes_per_second;
  return Duration(1s) * size_bytes / bytes_per_second;
}

void CopyThrottle::schedule_waiters() {
  if (waiters_.empty()) return;
  timer_.start(std::max(next_start_time_ - loop_.get_time(), Duration::zero()),
               [this] { start_waiters(); });
}

void CopyThrottle::start_waiters() {
  const Instant now = loop_.get_time();
  if (std::exchange(has_guest_request_, false)) busy_until_ = now + kBusyPeriod;
  next_start_time_ = std::max(next_start_time_, now - kMaxBurst);
  while (!waiters_.empty() && next_start_time_ <= now) {
    Waiter waiter = std::move(waiters_.front());
    waiters_.pop_front();
    next_start_time_ += get_copy_time(waiter.size_bytes);
    waiter.start();
  }
  schedule_waiters();
}

}  // namespace remora
