// How a rollback, flatten or restore changes the size of one copy of its volume. These list the
// blocks on the hosts, so a command calls them only if the placement service's bound does not fit.
#pragma once

#include "client/placement_client.h"
#include "proto/snapshots.pb.h"

namespace remora {

// Returns the data that was written since the last snapshot, which a restore's discard frees. Zero
// without a snapshot, when the placement service knows that all data is freed.
absl::StatusOr<uint64_t> count_unshared_bytes(PlacementClient& client,
                                              const std::string& volume_name);
struct RollbackBytes {
  uint64_t data_bytes = 0;
  uint64_t freed_bytes = 0;
};
// The volume has no writer.
absl::StatusOr<RollbackBytes> count_rollback_bytes(PlacementClient& client,
                                                   const proto::SnapshotName& snapshot);
// Returns the most data that is added.
absl::StatusOr<uint64_t> count_flatten_bytes(PlacementClient& client,
                                             const std::string& volume_name);

}  // namespace remora
