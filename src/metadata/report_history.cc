#include "metadata/report_history.h"

#include <algorithm>
#include <ranges>

namespace remora::metadata {

void ReportHistory::record_storage(proto::HostReport report) {
  for (int index = 0; index < report.replica_ids_size(); ++index) {
    update_entry(replicas_, report.replica_ids(index),
                 {report.replica_volume_ids(index), report.replica_bytes(index),
                  report.replica_filled_bytes(index)});
  }
  remove_unlisted_entries(replicas_);
  report.clear_replica_ids();
  report.clear_replica_volume_ids();
  report.clear_replica_bytes();
  report.clear_replica_filled_bytes();
  report.clear_owned_volumes();
  remainder_ = report;  // A move would keep the cleared fields' memory.
}

void ReportHistory::record_owned_volumes(const proto::HostReport& report) {
  // A replaced owner can coexist with its successor on this host until it reads the record.
  std::map<uint64_t, const proto::OwnedVolumeReport*> newest_owners;
  for (const proto::OwnedVolumeReport& owned : report.owned_volumes()) {
    const proto::OwnedVolumeReport*& newest = newest_owners[owned.volume_id()];
    if (newest == nullptr || newest->epoch() < owned.epoch()) newest = &owned;
  }
  proto::OwnedVolumeReport state;
  for (const proto::OwnedVolumeReport* newest : newest_owners | std::views::values) {
    const proto::OwnedVolumeReport& owned = *newest;
    state = owned;
    state.clear_read_counts();
    update_entry(owned_volumes_, owned.volume_id(),
                 {state.SerializeAsString(),
                  owned.has_read_counts() ? std::optional(owned.read_counts()) : std::nullopt});
  }
  remove_unlisted_entries(owned_volumes_);
}

template <class Value>
void ReportHistory::update_entry(Table<Value>& table, uint64_t id, Value value) {
  auto& entry = table.entries[id];
  if (entry.version == 0 || entry.value != value) entry.version = ++version_;
  entry.value = std::move(value);
  entry.is_listed = true;
}

template <class Value>
void ReportHistory::remove_unlisted_entries(Table<Value>& table) {
  for (auto entry = table.entries.begin(); entry != table.entries.end();) {
    if (std::exchange(entry->second.is_listed, false)) {
      ++entry;
    } else {
      table.removals.emplace_back(++version_, entry->first);
      entry = table.entries.erase(entry);
    }
  }
  for (; table.removals.size() > kMaxRemovalCount; table.removals.pop_front()) {
    min_base_version_ = std::max(min_base_version_, table.removals.front().first);
  }
}

proto::HostReport ReportHistory::make_reply(uint64_t known_version) const {
  const bool is_known = known_version >= min_base_version_ && known_version <= version_;
  const uint64_t base_version = is_known ? known_version : 0;
  proto::HostReport reply = remainder_;
  reply.set_version(version_);
  reply.set_base_version(base_version);
  if (base_version == version_) return reply;
  for (const auto& [id, entry] : replicas_.entries) {
    if (entry.version <= base_version) continue;
    reply.add_replica_ids(id);
    reply.add_replica_volume_ids(entry.value.volume_id);
    reply.add_replica_bytes(entry.value.live_bytes);
    reply.add_replica_filled_bytes(entry.value.filled_bytes);
  }
  for (const auto& [id, entry] : owned_volumes_.entries) {
    if (entry.version <= base_version) continue;
    proto::OwnedVolumeReport& owned = *reply.add_owned_volumes();
    owned.ParseFromString(entry.value.encoding);
    if (entry.value.read_counts) *owned.mutable_read_counts() = *entry.value.read_counts;
  }
  const auto list_removals = [&](const auto& table, auto& ids) {
    for (const auto& [version, id] : table.removals) {
      if (is_known && version > base_version && !table.entries.contains(id)) ids.Add(id);
    }
  };
  list_removals(replicas_, *reply.mutable_removed_replica_ids());
  list_removals(owned_volumes_, *reply.mutable_removed_owned_volume_ids());
  return reply;
}

}  // namespace remora::metadata
