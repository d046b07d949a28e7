// The daemons' --check option, which finds mistakes before a restart would.
#pragma once

#include <absl/status/status.h>

#include <filesystem>

#include "config/daemon_config.h"

namespace remora {

// These read the configuration and the files that it names, and change nothing.
absl::Status check_node_config(const std::filesystem::path& config_path);
absl::Status check_placement_config(const std::filesystem::path& config_path);

// Fails if a daemon that replaces the `running` one could not take over its guests' connections.
absl::Status check_reload(const NodeConfig& running, const std::filesystem::path& config_path,
                          Network& network);

}  // namespace remora
