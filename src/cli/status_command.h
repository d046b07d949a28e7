// `remora status`. docs/cli.md lists its JSON fields.
#pragma once

#include "cli/output.h"
#include "cli/placement_client.h"

namespace remora::cli {

CommandResult show_status(PlacementClient& client);

}  // namespace remora::cli
