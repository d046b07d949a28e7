#include "replication/owner/read_hedging.h"

#include <algorithm>

namespace remora {
namespace {

constexpr int kHedgeDelayFactor = 4;  // Of the mean latency.
constexpr Duration kMinHedgeDelay = 2ms;
constexpr Duration kMaxHedgeDelay = 20ms;
constexpr uint64_t kRefillBytesPerMillisecond = 256;

constexpr Duration kMinBackoff = 2ms;
constexpr Duration kMaxBackoff = 2s;
// After this many replies in time, a loss is an outlier of a healthy member.
constexpr uint64_t kRecoveryReplyCount = 64;

}  // namespace

Duration HedgePolicy::get_delay() const {
  return std::clamp(kHedgeDelayFactor * mean_latency_, kMinHedgeDelay, kMaxHedgeDelay);
}

bool HedgePolicy::admit_hedge(uint64_t size_bytes, Instant send_time, Instant now) {
  const uint64_t elapsed_ms = (now - refill_time_) / 1ms;
  refill_time_ += std::chrono::milliseconds(elapsed_ms);
  budget_bytes_ =
      std::min(budget_bytes_ + elapsed_ms * kRefillBytesPerMillisecond, kMaxBudgetBytes);
  if (budget_bytes_ < size_bytes) return now - send_time >= kMaxWait;
  budget_bytes_ -= size_bytes;
  return true;
}

void HedgePolicy::record_answer(uint64_t size_bytes, Duration latency) {
  budget_bytes_ += size_bytes / 10;
  mean_latency_ += (std::min(latency, get_delay()) - mean_latency_) / 64;
}

void MemberReadState::record_reply(uint64_t size_bytes, bool is_awaited, Instant now) {
  unanswered_bytes_ -= size_bytes;
  if (is_awaited) ++awaited_reply_count_;
  if ((is_awaited || unanswered_bytes_ == 0) && std::exchange(is_late_, false)) {
    avoided_until_ = now + backoff_;
  }
}

void MemberReadState::record_loss(Instant now) {
  if (std::exchange(awaited_reply_count_, 0) >= kRecoveryReplyCount) backoff_ = {};
  if (!is_avoided(now)) backoff_ = std::clamp(4 * backoff_, kMinBackoff, kMaxBackoff);
  is_late_ = true;
}

}  // namespace remora
