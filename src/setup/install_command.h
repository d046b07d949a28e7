// `remora cluster install`, which updates the credentials of a machine or a client.
#pragma once

#include <filesystem>

#include "setup/cluster_commands.h"

namespace remora::setup {

// Replaces the certificates and keys in `path` with the exported ones. Each key keeps its owner.
// Changes nothing if a check fails.
CommandResult install_credentials(const std::filesystem::path& path,
                                  const ClusterArguments& arguments);

}  // namespace remora::setup
