#include "replication/member/copy_throttle.h"

#include <algorithm>

#include "base/check.h"

namespace remora {
namespace {

// Unused time that later slices may spend, so that timer latency does not lower the rate.
constexpr Duration kMaxBurst = 250us;
// Guests' requests run between iterations of the event loop.
constexpr int kMaxStartsPerIteration = 2;
constexpr Duration kPausePollInterval = 10ms;
// A switchover makes up to three synced writes, and each can wait this long behind copies.
constexpr Duration kTargetStoreLatency = 8ms;

Duration get_copy_time(uint64_t size_bytes, uint64_t bytes_per_second) {
  return Duration(1s) * size_bytes / bytes_per_second;
}

}  // namespace

void CopyThrottle::acquire(uint64_t size_bytes, Priority priority, Callback<void()> start) {
  // A malformed request may name any purpose.
  auto& [waiters, wait_start_time] =
      queues_.at(proto::FillPurpose_IsValid(priority.purpose) ? priority.purpose : 0);
  if (waiters.empty()) wait_start_time = loop_.get_time();
  waiters.insert(priority.is_chunk_started ? waiters.begin() : waiters.end(),
                 Waiter{size_bytes, std::move(start), priority});
  if (!timer_.is_running()) schedule_waiters();
}

void CopyThrottle::change_purpose(const void* fill, proto::FillPurpose purpose) {
  std::deque<Waiter> moved_waiters;
  for (Queue& queue : queues_) {
    for (Waiter& waiter : std::exchange(queue.waiters, {})) {
      (waiter.priority.fill == fill ? moved_waiters : queue.waiters).push_back(std::move(waiter));
    }
  }
  for (Waiter& waiter : moved_waiters) {
    waiter.priority.purpose = purpose;
    acquire(waiter.size_bytes, waiter.priority, std::move(waiter.start));
  }
}

void CopyThrottle::refund(uint64_t size_bytes) {
  next_start_time_ -= get_copy_time(size_bytes, get_bytes_per_second());
  schedule_waiters();
}

size_t CopyThrottle::get_waiter_count() const {
  size_t waiter_count = 0;
  for (const Queue& queue : queues_) waiter_count += queue.waiters.size();
  return waiter_count;
}

std::optional<uint64_t> CopyThrottle::get_limit() const {
  return direction_ == Direction::kReceive ? controller_.get_limit() : std::nullopt;
}

uint64_t CopyThrottle::get_bytes_per_second() {
  uint64_t rate = controller_.get_bytes_per_second();
  if (!queues_[proto::FILL_PURPOSE_REPAIR].waiters.empty())
    rate = std::max(rate, controller_.get_min_bytes_per_second());
  const uint64_t limit = get_limit().value_or(0);
  return limit == 0 ? rate : std::min(rate, limit);
}

CopyThrottle::Queue* CopyThrottle::choose_queue(Instant now) {
  Queue* chosen = nullptr;
  for (Queue& queue : queues_) {
    const bool is_paused = get_limit() == 0 && &queue != &queues_[proto::FILL_PURPOSE_REPAIR];
    if (queue.waiters.empty() || is_paused) continue;
    const bool is_starved = chosen != nullptr && now - chosen->wait_start_time >= kMaxStarvation &&
                            chosen->wait_start_time < queue.wait_start_time;
    if (!is_starved) chosen = &queue;
  }
  return chosen;
}

void CopyThrottle::finish_store_request(Instant start_time) {
  REMORA_CHECK(store_request_count_ > 0);
  if (loop_.get_time() - start_time > kTargetStoreLatency) {
    store_request_limit_ -= 0.5;
  } else if (store_request_count_ >= store_request_limit_) {
    store_request_limit_ += 0.5;
  }
  store_request_limit_ =
      std::clamp<double>(store_request_limit_, kMinStoreRequestCount, kMaxStoreRequestCount);
  --store_request_count_;
  if (!timer_.is_running()) schedule_waiters();
}

void CopyThrottle::schedule_waiters() {
  if (store_request_count_ >= store_request_limit_ || get_waiter_count() == 0) return;
  const Instant now = loop_.get_time();
  const Duration min_delay = choose_queue(now) == nullptr ? kPausePollInterval : Duration::zero();
  timer_.start(std::max(next_start_time_ - now, min_delay), [this] { start_waiters(); });
}

void CopyThrottle::start_waiters() {
  const Instant now = loop_.get_time();
  const uint64_t bytes_per_second = get_bytes_per_second();
  next_start_time_ = std::max({next_start_time_, now - kMaxBurst, controller_.get_resume_time()});
  for (int count = 0; count < kMaxStartsPerIteration && next_start_time_ <= now; ++count) {
    Queue* queue = choose_queue(now);
    if (queue == nullptr || store_request_count_ >= store_request_limit_) break;
    queue->wait_start_time = now;
    Waiter waiter = std::move(queue->waiters.front());
    queue->waiters.pop_front();
    next_start_time_ += get_copy_time(waiter.size_bytes, bytes_per_second);
    controller_.record_copy(waiter.size_bytes);
    waiter.start();
  }
  schedule_waiters();
}

}  // namespace remora
