#include "simulation/io/key_value_service.h"

#include <fmt/core.h>

#include <set>

#include "base/status_macros.h"

namespace remora::sim {
namespace {

constexpr size_t kMaxTransactionOperations = 128;         // etcd's default --max-txn-ops.
constexpr size_t kMaxRequestBytes = size_t{1536} * 1024;  // etcd's default --max-request-bytes.

absl::Status make_expired_lease_error(LeaseId lease) {
  return absl::NotFoundError(fmt::format("lease={} has expired", lease));
}

}  // namespace

KeyValue KeyValueService::read(const std::string& key) const {
  const auto entry = entries_.find(key);
  if (entry == entries_.end()) return {.key = key};
  return {key, entry->second.value, entry->second.revision};
}

std::vector<KeyValue> KeyValueService::read_prefix(const std::string& prefix) const {
  std::vector<KeyValue> result;
  for (auto entry = entries_.lower_bound(prefix);
       entry != entries_.end() && entry->first.starts_with(prefix); ++entry) {
    result.push_back({entry->first, entry->second.value, entry->second.revision});
  }
  return result;
}

absl::StatusOr<TransactionResult> KeyValueService::execute(const Transaction& transaction) {
  REMORA_RETURN_IF_ERROR(validate_transaction(transaction));
  TransactionResult result{.is_applied = true, .revision = revision_, .is_restored = is_restored_};
  for (const Transaction::Condition& condition : transaction.conditions) {
    result.current.push_back(read(condition.key));
    if (result.current.back().revision != condition.revision) result.is_applied = false;
  }
  if (!result.is_applied) return result;
  for (const Transaction::Put& put : transaction.puts) {
    if (put.lease != 0 && !leases_.contains(put.lease)) return make_expired_lease_error(put.lease);
  }
  apply_mutations(transaction);
  return TransactionResult{.is_applied = true, .revision = revision_, .is_restored = is_restored_};
}

absl::Status KeyValueService::validate_transaction(const Transaction& transaction) const {
  const size_t mutation_count = transaction.puts.size() + transaction.deletes.size();
  const size_t operation_count = std::max(mutation_count, transaction.conditions.size());
  if (operation_count > kMaxTransactionOperations) {
    return absl::InvalidArgumentError(
        fmt::format("operation_count={} exceeds {}", operation_count, kMaxTransactionOperations));
  }
  size_t request_bytes = 0;
  for (const auto& condition : transaction.conditions) request_bytes += 2 * condition.key.size();
  for (const auto& put : transaction.puts) request_bytes += put.key.size() + put.value.size();
  for (const std::string& key : transaction.deletes) request_bytes += key.size();
  if (request_bytes > kMaxRequestBytes) {
    return absl::InvalidArgumentError(
        fmt::format("request_bytes={} exceeds {}", request_bytes, kMaxRequestBytes));
  }
  std::set<std::string_view> keys(transaction.deletes.begin(), transaction.deletes.end());
  for (const Transaction::Put& put : transaction.puts) {
    if (!keys.insert(put.key).second) {
      return absl::InvalidArgumentError(fmt::format("key={} occurs twice", put.key));
    }
  }
  return absl::OkStatus();
}

void KeyValueService::apply_mutations(const Transaction& transaction) {
  std::vector<KeyValue> changes;
  for (const Transaction::Put& put : transaction.puts) {
    entries_[put.key] = {put.value, revision_ + 1, put.lease};
    changes.push_back({put.key, put.value, revision_ + 1});
  }
  for (const std::string& key : transaction.deletes) {
    if (entries_.erase(key) != 0) changes.push_back({.key = key});
  }
  if (changes.empty()) return;
  ++revision_;
  for (const KeyValue& change : changes) {
    scheduler_.add_to_trace(std::as_bytes(std::span(change.value)));
  }
  notify_observers(changes);
}

LeaseId KeyValueService::grant_lease(Duration time_to_live) {
  const LeaseId id = ++last_lease_id_;
  extend_lease(id, leases_[id] = {.time_to_live = time_to_live});
  return id;
}

absl::Status KeyValueService::renew_lease(LeaseId lease) {
  const auto entry = leases_.find(lease);
  if (entry == leases_.end()) return make_expired_lease_error(lease);
  extend_lease(lease, entry->second);
  return absl::OkStatus();
}

void KeyValueService::extend_lease(LeaseId id, Lease& lease) {
  lease.deadline = scheduler_.get_time() + lease.time_to_live;
  scheduler_.schedule(lease.time_to_live, lifetime_.guard([this, id] {
    const auto entry = leases_.find(id);
    if (is_available_ && entry != leases_.end() &&
        entry->second.deadline <= scheduler_.get_time()) {
      revoke_lease(id);
    }
  }));
}

void KeyValueService::revoke_lease(LeaseId lease) {
  leases_.erase(lease);
  Transaction transaction;
  for (const auto& [key, entry] : entries_) {
    if (entry.lease == lease) transaction.deletes.push_back(key);
  }
  apply_mutations(transaction);
}

void KeyValueService::set_available(bool is_available) {
  if (std::exchange(is_available_, is_available) || !is_available) return;
  for (auto& [id, lease] : leases_) extend_lease(id, lease);
}

KeyValueService::Backup KeyValueService::take_backup() const {
  Backup backup{.revision = revision_};
  for (const auto& [key, entry] : entries_) {
    if (entry.lease == 0) backup.entries.push_back({key, entry.value, entry.revision});
  }
  return backup;
}

void KeyValueService::restore_backup(const Backup& backup) {
  revision_ = backup.revision;
  leases_.clear();
  entries_.clear();
  for (const KeyValue& entry : backup.entries) entries_[entry.key] = {entry.value, entry.revision};
  for (auto& [id, observer] : observers_) observer({});
}

void KeyValueService::notify_observers(const std::vector<KeyValue>& changes) {
  std::set<uint64_t> ids;
  for (const KeyValue& change : changes) {
    for (size_t length = 0; length <= change.key.size(); ++length) {
      auto [entry, end] =
          observer_ids_by_prefix_.equal_range(std::string_view(change.key).substr(0, length));
      for (; entry != end; ++entry) ids.insert(entry->second);
    }
  }
  for (const uint64_t id : ids) observers_.at(id)(changes);
}

void KeyValueService::remove_observer(uint64_t id) {
  observers_.erase(id);
  std::erase_if(observer_ids_by_prefix_, [id](const auto& entry) { return entry.second == id; });
}

uint64_t KeyValueService::add_observer(Observer observer, const std::string& prefix) {
  observer_ids_by_prefix_.emplace(prefix, last_observer_id_ + 1);
  observers_.emplace(++last_observer_id_, std::move(observer));
  return last_observer_id_;
}

}  // namespace remora::sim
