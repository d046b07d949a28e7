#pragma once

#include "store/replica/replica_table.h"
#include "store/store_loader.h"

namespace remora::store {

// Rebuilds the replicas and the segments' states from a checkpoint and the log after it. Works in
// slices, because the event loop may be serving other stores. Performs no I/O.
class StoreRecovery {
 public:
  // The arguments outlive this object.
  StoreRecovery(const LoadedStore& store, SegmentTable& segments, ReplicaTable& replicas);

  // Does about 100 µs of work, and returns whether all is done. Fails with kDataLoss.
  absl::StatusOr<bool> recover_slice();

 private:
  absl::Status restore_segments();
  absl::Status restore_replica();
  absl::Status restore_groups();
  absl::Status replay_batches();

  const LoadedStore& store_;
  const ResidentRows& rows_;
  SegmentTable& segments_;
  ReplicaTable& replicas_;
  std::map<ReplicaKey, uint64_t> synced_fill_numbers_;
  size_t next_segment_ = 0;
  size_t next_replica_ = 0;
  ResidentRows::Groups::const_iterator next_group_;
  size_t next_batch_ = 0;
};

}  // namespace remora::store
