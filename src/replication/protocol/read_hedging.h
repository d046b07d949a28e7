// When a read is also sent to another member, and which members reads avoid. Performs no I/O.
#pragma once

#include "base/types.h"
#include "io/event_loop.h"

namespace remora {

// A read is hedged after several times the mean latency, and after the latency's 99.6th percentile,
// so that a long tail keeps reads local too. Under overload every read is that late, so
// hedges spend a budget that grows by a tenth of the bytes read, and slowly with time.
class HedgePolicy {
 public:
  // A read that has waited this long is hedged without budget.
  static constexpr Duration kMaxWait = 250ms;
  // Covers all reads that are in flight when a device stops.
  static constexpr uint64_t kMaxBudgetBytes = 2 * kMiB;

  Duration get_delay() const;
  // Spends the budget if it returns true.
  bool admit_hedge(uint64_t size_bytes, Instant send_time, Instant now);
  void record_answer(uint64_t size_bytes, Duration latency);
  // Call for each successful reply, also for one that lost to a hedge.
  void record_latency(Duration latency);

 private:
  Duration mean_latency_{};
  Duration tail_latency_{};
  uint64_t budget_bytes_ = kMaxBudgetBytes;
  Instant refill_time_;
};

// One member's unanswered reads, and whether it is slow. A member that loses to hedges far more
// often than HedgePolicy intends is avoided until it has answered, and then for a backoff that
// grows while it keeps losing.
class MemberReadState {
 public:
  bool is_avoided(Instant now) const { return is_late_ || now < avoided_until_; }
  // Reads cannot be cancelled, so those that a member never answers must be bounded.
  bool has_capacity() const { return unanswered_bytes_ < 4 * kMiB; }

  void record_request(uint64_t size_bytes) { unanswered_bytes_ += size_bytes; }
  // `is_awaited` is false for an error, and if another member has completed the read.
  void record_reply(uint64_t size_bytes, bool is_awaited, Instant now);
  // A member that was asked later has answered first.
  void record_loss(Instant now);

 private:
  uint64_t unanswered_bytes_ = 0;
  int loss_score_ = 0;  // Each loss adds a penalty, and each reply in time subtracts one.
  bool is_late_ = false;
  Duration backoff_{};
  Instant avoided_until_ = Instant::min();
};

}  // namespace remora
