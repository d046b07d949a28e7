// The most data that a rollback or a flatten adds to one copy of its volume. These list the blocks
// on the hosts, so a command calls them only if the placement service's bound does not fit.
#pragma once

#include "client/placement_client.h"
#include "proto/snapshots.pb.h"

namespace remora {

// The volume has no writer. The result is zero only if the rollback writes no data.
absl::StatusOr<uint64_t> count_rollback_bytes(PlacementClient& client,
                                              const proto::SnapshotName& snapshot);
absl::StatusOr<uint64_t> count_flatten_bytes(PlacementClient& client,
                                             const std::string& volume_name);

}  // namespace remora
