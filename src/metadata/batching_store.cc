#include "metadata/batching_store.h"

#include <algorithm>
#include <set>

#include "metadata/read_transaction.h"

namespace remora::metadata {
namespace {

// etcd allows 128 conditions and 128 operations. GenerationGuard adds a condition.
constexpr size_t kMaxOperationCount = 127;

// A transaction with the effect of several, provided that all their conditions hold.
class CombinedTransaction {
 public:
  // Returns false if `next` does not fit, or uses a key that an added transaction writes.
  bool add_transaction(const Transaction& next) {
    std::vector<std::string> new_keys = next.deletes;
    for (const Transaction::Put& put : next.puts) new_keys.push_back(put.key);
    const auto is_written = [this](const std::string& key) { return written_keys_.contains(key); };
    const size_t operation_count = std::max(combined_.conditions.size() + next.conditions.size(),
                                            written_keys_.size() + new_keys.size());
    if (!is_empty_ &&
        (operation_count > kMaxOperationCount || std::ranges::any_of(new_keys, is_written) ||
         std::ranges::any_of(next.conditions, is_written, &Transaction::Condition::key))) {
      return false;
    }
    is_empty_ = false;
    written_keys_.insert(new_keys.begin(), new_keys.end());
    std::ranges::copy(next.conditions, std::back_inserter(combined_.conditions));
    std::ranges::copy(next.puts, std::back_inserter(combined_.puts));
    std::ranges::copy(next.deletes, std::back_inserter(combined_.deletes));
    return true;
  }

  Transaction take_transaction() && { return std::move(combined_); }

 private:
  bool is_empty_ = true;
  Transaction combined_;
  std::set<std::string> written_keys_;
};

}  // namespace

void BatchingStore::read(const std::string& key, ResultCallback<KeyValue> done) {
  reads_.submit_request({make_read_transaction({key}), adapt_read_callback(std::move(done))});
}

void BatchingStore::RequestQueue::submit_request(Request request) {
  requests_.push_back(std::move(request));
  if (!timer_.is_running()) schedule_batch(Duration::zero());
}

void BatchingStore::RequestQueue::schedule_batch(Duration delay) {
  timer_.start(delay, [this] { send_batch(); });
}

void BatchingStore::RequestQueue::send_batch() {
  CombinedTransaction combined;
  std::vector<Request> batch;
  while (!requests_.empty() && combined.add_transaction(requests_.front().transaction)) {
    batch.push_back(std::move(requests_.front()));
    requests_.pop_front();
  }
  if (batch.empty()) return;
  schedule_batch(requests_.empty() ? kMaxBatchDelay : Duration::zero());
  store_.commit(std::move(combined).take_transaction(),
                lifetime_.guard([this, batch = std::move(batch)](const auto& result) mutable {
                  finish_batch(std::move(batch), result);
                }));
}

void BatchingStore::RequestQueue::finish_batch(std::vector<Request> batch,
                                               const absl::StatusOr<TransactionResult>& result) {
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
  auto next_entry = result->current.begin();
  for (Request& request : batch) {
    const auto first_entry = next_entry;
    next_entry += std::ssize(request.transaction.conditions);
    finish_request(request,
                   absl::StatusOr<TransactionResult>(TransactionResult{
                       .revision = result->revision, .current = {first_entry, next_entry}}));
  }
}

}  // namespace remora::metadata
