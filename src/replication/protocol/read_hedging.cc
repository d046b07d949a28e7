#include "replication/protocol/read_hedging.h"

#include <algorithm>

namespace remora {
namespace {

constexpr int kHedgeDelayFactor = 4;  // Of the mean latency.
constexpr Duration kMinHedgeDelay = 2ms;
constexpr Duration kMaxHedgeDelay = 20ms;
// The estimate of the tail is stable when one latency in kTailOdds exceeds it.
constexpr int kTailOdds = 256;
// It must reach a new tail in few losses, or those would mark a healthy member as slow.
constexpr int kTailGrowthDivisor = 4;
constexpr uint64_t kRefillBytesPerMillisecond = 256;

constexpr Duration kMinBackoff = 2ms;
constexpr Duration kMaxBackoff = 2s;
// A member is slow after three losses in a row, or while it loses more than one read in 11.
constexpr int kLossPenalty = 10;
constexpr int kSlowLossScore = 3 * kLossPenalty;
constexpr int kMaxLossScore = 4 * kLossPenalty;

}  // namespace

Duration HedgePolicy::get_delay() const {
  return std::clamp(std::max(kHedgeDelayFactor * mean_latency_, tail_latency_), kMinHedgeDelay,
                    kMaxHedgeDelay);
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

// No delay would avoid the hedge of a longer latency, which is that of a faulty device.
void HedgePolicy::record_latency(Duration latency) {
  if (latency > kMaxHedgeDelay) return;
  tail_latency_ = std::max(tail_latency_, kMinHedgeDelay);
  const Duration step = tail_latency_ / kTailGrowthDivisor;
  tail_latency_ += latency > tail_latency_ ? step : -step / kTailOdds;
}

void MemberReadState::record_reply(uint64_t size_bytes, bool is_awaited, Instant now) {
  unanswered_bytes_ -= size_bytes;
  if (is_awaited && loss_score_ > 0) {
    --loss_score_;
    if (loss_score_ == 0) backoff_ = {};
  }
  if ((is_awaited || unanswered_bytes_ == 0) && std::exchange(is_late_, false)) {
    avoided_until_ = now + backoff_;
  }
}

void MemberReadState::record_loss(Instant now) {
  loss_score_ = std::min(loss_score_ + kLossPenalty, kMaxLossScore);
  if (loss_score_ < kSlowLossScore) return;
  if (!is_avoided(now)) backoff_ = std::clamp(4 * backoff_, kMinBackoff, kMaxBackoff);
  is_late_ = true;
}

}  // namespace remora
