#pragma once

#include <deque>
#include <vector>

#include "io/backoff.h"
#include "io/key_value_store.h"

namespace remora::metadata {

// Batches and bounds a daemon's etcd requests. etcd's cost is mostly per request, so a slower etcd
// receives fewer and larger ones. Reads, swaps of volume records and other writes have a queue
// each, so a takeover or a switchover never waits for events or watermarks. A queue backs off after
// an error, and logs it. A batch is bounded in operations and in bytes. See
// journal/etcd-overload.md.
//
// Each call keeps KeyValueStore's contract, but transactions of one batch share their revision and
// any error. So a transaction that etcd may reject, such as one with a lease, does not belong here.
class BatchingStore final : public KeyValueStore {
 public:
  // A call waits for the reply to the previous batch of its queue, for at most this long. The limit
  // quadruples with each further batch in flight.
  static constexpr Duration kMaxBatchDelay = 5ms;
  static constexpr int kMaxBatchesInFlight = 4;  // Per queue.
  // A call that was queued for this long fails with kDeadlineExceeded instead of being sent.
  static constexpr Duration kQueueTimeout = 3s;

  // `store` outlives this object and the watches.
  BatchingStore(EventLoop& loop, KeyValueStore& store)
      : store_(store),
        reads_(loop, store),
        volume_swaps_(loop, store),
        other_writes_(loop, store) {}

  void read(const std::string& key, ResultCallback<KeyValue> done) override;
  void read_page(const std::string& prefix, const std::string& first_key, size_t max_key_count,
                 ResultCallback<std::vector<KeyValue>> done) override {
    store_.read_page(prefix, first_key, max_key_count, std::move(done));
  }
  void execute(Transaction transaction, ResultCallback<TransactionResult> done) override;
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
    Instant deadline;
  };

  class RequestQueue {
   public:
    RequestQueue(EventLoop& loop, KeyValueStore& store)
        : loop_(loop), store_(store), timer_(loop), backoff_timer_(loop) {}
    void submit_request(Transaction transaction, ResultCallback<TransactionResult> done);

   private:
    void schedule_batch(Duration delay);
    void drop_expired_requests();
    void send_batch();
    void finish_batch(std::vector<Request> batch, const absl::StatusOr<TransactionResult>& result);

    EventLoop& loop_;
    KeyValueStore& store_;
    std::deque<Request> requests_;
    int in_flight_count_ = 0;
    Instant next_log_time_ = Instant::min();
    Backoff backoff_ = kEtcdBackoff;
    Timer timer_;
    Timer backoff_timer_;
    Lifetime lifetime_;
  };

  KeyValueStore& store_;
  RequestQueue reads_;
  RequestQueue volume_swaps_;
  RequestQueue other_writes_;
};

}  // namespace remora::metadata
