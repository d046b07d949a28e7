// Returns a detached volume to the content of one of its snapshots, and blocks until it has.
#pragma once

#include "client/placement_client.h"
#include "proto/snapshots.pb.h"

namespace remora {

// Returns the number of rewritten bytes.
absl::StatusOr<uint64_t> roll_back_to_snapshot(PlacementClient& client,
                                               const proto::SnapshotName& snapshot);
// As roll_back_to_snapshot(), but fails unless an import has left the volume incomplete.
absl::Status roll_back_import(PlacementClient& client, const proto::SnapshotName& snapshot);

}  // namespace remora
