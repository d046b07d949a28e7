#include "node/tombstone_watcher.h"

#include <spdlog/spdlog.h>

#include "metadata/encoding.h"
#include "metadata/keys.h"

namespace remora {

TombstoneWatcher::TombstoneWatcher(const HostContext& host, WorkerSet& workers,
                                   Callback<void(ReplicaId)> delete_tombstone)
    : workers_(workers),
      delete_tombstone_(std::move(delete_tombstone)),
      watch_(host.key_values.watch(metadata::get_tombstone_prefix(host.host_name),
                                   [this](const WatchUpdate& update) {
                                     for (const KeyValue& entry : update.changes) {
                                       const auto id = metadata::parse_trailing_id(entry.key);
                                       if (id && entry.revision != 0)
                                         delete_replica(ReplicaId(*id), entry);
                                     }
                                   })) {}

void TombstoneWatcher::retry_deletions() {
  for (const auto& [id, entry] : std::exchange(tombstones_, {})) delete_replica(id, entry);
}

// Unless an open store had the replica, any may: a missing one, or one whose deletion is not
// durable. So on a missing or failed store the tombstone stays, until that returns or is lost.
void TombstoneWatcher::delete_replica(ReplicaId id, const KeyValue& entry) {
  const auto tombstone = metadata::decode_value<proto::Tombstone>(entry);
  if (!tombstone.ok()) return spdlog::error("{}", tombstone.status().ToString());
  tombstones_[id] = entry;
  const auto remaining_count = std::make_shared<size_t>(workers_.get_stores().size());
  const auto count_deletion =
      lifetime_.guard([this, id, remaining_count](const absl::Status& status) {
        const bool is_finished =
            status.ok() || (absl::IsNotFound(status) && --*remaining_count == 0);
        if (is_finished && tombstones_.erase(id) != 0) delete_tombstone_(id);
      });
  for (const auto& [store_id, store] : workers_.get_stores()) {
    workers_.run_on_members(
        store_id,
        [=](MemberService& members, StatusCallback finish) {
          members.handle_tombstone(id, *tombstone, entry.revision, std::move(finish));
        },
        count_deletion);
  }
}

}  // namespace remora
