#include "recovery/metadata_recovery.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include "base/error.h"
#include "base/status_macros.h"
#include "metadata/generation_guard.h"
#include "metadata/keys.h"
#include "metadata/transaction_size.h"
#include "recovery/cluster_identity.h"
#include "replication/protocol/inventory_transfer.h"

namespace remora::recovery {
namespace {

// Hosts publish their addresses within about a second of etcd's return.
constexpr Duration kRoundInterval = 1s;
constexpr Duration kPhaseTimeout = 10s;
// All inventories of a large cluster take longer than kInventoryTimeout to receive and decode.
constexpr size_t kParallelInventoryCount = 32;
// A rebuild blocks the event loop, so the lease also covers a multiple of the survey's rebuild.
constexpr Duration kMinLeaseDuration = 15s;
constexpr int kLeaseRebuildMultiple = 4;
constexpr size_t kMaxOperationCount = 128;  // etcd's limit for one transaction.
constexpr size_t kParallelTransactionCount = 8;

absl::Status make_superseded_error() {
  return absl::AbortedError("another recovery has started, or etcd has changed again");
}

// A host's record and its address key may be from different boots, so the later write wins. Hosts
// correct their address keys only while the metadata is frozen, so otherwise the record wins.
void add_addresses(const Snapshot& snapshot, std::map<std::string, std::string>& addresses) {
  const bool is_frozen = metadata::decode_generation(find_entry(snapshot, metadata::kGenerationKey))
                             .record.is_frozen();
  std::map<std::string, Revision> revisions;
  for (const auto& [key, entry] : snapshot) {
    if (!key.starts_with(metadata::kHostPrefix) && !metadata::is_address_key(key)) continue;
    const auto host = metadata::decode_value<proto::HostRecord>(entry);
    if (!host.ok()) continue;
    addresses.try_emplace(host->name());
    // An earlier recovery has written a record without an address for a host that was absent.
    const Revision revision = is_frozen || !metadata::is_address_key(key) ? entry.revision : 0;
    if (host->address().empty() || revision < revisions[host->name()]) continue;
    revisions[host->name()] = revision;
    addresses[host->name()] = host->address();
  }
}

// Without an id, the surveyed hosts draw a new one, although an unsurveyed host may have the first.
void add_identity_keys(const proto::ClusterIdentity& identity, const Snapshot& etcd,
                       RebuiltMetadata& rebuilt) {
  const auto add_key = [&](const std::string& key, std::string value) {
    rebuilt.values[key] = std::move(value);
    rebuilt.obsolete_keys.erase(key);
  };
  if (!identity.ids().empty()) add_key(metadata::kClusterIdKey, metadata::encode_value(identity));
  for (const std::string& host : rebuilt.report.unsurveyed_hosts()) {
    const std::string key = metadata::get_unread_cluster_id_key(host);
    if (identity.ids().empty() || etcd.contains(key)) add_key(key, "");
  }
}

// etcd would refuse each attempt to write a larger value, while all guests wait.
absl::Status check_value_sizes(const RebuiltMetadata& rebuilt) {
  // Leaves room for the key, the condition and the generation's other fields.
  constexpr size_t kMaxValueBytes = metadata::kMaxRequestBytes - (4 * kKiB);
  const auto check_size = [&](const std::string& key, size_t value_bytes) {
    if (value_bytes <= kMaxValueBytes) return absl::OkStatus();
    return absl::ResourceExhaustedError(
        fmt::format("etcd cannot store key {}: value_bytes={} exceeds the limit of {}", key,
                    value_bytes, kMaxValueBytes));
  };
  for (const auto& [key, value] : rebuilt.values)
    REMORA_RETURN_IF_ERROR(check_size(key, value.size()));
  return check_size(metadata::kGenerationKey, rebuilt.ended_volume_ids.size() * sizeof(uint64_t));
}

}  // namespace

MetadataRecovery::MetadataRecovery(EventLoop& loop, Network& network, KeyValueStore& store,
                                   RecoveryOptions options)
    : loop_(loop),
      store_(store),
      options_(std::move(options)),
      reader_(loop, store),
      channels_(loop, network, [this](const std::string& host) { return addresses_.at(host); }),
      timer_(loop) {}

void MetadataRecovery::start(ResultCallback<proto::RecoveryReport> done, Callback<void()> on_seal) {
  on_seal_ = std::move(on_seal);
  done_ = std::move(done);
  deadline_ = loop_.get_time() + kPhaseTimeout;
  start_round();
}

void MetadataRecovery::start_round() {
  reader_.read_snapshot([this](absl::StatusOr<Snapshot> snapshot) {
    if (!snapshot.ok() && !is_sealing()) return retry_round(snapshot.status());
    if (!snapshot.ok()) {
      spdlog::warn("waiting for etcd: {}", format_status(snapshot.status()));
      return timer_.start(kRoundInterval, [this] { start_round(); });
    }
    etcd_ = *std::move(snapshot);
    const Revision lock_revision = is_sealing() ? lock_revision_ : options_.resumed_revision;
    if (lock_revision != 0 && find_entry(etcd_, metadata::kGenerationKey).revision != lock_revision)
      return finish(make_superseded_error());
    add_addresses(options_.backup, addresses_);
    add_addresses(etcd_, addresses_);
    collect_inventories();
  });
}

void MetadataRecovery::collect_inventories() {
  for (const auto& [host, address] : addresses_) {
    if (!options_.declarations.lost_hosts.contains(host) && !inventories_.contains(host))
      unasked_hosts_.push_back(host);
  }
  pending_count_ = kParallelInventoryCount;
  for (size_t index = 0; index < kParallelInventoryCount; ++index) request_next_inventory();
}

void MetadataRecovery::request_next_inventory() {
  if (unasked_hosts_.empty()) {
    if (--pending_count_ == 0) finish_round();
    return;
  }
  const std::string host = std::move(unasked_hosts_.front());
  unasked_hosts_.pop_front();
  fetch_inventory(channels_.get_channel(host), generation_,
                  [this, host](absl::StatusOr<proto::Inventory> inventory) {
                    host_failures_[host] = inventory.status();
                    if (inventory.ok()) inventories_[host] = *std::move(inventory);
                    request_next_inventory();
                  });
}

void MetadataRecovery::finish_round() {
  if (inventories_.empty() && host_failures_.empty()) {
    return retry_round(absl::FailedPreconditionError("no host has published its address in etcd"));
  }
  // Only a later round shows that no further host is about to publish its address.
  if (std::exchange(previous_host_count_, inventories_.size()) != inventories_.size()) {
    // A large cluster's first round may outlast the phase.
    deadline_ = std::max(deadline_, loop_.get_time() + kInventoryTimeout);
    return timer_.start(kRoundInterval, [this] { start_round(); });
  }
  update_rebuilt_metadata();
  const bool do_guests_wait = is_sealing() || options_.resumed_revision != 0;
  if (do_guests_wait && loop_.get_time() >= deadline_) skip_failed_hosts();
  const auto identity = find_cluster_identity(etcd_, options_.backup, inventories_);
  if (const std::string missing = describe_missing_hosts(); !missing.empty()) {
    return retry_round(absl::FailedPreconditionError(
        "start these hosts, or pass --lost HOST for each that will not return:" + missing +
        (identity.ok() ? "" : "\nSo far, " + std::string(identity.status().message()))));
  }
  if (!identity.ok()) return finish(identity.status());
  add_identity_keys(*identity, etcd_, rebuilt_);
  if (absl::Status status = check_value_sizes(rebuilt_); !status.ok()) return finish(status);
  if (options_.is_dry_run) return finish(rebuilt_.report);
  if (!rebuilt_.report.unrecoverable_volumes().empty() && !options_.skips_unrecoverable) {
    return finish(absl::FailedPreconditionError(fmt::format(
        "no current record was found for these volumes, which version 0.1.0 has changed: {}; pass "
        "a newer --backup, or --skip-unrecoverable",
        absl::StrJoin(rebuilt_.report.unrecoverable_volumes(), ", "))));
  }
  is_sealing() ? plan_transactions() : acquire_lease();
}

void MetadataRecovery::update_rebuilt_metadata() {
  const Instant start_time = loop_.get_time();
  rebuilt_ = rebuild_metadata(etcd_, options_.backup, inventories_, generation_.number(),
                              options_.declarations);
  rebuild_duration_ = loop_.get_time() - start_time;
}

// All guests already wait, so up to two hosts that have failed since the survey count as lost. More
// suggest that this machine is cut off. An acceptance was given without knowledge of their failure.
void MetadataRecovery::skip_failed_hosts() {
  const std::map<std::string, absl::Status> hosts = list_missing_hosts();
  if (hosts.empty() || std::ssize(hosts) >= kCopyCount) return;
  for (const auto& [host, status] : hosts) {
    spdlog::warn("continuing without host {}: {}", host, std::string(status.message()));
    options_.declarations.lost_hosts.insert(host);
  }
  options_.declarations.accepted_volumes.clear();
  has_skipped_sealed_host_ = is_sealing();
  update_rebuilt_metadata();
}

std::map<std::string, absl::Status> MetadataRecovery::list_missing_hosts() const {
  std::map<std::string, absl::Status> failures = host_failures_;
  for (const std::string& host : rebuilt_.named_hosts) {
    failures.try_emplace(host, absl::NotFoundError("it has not published its address"));
  }
  std::erase_if(failures, [this](const auto& entry) {
    return entry.second.ok() || options_.declarations.lost_hosts.contains(entry.first) ||
           rebuilt_.removed_hosts.contains(entry.first);
  });
  return failures;
}

std::string MetadataRecovery::describe_missing_hosts() const {
  std::string text;
  for (const auto& [host, status] : list_missing_hosts()) {
    text += fmt::format("\n  {}: {}", host, std::string(status.message()));
  }
  return text;
}

void MetadataRecovery::retry_round(const absl::Status& cause) {
  if (loop_.get_time() >= deadline_) return finish(cause);
  timer_.start(kRoundInterval, [this] { start_round(); });
}

void MetadataRecovery::acquire_lease() {
  store_.grant_lease(kMinLeaseDuration + kLeaseRebuildMultiple * rebuild_duration_,
                     lifetime_.guard([this](const absl::StatusOr<LeaseId>& lease) {
                       if (!lease.ok()) return retry_round(lease.status());
                       renew_lease(*lease);
                       freeze_generation(*lease);
                     }));
}

// An expired lease only lets another run supersede this one.
void MetadataRecovery::renew_lease(LeaseId lease) {
  lease_timer_.start(kRoundInterval, [this, lease] {
    store_.renew_lease(lease, [](const absl::Status& /*status*/) {});
    renew_lease(lease);
  });
}

void MetadataRecovery::freeze_generation(LeaseId lease) {
  auto generation = metadata::decode_generation(find_entry(etcd_, metadata::kGenerationKey));
  if (!generation.record.is_frozen()) generation.record.set_was_intact(true);
  generation.record.set_is_frozen(true);
  generation.record.set_cause("a recovery has started");
  proto::Generation::RunningRecovery& recovery = *generation.record.mutable_running_recovery();
  recovery.mutable_lost_hosts()->Assign(options_.declarations.lost_hosts.begin(),
                                        options_.declarations.lost_hosts.end());
  recovery.set_skips_unrecoverable(options_.skips_unrecoverable);
  store_.execute({.conditions = {{metadata::kGenerationKey, generation.revision}},
                  .puts = {{metadata::kGenerationKey, metadata::encode_value(generation.record)},
                           {.key = metadata::kRecoveryLeaseKey, .lease = lease}}},
                 lifetime_.guard([this](const absl::StatusOr<TransactionResult>& result) {
                   if (!result.ok()) return retry_round(result.status());
                   if (!result->is_applied) return retry_round(make_superseded_error());
                   lock_revision_ = result->revision;
                   generation_.set_number(rebuilt_.report.generation());
                   generation_.set_id(std::max<uint64_t>(loop_.draw_random(), 1));
                   on_seal_();
                   spdlog::info("sealing {} hosts for generation {}", inventories_.size(),
                                generation_.number());
                   deadline_ = loop_.get_time() + kPhaseTimeout;
                   inventories_.clear();
                   start_round();
                 }));
}

void MetadataRecovery::plan_transactions() {
  size_t open_bytes = 0;
  const auto get_open_transaction = [&](size_t added_bytes) -> Transaction& {
    if (transactions_.empty() || open_bytes + added_bytes > metadata::kMaxCombinedBytes ||
        transactions_.back().puts.size() + transactions_.back().deletes.size() ==
            kMaxOperationCount) {
      transactions_.push_back({.conditions = {{metadata::kGenerationKey, lock_revision_}}});
      open_bytes = 0;
    }
    open_bytes += added_bytes;
    return transactions_.back();
  };
  for (auto& [key, value] : rebuilt_.values) {
    Transaction& transaction = get_open_transaction(metadata::estimate_operation_bytes(key, value));
    transaction.puts.push_back({key, std::move(value)});
  }
  for (const std::string& key : rebuilt_.obsolete_keys) {
    get_open_transaction(metadata::estimate_operation_bytes(key)).deletes.push_back(key);
  }
  spdlog::info("writing {} volumes", rebuilt_.report.volume_count());
  pending_count_ = kParallelTransactionCount;
  for (size_t index = 0; index < kParallelTransactionCount; ++index) write_next_transaction();
}

void MetadataRecovery::write_next_transaction() {
  if (transactions_.empty()) {
    if (--pending_count_ == 0) open_generation();
    return;
  }
  Transaction transaction = std::move(transactions_.front());
  transactions_.pop_front();
  execute_with_retries(std::move(transaction), [this](const TransactionResult& result) {
    result.is_applied ? write_next_transaction() : finish(make_superseded_error());
  });
}

void MetadataRecovery::open_generation() {
  // A skipped host may have stored the seal, although its reply was lost.
  generation_.set_lists_sealed_replicas(!has_skipped_sealed_host_ &&
                                        rebuilt_.report.unrecoverable_volumes().empty());
  generation_.set_may_lack_volumes(rebuilt_.may_lack_volumes);
  for (const VolumeId id : rebuilt_.ended_volume_ids) generation_.add_ended_volume_ids(id.value());
  const std::string value = metadata::encode_value(generation_);
  Transaction transaction{.conditions = {{metadata::kGenerationKey, lock_revision_}},
                          .puts = {{metadata::kGenerationKey, value}},
                          .deletes = {metadata::kRecoveryLeaseKey}};
  execute_with_retries(std::move(transaction), [this, value](const TransactionResult& result) {
    // An attempt that timed out may have been applied.
    const bool is_open = result.is_applied || result.current.at(0).value == value;
    is_open ? finish(rebuilt_.report) : finish(make_superseded_error());
  });
}

void MetadataRecovery::execute_with_retries(Transaction transaction,
                                            Callback<void(const TransactionResult&)> done) {
  store_.execute(
      transaction, lifetime_.guard([this, transaction, done = std::move(done)](
                                       const absl::StatusOr<TransactionResult>& result) mutable {
        if (result.ok()) return done(*result);
        spdlog::warn("waiting for etcd: {}", format_status(result.status()));
        loop_.start_timer(loop_.get_time() + kRoundInterval,
                          lifetime_.guard([this, transaction, done = std::move(done)]() mutable {
                            execute_with_retries(std::move(transaction), std::move(done));
                          }));
      }));
}

void MetadataRecovery::finish(absl::StatusOr<proto::RecoveryReport> result) {
  lifetime_.reset();
  lease_timer_.cancel();
  if (!result.ok() && is_sealing()) {
    result = absl::Status(
        result.status().code(),
        fmt::format("{}\nGuests wait until a recovery finishes. Repeat this one; the placement "
                    "service tries to as well.",
                    std::string(result.status().message())));
  }
  done_(std::move(result));
}

}  // namespace remora::recovery
