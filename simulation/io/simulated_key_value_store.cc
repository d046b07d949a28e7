#include "simulation/io/simulated_key_value_store.h"

namespace remora::sim {
namespace {

constexpr Duration kWatchReconnectInterval = 200ms;

}  // namespace

// Collects an update after the watch lag and delivers it one network delay later, so that even a
// snapshot can be stale on arrival.
class SimulatedKeyValueStore::PrefixWatch final : public Watch {
 public:
  PrefixWatch(SimulatedKeyValueStore& client, std::string prefix,
              Callback<void(const WatchUpdate&)> on_update)
      : client_(client),
        prefix_(std::move(prefix)),
        on_update_(std::move(on_update)),
        observer_id_(client.service_.add_observer(
            client.process_.guard(
                [this](const std::vector<KeyValue>& changes) { add_changes(changes); }),
            prefix_)) {
    schedule_update();
  }
  PrefixWatch(const PrefixWatch&) = delete;
  PrefixWatch& operator=(const PrefixWatch&) = delete;
  ~PrefixWatch() override { client_.service_.remove_observer(observer_id_); }

 private:
  void add_changes(const std::vector<KeyValue>& changes) {
    next_update_.is_snapshot |= changes.empty();  // A backup was restored.
    for (const KeyValue& change : changes) {
      if (change.key.starts_with(prefix_)) next_update_.changes.push_back(change);
    }
    schedule_update();
  }

  void schedule_update() {
    if (!next_update_.is_snapshot && next_update_.changes.empty()) return;
    if (std::exchange(is_update_scheduled_, true)) return;
    schedule_collection(client_.options_.watch_lag.draw_delay(client_.process_.get_random()));
  }

  void schedule_collection(Duration delay) {
    client_.last_update_time_ =
        std::max(client_.last_update_time_, client_.process_.get_scheduler().get_time() + delay);
    client_.process_.post(delay, lifetime_.guard([this] { collect_update(); }));
  }

  void collect_update() {
    if (!client_.is_connected()) return schedule_collection(kWatchReconnectInterval);
    Random& random = client_.process_.get_random();
    WatchUpdate update = std::exchange(next_update_, {});
    if (update.is_snapshot || random.draw_boolean(client_.options_.compaction_probability)) {
      update = {.is_snapshot = true, .changes = client_.service_.read_prefix(prefix_)};
      std::ranges::sort(update.changes, {}, [](const KeyValue& change) {
        return std::tie(change.revision, change.key);
      });
    }
    client_.process_.post(client_.options_.latency.draw_delay(random),
                          lifetime_.guard([this, update = std::move(update)] {
                            is_update_scheduled_ = false;
                            schedule_update();
                            on_update_(update);
                          }));
  }

  SimulatedKeyValueStore& client_;
  std::string prefix_;
  Callback<void(const WatchUpdate&)> on_update_;
  uint64_t observer_id_;
  WatchUpdate next_update_{.is_snapshot = true};
  bool is_update_scheduled_ = false;
  Lifetime lifetime_;
};

template <class Result, class Operation>
void SimulatedKeyValueStore::send_request(Operation operation, Callback<void(Result)> done,
                                          Duration added_delay) {
  if (process_.is_crashed()) return;
  ++request_count_;
  Random& random = process_.get_random();
  Duration request_delay = added_delay + options_.latency.draw_delay(random);
  if (random.draw_boolean(options_.late_request_probability)) {
    request_delay = options_.timeout + random.draw_log_uniform(1ms, options_.max_lateness);
  }
  const Duration reply_delay = request_delay + options_.latency.draw_delay(random);
  const bool is_reply_lost = random.draw_boolean(options_.lost_reply_probability);

  auto result = std::make_shared<std::optional<Result>>();
  if (is_reachable_ && !random.draw_boolean(options_.lost_request_probability)) {
    process_.get_scheduler().schedule(
        request_delay, [&service = service_, result, operation = std::move(operation)] {
          if (service.is_available()) *result = operation(service);
        });
  }
  const Duration delay = std::min(reply_delay, options_.timeout);
  const Duration remaining_timeout = options_.timeout - delay;
  process_.post(delay, lifetime_.guard([=, this, done = std::move(done)]() mutable {
    if (*result && !is_reply_lost && remaining_timeout > 0s && is_reachable_) {
      return done(std::move(**result));
    }
    process_.post(remaining_timeout, lifetime_.guard([done = std::move(done)]() mutable {
      done(absl::DeadlineExceededError("the etcd request timed out"));
    }));
  }));
}

void SimulatedKeyValueStore::read(const std::string& key, ResultCallback<KeyValue> done) {
  send_request([key](KeyValueService& service) { return service.read(key); }, std::move(done));
}

void SimulatedKeyValueStore::read_page(const std::string& prefix, const std::string& first_key,
                                       size_t max_key_count,
                                       ResultCallback<std::vector<KeyValue>> done) {
  const auto read_entries = [=](KeyValueService& service) {
    std::vector<KeyValue> page = service.read_prefix(prefix);
    std::erase_if(page, [&](const KeyValue& entry) { return entry.key < first_key; });
    page.resize(std::min(page.size(), max_key_count));
    return page;
  };
  send_request(read_entries, std::move(done));
}

void SimulatedKeyValueStore::execute(Transaction transaction,
                                     ResultCallback<TransactionResult> done) {
  const bool is_read_only = transaction.puts.empty() && transaction.deletes.empty();
  KeyValueService* source = is_read_only && stale_source_ != nullptr ? stale_source_ : &service_;
  if (history_.crash_count != process_.get_crash_count()) history_ = {process_.get_crash_count()};
  Duration added_delay{};
  for (const Transaction::Put& put : transaction.puts) {
    if (const auto entry = put_delays_.extract(put.key)) added_delay = entry.mapped();
  }
  send_request(
      [source, is_known = history_.has_seen_rollback,
       send_time = process_.get_scheduler().get_time(),
       transaction = std::move(transaction)](KeyValueService&) {
        source->set_rollback_known(is_known);
        source->set_send_time(send_time);
        return source->execute(transaction);
      },
      ResultCallback<TransactionResult>(
          [this, is_read_only, min_revision = history_.max_revision,
           done = std::move(done)](absl::StatusOr<TransactionResult> result) mutable {
            if (result.ok()) {
              history_.has_seen_rollback |= !is_read_only && result->revision < min_revision;
              history_.max_revision = std::max(history_.max_revision, result->revision);
            }
            done(std::move(result));
          }),
      added_delay);
}

std::unique_ptr<KeyValueStore::Watch> SimulatedKeyValueStore::watch(
    const std::string& prefix, Callback<void(const WatchUpdate&)> on_update) {
  return std::make_unique<PrefixWatch>(*this, prefix, std::move(on_update));
}

void SimulatedKeyValueStore::grant_lease(Duration time_to_live, ResultCallback<LeaseId> done) {
  send_request([=](KeyValueService& service) { return service.grant_lease(time_to_live); },
               std::move(done));
}

void SimulatedKeyValueStore::renew_lease(LeaseId lease, StatusCallback done) {
  send_request([=](KeyValueService& service) { return service.renew_lease(lease); },
               std::move(done));
}

}  // namespace remora::sim
