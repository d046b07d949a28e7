// Copies between a snapshot and a stream, and blocks. See docs/snapshot-streams.md.
#pragma once

#include "backup/snapshot_stream.h"
#include "client/placement_client.h"
#include "transfer/image_arguments.h"

namespace remora {

// Sends only the changes since snapshot `base_name`, unless that is empty.
absl::Status send_stream(PlacementClient& client, const proto::SnapshotName& snapshot,
                         const std::string& base_name, backup::StreamWriter& stream);
// Runs on the machine of `target.host`.
absl::StatusOr<backup::StreamHeader> receive_stream(PlacementClient& client,
                                                    const ImageArguments& target,
                                                    backup::StreamReader& stream);

}  // namespace remora
