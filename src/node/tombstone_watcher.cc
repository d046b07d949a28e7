#include "node/tombstone_watcher.h"

#include <spdlog/spdlog.h>

#include "metadata/encoding.h"
#include "metadata/generation.h"
#include "metadata/keys.h"
#include "metadata/read_transaction.h"

namespace remora {

TombstoneWatcher::TombstoneWatcher(const HostContext& host, WorkerSet& workers,
                                   Callback<void(ReplicaId)> delete_tombstone)
    : host_(host),
      workers_(workers),
      delete_tombstone_(std::move(delete_tombstone)),
      watch_(host.key_values.watch(metadata::get_tombstone_prefix(host.host_name),
                                   [this](const WatchUpdate& update) {
                                     // A recovery may have dropped a cached tombstone.
                                     if (update.is_snapshot) tombstones_.clear();
                                     for (const KeyValue& entry : update.changes) {
                                       const auto id = metadata::parse_trailing_id(entry.key);
                                       if (id && entry.revision != 0)
                                         confirm_tombstone(ReplicaId(*id), entry);
                                     }
                                   })) {}

void TombstoneWatcher::retry_deletions() {
  for (const auto& [id, entry] : std::exchange(tombstones_, {})) confirm_tombstone(id, entry);
}

// A watch that resumes on a restored etcd replays the tombstones of an earlier generation, whose
// replicas a recovery may have kept. Unlike a watch event, a read checks the generation.
void TombstoneWatcher::confirm_tombstone(ReplicaId id, const KeyValue& entry) {
  if (metadata::get_generation(entry.revision) == 0) return delete_replica(id, entry);
  auto handle_read = [this, id, entry](const absl::StatusOr<TransactionResult>& result) {
    if (!result.ok() || result->revision < entry.revision) {  // The latter is a stale read.
      host_.loop.start_timer(host_.loop.get_time() + kRetryDelay,
                             lifetime_.guard([this, id, entry] { confirm_tombstone(id, entry); }));
    } else if (result->current.at(0).revision != 0) {
      delete_replica(id, result->current.at(0));
    }
  };
  host_.key_values.execute(metadata::make_read_transaction({entry.key}),
                           lifetime_.guard(std::move(handle_read)));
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
