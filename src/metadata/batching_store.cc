#include "metadata/batching_store.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/error.h"
#include "metadata/keys.h"
#include "metadata/read_transaction.h"
#include "metadata/transaction_size.h"

namespace remora::metadata {
namespace {

// etcd allows 128 conditions and 128 operations. GenerationGuard adds a condition.
constexpr size_t kMaxOperationCount = 127;
// Callers repeat a failed request, and most do not log it.
constexpr Duration kErrorLogInterval = 10s;

// A transaction with the effect of several, provided that all their conditions hold.
class CombinedTransaction {
 public:
  // Returns false if `next` does not fit, or uses a key that an added transaction writes.
  bool add_transaction(const Transaction& next) {
    std::vector<std::string> new_keys = next.deletes;
    for (const Transaction::Put& put : next.puts) new_keys.push_back(put.key);
    const auto is_written = [this](const std::string& key) { return written_keys_.contains(key); };
    // Each request of a GenerationGuard has the same condition on the generation.
    std::vector<Transaction::Condition> new_conditions = next.conditions;
    std::erase_if(new_conditions,
                  [this](const auto& condition) { return has_condition(condition); });
    const size_t operation_count = std::max(combined_.conditions.size() + new_conditions.size(),
                                            written_keys_.size() + new_keys.size());
    const size_t byte_count = byte_count_ + estimate_transaction_bytes(next);
    if (!is_empty_ &&
        (operation_count > kMaxOperationCount || byte_count > kMaxCombinedBytes ||
         std::ranges::any_of(new_keys, is_written) ||
         std::ranges::any_of(next.conditions, is_written, &Transaction::Condition::key))) {
      return false;
    }
    is_empty_ = false;
    byte_count_ = byte_count;
    written_keys_.insert(new_keys.begin(), new_keys.end());
    std::ranges::move(new_conditions, std::back_inserter(combined_.conditions));
    std::ranges::copy(next.puts, std::back_inserter(combined_.puts));
    std::ranges::copy(next.deletes, std::back_inserter(combined_.deletes));
    return true;
  }

  Transaction take_transaction() && { return std::move(combined_); }

 private:
  bool has_condition(const Transaction::Condition& condition) const {
    return std::ranges::any_of(combined_.conditions, [&](const Transaction::Condition& other) {
      return other.revision == condition.revision && other.key == condition.key;
    });
  }

  bool is_empty_ = true;
  size_t byte_count_ = 0;
  Transaction combined_;
  std::set<std::string> written_keys_;
};

}  // namespace

void BatchingStore::read(const std::string& key, ResultCallback<KeyValue> done) {
  execute(make_read_transaction({key}), adapt_read_callback(std::move(done)));
}

void BatchingStore::execute(Transaction transaction, ResultCallback<TransactionResult> done) {
  const bool is_read = is_read_only(transaction);
  const bool has_volume_condition = std::ranges::any_of(
      transaction.conditions,
      [](const auto& condition) { return condition.key.starts_with(kVolumePrefix); });
  RequestQueue& writes = has_volume_condition ? volume_swaps_ : other_writes_;
  (is_read ? reads_ : writes).submit_request(std::move(transaction), std::move(done));
}

void BatchingStore::RequestQueue::submit_request(Transaction transaction,
                                                 ResultCallback<TransactionResult> done) {
  requests_.push_back({std::move(transaction), std::move(done), loop_.get_time() + kQueueTimeout});
  if (!timer_.is_running()) schedule_batch(Duration::zero());
}

void BatchingStore::RequestQueue::schedule_batch(Duration delay) {
  timer_.start(delay, [this] { send_batch(); });
}

void BatchingStore::RequestQueue::drop_expired_requests() {
  while (!requests_.empty() && requests_.front().deadline <= loop_.get_time()) {
    loop_.defer(lifetime_.guard([done = std::move(requests_.front().done)]() mutable {
      done(absl::DeadlineExceededError(
          fmt::format("etcd has not answered earlier requests within {} s", kQueueTimeout / 1s)));
    }));
    requests_.pop_front();
  }
}

void BatchingStore::RequestQueue::send_batch() {
  drop_expired_requests();
  if (in_flight_count_ == kMaxBatchesInFlight || backoff_timer_.is_running()) return;
  CombinedTransaction combined;
  std::vector<Request> batch;
  while (!requests_.empty() && combined.add_transaction(requests_.front().transaction)) {
    batch.push_back(std::move(requests_.front()));
    requests_.pop_front();
  }
  if (batch.empty()) return;
  schedule_batch(requests_.empty() ? kMaxBatchDelay * (1 << (2 * in_flight_count_))
                                   : Duration::zero());
  ++in_flight_count_;
  store_.execute(std::move(combined).take_transaction(),
                 lifetime_.guard([this, batch = std::move(batch)](const auto& result) mutable {
                   finish_batch(std::move(batch), result);
                 }));
}

void BatchingStore::RequestQueue::finish_batch(std::vector<Request> batch,
                                               const absl::StatusOr<TransactionResult>& result) {
  --in_flight_count_;
  if (!result.ok() && loop_.get_time() >= next_log_time_) {
    next_log_time_ = loop_.get_time() + kErrorLogInterval;
    spdlog::warn("an etcd request with call_count={} has failed: {}", batch.size(),
                 format_status(result.status()));
  }
  if (result.ok()) {
    backoff_.reset_delay();
    backoff_timer_.cancel();
  } else if (!backoff_timer_.is_running()) {
    backoff_timer_.start(backoff_.draw_delay(loop_), [this] { send_batch(); });
  }
  schedule_batch(Duration::zero());
  // A callback may destroy this object, which drops the remaining callbacks.
  auto finish_request = lifetime_.guard([this](Request& request, auto own_result) {
    const bool is_blocked_by_another =
        own_result.ok() && !own_result->is_applied &&
        std::ranges::equal(request.transaction.conditions, own_result->current, {},
                           &Transaction::Condition::revision, &KeyValue::revision);
    if (is_blocked_by_another) return requests_.push_back(std::move(request));
    request.done(std::move(own_result));
  });
  if (!result.ok() || result->is_applied) {
    for (Request& request : batch) finish_request(request, result);
    return;
  }
  for (Request& request : batch) {
    TransactionResult own_result{.revision = result->revision, .is_restored = result->is_restored};
    for (const Transaction::Condition& condition : request.transaction.conditions) {
      own_result.current.push_back(
          *std::ranges::find(result->current, condition.key, &KeyValue::key));
    }
    finish_request(request, absl::StatusOr<TransactionResult>(std::move(own_result)));
  }
}

}  // namespace remora::metadata
