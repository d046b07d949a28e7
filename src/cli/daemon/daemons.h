// The long-running commands. Each logs to stderr, reports readiness as cli/daemon/supervision.h
// describes, and returns OK after SIGTERM or SIGINT.
#pragma once

#include <absl/status/status.h>

#include <filesystem>

namespace remora::cli {

absl::Status run_node(const std::filesystem::path& config_path);
absl::Status run_placement(const std::filesystem::path& config_path);

}  // namespace remora::cli
