// `remora status`. docs/cli.md lists its JSON fields.
#pragma once

#include "client/placement_client.h"
#include "os/command_output.h"

namespace remora::cli {

CommandResult show_status(PlacementClient& client);

}  // namespace remora::cli
