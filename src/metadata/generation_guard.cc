#include "metadata/generation_guard.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/keys.h"
#include "metadata/read_transaction.h"

namespace remora::metadata {
namespace {

constexpr Duration kPollInterval = 500ms;
constexpr Duration kWatchRetryDelay = 100ms;

// Never exists. Its deletion changes nothing, but takes a transaction through etcd's Raft log.
std::string get_barrier_key() { return fmt::format("{}-barrier", kGenerationKey); }

Revision untag_revision(uint64_t generation, Revision revision) {
  if (revision <= 0) return revision;
  return get_generation(revision) == generation ? revision % (Revision{1} << kRevisionBitCount)
                                                : kImpossibleRevision;
}

}  // namespace

Versioned<proto::Generation> decode_generation(const KeyValue& entry) {
  Versioned<proto::Generation> generation{.revision = entry.revision};
  if (entry.revision != 0 && !decode_value_into(entry, generation.record).ok()) {
    generation.record.set_is_frozen(true);
  }
  return generation;
}

// A snapshot may come from an etcd that has lost data, so it waits for a request that succeeds.
class GenerationGuard::GuardedWatch final : public Watch {
 public:
  GuardedWatch(GenerationGuard& guard, std::string prefix,
               Callback<void(const WatchUpdate&)> on_update)
      : guard_(guard),
        position_(guard.watches_.insert(guard.watches_.end(), this)),
        prefix_(std::move(prefix)),
        on_update_(std::move(on_update)),
        retry_timer_(guard.loop_) {
    open_watch();
  }
  GuardedWatch(const GuardedWatch&) = delete;
  GuardedWatch& operator=(const GuardedWatch&) = delete;
  ~GuardedWatch() override { guard_.watches_.erase(position_); }

  bool is_outdated() const { return is_outdated_; }

  void restart() {
    is_outdated_ = true;
    held_updates_.clear();
    retry_timer_.cancel();
    check_lifetime_.reset();
    watch_.reset();
    open_watch();
  }

 private:
  // Stays closed while the guard's status is an error.
  void open_watch() {
    if (!guard_.status_.ok()) return;
    watch_ = guard_.store_.watch(prefix_, [this](const auto& update) { handle_update(update); });
  }

  void handle_update(const WatchUpdate& update) {
    if (update.is_snapshot) held_updates_.clear();
    held_updates_.push_back(update);
    if (update.is_snapshot) return check_snapshot();
    if (held_updates_.size() == 1) deliver_updates();
  }

  void check_snapshot() {
    retry_timer_.cancel();
    check_lifetime_.reset();
    guard_.read(kGenerationKey, check_lifetime_.guard([this](const auto& entry) {
      entry.ok() ? deliver_updates()
                 : retry_timer_.start(kWatchRetryDelay, [this] { check_snapshot(); });
    }));
  }

  void deliver_updates() {
    is_outdated_ = false;
    for (WatchUpdate& update : std::exchange(held_updates_, {})) {
      for (KeyValue& change : update.changes) {
        change.revision = tag_revision(guard_.get_generation(), change.revision);
      }
      on_update_(update);
    }
  }

