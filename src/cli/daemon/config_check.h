// The daemons' --check option, which finds mistakes before a restart would.
#pragma once

#include <absl/status/status.h>

#include <filesystem>

namespace remora::cli {

// These read the configuration and the files that it names, and change nothing.
absl::Status check_node_config(const std::filesystem::path& config_path);
absl::Status check_placement_config(const std::filesystem::path& config_path);

}  // namespace remora::cli
