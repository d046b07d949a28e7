#pragma once

#include <map>

#include "io/key_value_store.h"
#include "simulation/io/key_value_service.h"
#include "simulation/io/process.h"

namespace remora::sim {

struct KeyValueOptions {
  Latency latency{200us, 1ms};  // One way.
  Duration timeout = 2s;
  // Each of these three makes the call time out.
  double lost_request_probability = 0;
  double lost_reply_probability = 0;
  double late_request_probability = 0;  // It is applied up to `max_lateness` after the timeout.
  Duration max_lateness = 5s;
  Latency watch_lag{200us, 2ms};
  double compaction_probability = 0;  // Of replacing a watch update by a snapshot.
};

// One process's client of a KeyValueService. Concurrent calls take effect in any order, and a
// request that was sent survives a crash. Outlives its watches.
class SimulatedKeyValueStore final : public KeyValueStore {
 public:
  SimulatedKeyValueStore(KeyValueService& service, Process& process, KeyValueOptions options = {})
      : service_(service), process_(process), options_(options) {}

  void read(const std::string& key, ResultCallback<KeyValue> done) override;
  void read_page(const std::string& prefix, const std::string& first_key, size_t max_key_count,
                 ResultCallback<std::vector<KeyValue>> done) override;
  void execute(Transaction transaction, ResultCallback<TransactionResult> done) override;
  std::unique_ptr<Watch> watch(const std::string& prefix,
                               Callback<void(const WatchUpdate&)> on_update) override;
  void grant_lease(Duration time_to_live, ResultCallback<LeaseId> done) override;
  void renew_lease(LeaseId lease, StatusCallback done) override;

  // May be changed at any time.
  KeyValueOptions& get_options() { return options_; }
  // An outage for this client alone. Its leases expire.
  void set_reachable(bool is_reachable) { is_reachable_ = is_reachable; }
  // Transactions that write nothing are answered from `source`, as by a stale etcd member. Null
  // ends that.
  void set_stale_source(KeyValueService* source) { stale_source_ = source; }
  // The next transaction that puts `key` takes `delay` to reach the service.
  void delay_next_put(const std::string& key, Duration delay) { put_delays_[key] = delay; }
  bool has_pending_put_delay() const { return !put_delays_.empty(); }
  // Reads, transactions and lease calls since construction.
  uint64_t get_request_count() const { return request_count_; }
  // When the most delayed update of a watch leaves the service.
  Duration get_last_update_time() const { return last_update_time_; }
  // True if a reply has shown the running process that etcd's revision has decreased.
  bool has_seen_rollback() const {
    return history_.has_seen_rollback && history_.crash_count == process_.get_crash_count();
  }

 private:
  class PrefixWatch;
  // What the replies to transactions have shown since the process's last crash.
  struct ReplyHistory {
    uint64_t crash_count = 0;
    Revision max_revision = 0;
    bool has_seen_rollback = false;
  };

  bool is_connected() const { return is_reachable_ && service_.is_available(); }
  template <class Result, class Operation>
  void send_request(Operation operation, Callback<void(Result)> done, Duration added_delay = {});

  KeyValueService& service_;
  Process& process_;
  KeyValueOptions options_;
  bool is_reachable_ = true;
  KeyValueService* stale_source_ = nullptr;
  uint64_t request_count_ = 0;
  Duration last_update_time_{};
  std::map<std::string, Duration> put_delays_;
  ReplyHistory history_;
  Lifetime lifetime_;
};

}  // namespace remora::sim
