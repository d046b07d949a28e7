#include "replication/member/copy_throttle.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"

namespace remora {
namespace {

// Unused time that later slices may spend, so that timer latency does not lower the rate. It is
// more where guests tolerate more, and at a rate so low that no two slices start together.
constexpr Duration kMinBurst = 250us;
constexpr Duration kMaxBurst = 5ms;
// Up to this many slices start together. Without guests, they need only be due within
// kMaxBatchDuration, and share the wake-ups of the threads that they pass.
constexpr int kMaxBatchCount = 8;
constexpr Duration kMaxBatchDuration = 300us;
constexpr Duration kPausePollInterval = 10ms;
// A switchover makes up to three synced writes, and each can wait this long behind copies. On a
// store whose guests' appends take longer, slices may too.
constexpr Duration kTargetStoreLatency = 8ms;
// Their latency then sets the rate, and unlike that target it tells a queue from a slow host.
constexpr int kMinStoreRequestCountWithGuests = 16;
// During a stall of the store, slices keep arriving at the rate, and guests' requests then wait
// behind all of them.
constexpr int kMaxStoreRequestCountWithGuests = 32;

// The rate is the bottleneck unless slices leave this fraction of it unused.
constexpr double kMaxUnusedFraction = 0.25;
constexpr Duration kUsageTimeConstant = 500ms;
constexpr Duration kIdleDelay = 1s;

Duration get_copy_time(uint64_t size_bytes, double bytes_per_second) {
  return Duration(std::llround(1e9 * static_cast<double>(size_bytes) / bytes_per_second));
}

}  // namespace

CopyThrottle::Waiter CopyThrottle::Queue::pop_waiter(Instant now) {
  const bool is_new_chunk_next =
      started_chunks.empty() ||
      (!new_chunks.empty() &&
       new_chunks.front().acquire_time <
           std::min(started_chunks.front().acquire_time, now - kMaxOvertakenDuration));
  std::deque<Waiter>& waiters = is_new_chunk_next ? new_chunks : started_chunks;
  Waiter waiter = std::move(waiters.front());
  waiters.pop_front();
  wait_start_time = now;
  return waiter;
}

void CopyThrottle::acquire(uint64_t size_bytes, Priority priority, Callback<void()> start) {
  // A malformed request may name any purpose.
  size_t index = proto::FillPurpose_IsValid(priority.purpose) ? priority.purpose : 0;
  if (index == proto::FILL_PURPOSE_REPAIR && priority.is_critical) index = kCriticalQueueIndex;
  Queue& queue = queues_.at(index);
  const Instant now = loop_.get_time();
  if (queue.get_size() == 0) queue.wait_start_time = now;
  (priority.is_chunk_started ? queue.started_chunks : queue.new_chunks)
      .push_back({size_bytes, std::move(start), priority, now});
  if (!timer_.is_running()) schedule_waiters();
}

void CopyThrottle::change_purpose(const void* fill, proto::FillPurpose purpose, bool is_critical) {
  std::deque<Waiter> moved_waiters;
  for (Queue& queue : queues_) {
    for (std::deque<Waiter>* waiters : {&queue.started_chunks, &queue.new_chunks}) {
      for (Waiter& waiter : std::exchange(*waiters, {}))
        (waiter.priority.fill == fill ? moved_waiters : *waiters).push_back(std::move(waiter));
    }
  }
  for (Waiter& waiter : moved_waiters) {
    waiter.priority.purpose = purpose;
    waiter.priority.is_critical = is_critical;
    acquire(waiter.size_bytes, waiter.priority, std::move(waiter.start));
  }
}

void CopyThrottle::refund(uint64_t size_bytes) {
  next_start_time_ -= get_copy_time(size_bytes, get_bytes_per_second());
  guaranteed_start_time_ -=
      get_copy_time(size_bytes, controller_.get_guaranteed_bytes_per_second(has_waiting_repair()));
  schedule_waiters();
}

size_t CopyThrottle::get_waiter_count() const {
  size_t waiter_count = 0;
  for (const Queue& queue : queues_) waiter_count += queue.get_size();
  return waiter_count;
}

bool CopyThrottle::has_waiting_repair() const {
  return queues_[proto::FILL_PURPOSE_REPAIR].get_size() + queues_[kCriticalQueueIndex].get_size() !=
         0;
}

std::optional<uint64_t> CopyThrottle::get_limit() const {
  return direction_ == Direction::kReceive ? controller_.get_limit() : std::nullopt;
}

double CopyThrottle::get_permitted_bytes_per_second() const {
  double rate = controller_.get_last_bytes_per_second();
  const Instant now = loop_.get_time();
  if (congestion_ != nullptr && (now <= last_start_time_ + kIdleDelay || get_waiter_count() != 0))
    rate = std::min(rate, congestion_->get_bytes_per_second(now));
  return std::max(rate, controller_.get_guaranteed_bytes_per_second(has_waiting_repair()));
}

double CopyThrottle::get_bytes_per_second() {
  controller_.update_rates();
  const double rate = get_permitted_bytes_per_second();
  const uint64_t limit = get_limit().value_or(0);
  return limit == 0 ? rate : std::min(rate, static_cast<double>(limit));
}

std::optional<CopyRateController::Bottleneck> CopyThrottle::get_bottleneck() const {
  using enum CopyRateController::Bottleneck;
  const Instant now = loop_.get_time();
  const bool has_waiters = get_waiter_count() != 0;
  if (!has_waiters && now > last_start_time_ + kIdleDelay) return std::nullopt;
  if (get_limit() == 0 && has_waiters && now > last_start_time_ + kIdleDelay) return kLimit;
  // The store may have completed no request for a long time.
  const double unused_seconds =
      unused_seconds_ + convert_to_seconds(std::max<Duration>(now - next_start_time_, 0s));
  if (unused_seconds > kMaxUnusedFraction * (used_seconds_ + unused_seconds)) return kTransfer;
  const uint64_t limit = get_limit().value_or(0);
  if (limit != 0 && static_cast<double>(limit) <= get_permitted_bytes_per_second()) return kLimit;
  const CopyRates rates = controller_.get_rates();
  if (congestion_ != nullptr && rates.min_bytes_per_second < rates.max_bytes_per_second &&
      congestion_->get_bytes_per_second(now) < controller_.get_last_bytes_per_second()) {
    return kNetworkDelay;
  }
  return controller_.get_rate_cause();
}

void CopyThrottle::record_slot(Duration unused_duration, Instant now) {
  const bool was_idle = now > last_start_time_ + slot_duration_ + kIdleDelay;
  const double decay = was_idle ? 0
                                : std::exp(-convert_to_seconds(now - last_start_time_) /
                                           convert_to_seconds(kUsageTimeConstant));
  used_seconds_ = decay * used_seconds_ + convert_to_seconds(slot_duration_);
  unused_seconds_ = decay * (unused_seconds_ + convert_to_seconds(unused_duration));
  last_start_time_ = now;
}

CopyThrottle::Queue* CopyThrottle::choose_queue(Instant now) {
  Queue* chosen = nullptr;
  for (Queue& queue : queues_) {
    const bool is_paused = get_limit() == 0 && &queue < &queues_[proto::FILL_PURPOSE_REPAIR];
    if (queue.get_size() == 0 || is_paused) continue;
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
      std::max(kTargetStoreLatency, controller_.get_tolerated_append_latency(now))) {
    store_request_limit_ -= 0.5;
  } else if (store_request_count_ >= store_request_limit_) {
    store_request_limit_ += 0.5;
  }
  const bool has_guests = controller_.has_guests(now);
  store_request_limit_ = std::clamp<double>(
      store_request_limit_, has_guests ? kMinStoreRequestCountWithGuests : kMinStoreRequestCount,
      has_guests ? kMaxStoreRequestCountWithGuests : kMaxStoreRequestCount);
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
  const Duration batch_duration = controller_.has_guests(now) ? 0s : kMaxBatchDuration;
  for (int count = 0; count < kMaxBatchCount; ++count) {
    if (!start_waiter(now, count == 0 ? now : now + batch_duration)) break;
  }
  schedule_waiters();
}

bool CopyThrottle::start_waiter(Instant now, Instant max_start_time) {
  const bool is_repair = has_waiting_repair();
  const double bytes_per_second = get_bytes_per_second();
  const CopyRateController::Pause pause = controller_.get_pause();
  next_start_time_ = std::max(next_start_time_,
                              std::min(controller_.get_backoff_end_time(), guaranteed_start_time_));
  if (now >= pause.start_time) next_start_time_ = std::max(next_start_time_, pause.end_time);
  Queue* const queue = choose_queue(now);
  if (next_start_time_ > max_start_time || queue == nullptr ||
      store_request_count_ >= store_request_limit_) {
    return false;
  }
  Waiter waiter = queue->pop_waiter(now);
  slot_duration_ = get_copy_time(waiter.size_bytes, bytes_per_second);
  const Duration burst =
      std::max(std::clamp(controller_.get_tolerated_commit_delay(), kMinBurst, kMaxBurst),
               slot_duration_ / 2);
  const Instant start_time = std::max(next_start_time_, now - burst);
  record_slot(start_time - next_start_time_, now);
  next_start_time_ = start_time + slot_duration_;
  guaranteed_start_time_ =
      start_time +
      get_copy_time(waiter.size_bytes, controller_.get_guaranteed_bytes_per_second(is_repair));
  // A pause interrupts the slot, so that the stores do not all resume at once.
  if (start_time < pause.start_time && next_start_time_ >= pause.start_time)
    next_start_time_ += pause.end_time - pause.start_time;
  controller_.record_copy(waiter.size_bytes, is_repair);
  waiter.start();
  return true;
}

}  // namespace remora
