#pragma once

#include "store/replica_table.h"
#include "store/store_loader.h"

namespace remora::store {

// Rebuilds the empty `segments` and `replicas` from the checkpoint and replays the log. Performs no
// I/O. After kDataLoss both are unusable.
absl::Status recover_state(const LoadedStore& store, SegmentTable& segments,
                           ReplicaTable& replicas);

}  // namespace remora::store
