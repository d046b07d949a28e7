#pragma once

#include "node/worker_set.h"

namespace remora {

// Deletes a replica from the host's stores when its tombstone appears, and then the tombstone.
// Thread ownership: the control thread.
class TombstoneWatcher {
 public:
  TombstoneWatcher(const HostContext& host, WorkerSet& workers,
                   Callback<void(ReplicaId)> delete_tombstone);

  // Call after WorkerSet::update_stores().
  void retry_deletions();

 private:
  void confirm_tombstone(ReplicaId id, const KeyValue& entry);
  void delete_replica(ReplicaId id, const KeyValue& entry);

  const HostContext& host_;
  WorkerSet& workers_;
  Callback<void(ReplicaId)> delete_tombstone_;
  std::map<ReplicaId, KeyValue> tombstones_;  // Whose replicas may still exist.
  Lifetime lifetime_;
  std::unique_ptr<KeyValueStore::Watch> watch_;
};

}  // namespace remora
