// `remora snapshot send` and `receive`. See docs/snapshot-streams.md.
#pragma once

#include "cli/client/snapshot_commands.h"

namespace remora::cli {

// Writes the stream to stdout.
CommandResult send_snapshot(PlacementClient& client, const SnapshotArguments& arguments);
// Reads the stream from stdin.
CommandResult receive_snapshot(PlacementClient& client, const SnapshotArguments& arguments);

}  // namespace remora::cli