  GenerationGuard& guard_;
  const std::list<GuardedWatch*>::iterator position_;
  const std::string prefix_;
  Callback<void(const WatchUpdate&)> on_update_;
  std::vector<WatchUpdate> held_updates_;
  bool is_outdated_ = false;
  Timer retry_timer_;
  Lifetime check_lifetime_;
  std::unique_ptr<Watch> watch_;
};

GenerationGuard::GenerationGuard(EventLoop& loop, KeyValueStore& store, std::string daemon_name,
                                 Callback<void()> on_disruption)
    : loop_(loop),
      store_(store),
      daemon_name_(std::move(daemon_name)),
      on_disruption_(std::move(on_disruption)),
      poll_timer_(loop),
      generation_watch_(
          store.watch(kGenerationKey, [this](const WatchUpdate&) { poll_generation(); })) {}

bool GenerationGuard::has_outdated_watches() const {
  return std::ranges::any_of(watches_, &GuardedWatch::is_outdated);
}

void GenerationGuard::require_generation(uint64_t generation) {
  required_generation_ = std::max(required_generation_, generation);
  poll_generation();
}

void GenerationGuard::require_revision(const std::vector<std::string>& keys, Revision revision,
                                       std::string source, StatusCallback done) {
  send_request(
      {.transaction = make_read_transaction(keys),
       .min_key_revision = revision,
       .source = std::move(source),
       .done = [done = std::move(done)](const auto& result) mutable { done(result.status()); }});
}

void GenerationGuard::report_loss(const std::string& key, Revision revision,
                                  const std::string& cause) {
  execute({.conditions = {{key, revision}}, .deletes = {get_barrier_key()}},
          [this, cause](const absl::StatusOr<TransactionResult>& result) {
            if (result.ok() && result->is_applied) handle_confirmed_loss(cause);
          });
}

void GenerationGuard::handle_confirmed_loss(const std::string& cause) {
  required_generation_ = get_generation() + 1;  // So that a freeze which fails is repeated.
  Versioned<proto::Generation> generation = generation_;
  freeze_generation(generation, cause);
  suspend_use(generation.record.cause());
}

void GenerationGuard::read(const std::string& key, ResultCallback<KeyValue> done) {
  execute(make_read_transaction({key}), adapt_read_callback(std::move(done)));
}

// The page may come from an etcd that has lost data, so it waits for a request that succeeds.
void GenerationGuard::read_page(const std::string& prefix, const std::string& first_key,
                                size_t max_key_count, ResultCallback<std::vector<KeyValue>> done) {
  auto check_page = [this, generation = get_generation(),
                     done = std::move(done)](absl::StatusOr<std::vector<KeyValue>> result) mutable {
    if (!result.ok()) return done(result.status());
    read(kGenerationKey, [this, generation, page = *std::move(result),
                          done = std::move(done)](const absl::StatusOr<KeyValue>& check) mutable {
      if (!check.ok()) return done(check.status());
      if (generation != get_generation()) {
        return done(absl::UnavailableError("the metadata was recovered during the read"));
      }
      for (KeyValue& entry : page) entry.revision = tag_revision(generation, entry.revision);
      done(std::move(page));
    });
  };
  store_.read_page(prefix, first_key, max_key_count, lifetime_.guard(std::move(check_page)));
}

void GenerationGuard::execute(Transaction transaction, ResultCallback<TransactionResult> done) {
  send_request({.transaction = std::move(transaction), .done = std::move(done)});
}

std::unique_ptr<KeyValueStore::Watch> GenerationGuard::watch(
    const std::string& prefix, Callback<void(const WatchUpdate&)> on_update) {
  return std::make_unique<GuardedWatch>(*this, prefix, std::move(on_update));
}

void GenerationGuard::send_request(Request request) {
  request.assumed_generation = generation_;
  request.min_store_revision = newest_revision_;
  Transaction transaction = request.transaction;
  for (Transaction::Condition& condition : transaction.conditions) {
    condition.revision = untag_revision(get_generation(), condition.revision);
  }
  // While the status is an error, the request only finds out whether that is still so.
  transaction.conditions.push_back(
      {kGenerationKey, status_.ok() ? generation_.revision : kImpossibleRevision});
  if (!status_.ok()) request.assumed_generation.revision = kImpossibleRevision;
  store_.execute(std::move(transaction),
                 lifetime_.guard([this, request = std::move(request)](auto result) mutable {
                   result.ok() ? handle_result(std::move(request), *std::move(result))
                               : request.done(result.status());
                 }));
}

void GenerationGuard::handle_result(Request request, TransactionResult result) {
  Versioned<proto::Generation> generation = request.assumed_generation;
  if (!result.is_applied) {
    generation = decode_generation(result.current.back());
    result.current.pop_back();
  }
  if (pending_freeze_ && pending_freeze_->revision == generation.revision)
    generation = *pending_freeze_;
  result.revision = tag_revision(generation.record.number(), result.revision);
  for (KeyValue& entry : result.current) {
    entry.revision = tag_revision(generation.record.number(), entry.revision);
  }
  const std::string loss =
      generation.record.is_frozen() ? "" : describe_loss(request, result, generation.record);
  if (!loss.empty() && is_read_only(request.transaction)) {
    request.transaction.deletes.push_back(get_barrier_key());
    return send_request(std::move(request));
  }
  if (!loss.empty()) freeze_generation(generation, loss);
  if (generation.record.is_frozen()) {
    suspend_use(generation.record.cause());
    return request.done(status_);
  }
  newest_revision_ = std::max(newest_revision_, result.revision);
  accept_generation(generation);
  if (generation.revision != request.assumed_generation.revision) {
    return send_request(std::move(request));
  }
  request.done(std::move(result));
}

std::string GenerationGuard::describe_loss(const Request& request, const TransactionResult& result,
                                           const proto::Generation& generation) const {
  if (generation.number() == get_generation() && generation.id() != generation_.record.id())
    return fmt::format("a recovery without it has repeated generation {}", generation.number());
  if (result.is_restored) return "etcd was restored from a snapshot";
  const Revision min_revision =
      std::max(request.min_store_revision, tag_revision(required_generation_, 1));
  if (result.revision < min_revision) {
    return fmt::format("etcd's revision={} is below {}", result.revision, min_revision);
  }
  Revision first_revision = 0;
  for (size_t index = 0; index < result.current.size(); ++index) {
    const KeyValue& entry = result.current[index];
    const Revision expected = request.transaction.conditions[index].revision;
    if (entry.revision != 0 && entry.revision < expected) {
      return fmt::format("{} has revision={}, below {}", entry.key, entry.revision, expected);
    }
    if (first_revision == 0) first_revision = entry.revision;
  }
  if (first_revision >= request.min_key_revision) return "";
  return fmt::format("etcd lacks revision={} of {}", request.min_key_revision, request.source);
}

void GenerationGuard::freeze_generation(Versioned<proto::Generation>& generation,
                                        const std::string& cause) {
  generation.record.set_cause(fmt::format("{} found that {}", daemon_name_, cause));
  generation.record.set_is_frozen(true);
  pending_freeze_ = generation;
  write_freeze(generation);
}

// Later requests may not notice the loss, because other writers advance etcd's revision.
void GenerationGuard::write_freeze(const Versioned<proto::Generation>& generation) {
  store_.execute(
      {.conditions = {{kGenerationKey, generation.revision}},
       .puts = {{kGenerationKey, encode_value(generation.record)}}},
      lifetime_.guard([this, generation](const absl::StatusOr<TransactionResult>& result) {
        if (result.ok()) return pending_freeze_.reset();
        freeze_timer_.start(kPollInterval, [this, generation] { write_freeze(generation); });
      }));
}

void GenerationGuard::suspend_use(const std::string& cause) {
  if (!status_.ok()) return;
  status_ = absl::UnavailableError(
      fmt::format("the metadata is frozen until `remora metadata recover` has run: {}", cause));
  spdlog::error("{}", std::string(status_.message()));
  for (GuardedWatch* watch : watches_) watch->restart();
  poll_generation();
}

void GenerationGuard::accept_generation(const Versioned<proto::Generation>& generation) {
  const bool is_changed = generation.record.number() != get_generation() || !status_.ok();
  generation_ = generation;
  required_generation_ = generation.record.number();
  if (!is_changed) return;
  spdlog::info("using generation {} of the metadata", get_generation());
  status_ = absl::OkStatus();
  for (GuardedWatch* watch : watches_) watch->restart();
  on_disruption_();
}

void GenerationGuard::poll_generation() {
  read(kGenerationKey, [this](const absl::StatusOr<KeyValue>& entry) {
    if (entry.ok()) return;
    poll_timer_.start(kPollInterval, [this] { poll_generation(); });
    if (!status_.ok()) on_disruption_();
  });
}

}  // namespace remora::metadata
