#pragma once

#include <deque>
#include <vector>

#include "io/key_value_store.h"

namespace remora::metadata {

// Combines concurrent reads into one etcd request, and concurrent transactions into another. etcd's
// cost is mostly per request, and each of a host's volumes sends several when they migrate
// together.
//
// Each call keeps KeyValueStore's contract, but transactions of one batch share their revision and
// any error. So a transaction that etcd may reject, such as one with a lease, does not belong here.
class BatchingStore final : public KeyValueStore {
 public:
  // A call waits for the reply to the previous batch of its kind, for at most this long.
  static constexpr Duration kMaxBatchDelay = 5ms;

  // `store` outlives this object and the watches.
  BatchingStore(EventLoop& loop, KeyValueStore& store)
      : store_(store), reads_(loop, store), commits_(loop, store) {}

  void read(const std::string& key, ResultCallback<KeyValue> done) override;
  void read_page(const std::string& prefix, const std::string& first_key, size_t max_key_count,
                 ResultCallback<std::vector<KeyValue>> done) override {
    store_.read_page(prefix, first_key, max_key_count, std::move(done));
  }
  void commit(Transaction transaction, ResultCallback<TransactionResult> done) override {
    commits_.submit_request({std::move(transaction), std::move(done)});
  }
  std::unique_ptr<Watch> watch(const std::string& prefix,
                               Callback<void(const WatchUpdate&)> on_update) override {
    return store_.watch(prefix, std::move(on_update));
  }
  void grant_lease(Duration time_to_live, ResultCallback<LeaseId> done) override {
    store_.grant_lease(time_to_live, std::move(done));
  }
  void renew_lease(LeaseId lease, StatusCallback done) override {
    store_.renew_lease(lease, std::move(done));
  }

 private:
  struct Request {
    Transaction transaction;
    ResultCallback<TransactionResult> done;
  };

  class RequestQueue {
   public:
    RequestQueue(EventLoop& loop, KeyValueStore& store) : store_(store), timer_(loop) {}
    void submit_request(Request request);

   private:
    void schedule_batch(Duration delay);
    void send_batch();
    void finish_batch(std::vector<Request> batch, const absl::StatusOr<TransactionResult>& result);

    KeyValueStore& store_;
    std::deque<Request> requests_;
    Timer timer_;
    Lifetime lifetime_;
  };

  KeyValueStore& store_;
  RequestQueue reads_;
  RequestQueue commits_;
};

}  // namespace remora::metadata
