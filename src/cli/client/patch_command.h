// `remora host patch`. See docs/maintenance.md.
#pragma once

#include "cli/client/host_commands.h"

namespace remora::cli {

// Holds a lock on the state file while it runs, and deletes that file when the cycle has finished.
CommandResult patch_hosts(PlacementClient& client, const HostArguments& arguments,
                          const std::filesystem::path& cluster_directory);

}  // namespace remora::cli
