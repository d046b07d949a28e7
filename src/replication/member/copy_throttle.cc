#include "replication/member/copy_throttle.h"

#include <algorithm>

#include "base/check.h"

namespace remora {
namespace {

// Unused time that later slices may spend, so that timer latency does not lower the rate.
constexpr Duration kMaxBurst = 250us;
// Without guests, up to this many slices start together, if all are due within kMaxBatchDuration.
constexpr int kMaxBatchCount = 8;
constexpr Duration kMaxBatchDuration = 300us;
constexpr Duration kPausePollInterval = 10ms;
// A switchover makes up to three synced writes, and each can wait this long behind copies.
constexpr Duration kTargetStoreLatency = 8ms;
// Also bounds the slices that accumulate while the device stalls.
constexpr Duration kTargetStoreLatencyWithGuests = 2ms;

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
  backoff_start_time_ -=
      get_copy_time(size_bytes, controller_.get_backoff_bytes_per_second(has_waiting_repair()));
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
  double permitted_rate = controller_.get_bytes_per_second();
  if (congestion_ != nullptr)
    permitted_rate = std::min(permitted_rate, congestion_->get_bytes_per_second(loop_.get_time()));
  const uint64_t rate = std::max(static_cast<uint64_t>(permitted_rate),
                                 controller_.get_guaranteed_bytes_per_second(has_waiting_repair()));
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
  const Instant now = loop_.get_time();
  if (now - start_time >
      (controller_.has_guests(now) ? kTargetStoreLatencyWithGuests : kTargetStoreLatency)) {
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

// Beside guests, one slice starts at a time, so that their requests run between any two. Otherwise
// several share the wake-ups of the threads that they pass.
void CopyThrottle::start_waiters() {
  const Instant now = loop_.get_time();
  const int max_count = controller_.has_guests(now) ? 1 : kMaxBatchCount;
  for (int count = 0; count < max_count; ++count) {
    if (!start_waiter(now, count == 0 ? now : now + kMaxBatchDuration)) break;
  }
  schedule_waiters();
}

bool CopyThrottle::start_waiter(Instant now, Instant max_start_time) {
  const bool is_repair = has_waiting_repair();
  const uint64_t bytes_per_second = get_bytes_per_second();
  next_start_time_ = std::max({next_start_time_, now - kMaxBurst, controller_.get_resume_time(),
                               std::min(controller_.get_backoff_end_time(), backoff_start_time_)});
  Queue* const queue = choose_queue(now);
  if (next_start_time_ > max_start_time || queue == nullptr ||
      store_request_count_ >= store_request_limit_) {
    return false;
  }
  queue->wait_start_time = now;
  Waiter waiter = std::move(queue->waiters.front());
  queue->waiters.pop_front();
  backoff_start_time_ =
      next_start_time_ +
      get_copy_time(waiter.size_bytes, controller_.get_backoff_bytes_per_second(is_repair));
  next_start_time_ += get_copy_time(waiter.size_bytes, bytes_per_second);
  controller_.record_copy(waiter.size_bytes, is_repair);
  waiter.start();
  return true;
}

}  // namespace remora
