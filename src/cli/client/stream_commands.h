// `remora snapshot send` and `receive`. See docs/backup.md.
#pragma once

#include "cli/client/placement_client.h"
#include "os/command_output.h"

namespace remora::cli {

struct StreamArguments {
  proto::SnapshotName snapshot;  // Of a send.
  std::string base_name;
  std::string volume_name;  // Of a receive.
  std::string host;
};

// Writes the stream to stdout.
CommandResult send_snapshot(PlacementClient& client, const StreamArguments& arguments);
// Reads the stream from stdin.
CommandResult receive_snapshot(PlacementClient& client, const StreamArguments& arguments);

}  // namespace remora::cli
