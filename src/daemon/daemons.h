// The long-running commands. Each logs to stderr, reports readiness as os/supervision.h
// describes, and returns OK after SIGTERM or SIGINT.
#pragma once

#include <absl/status/status.h>

#include <filesystem>

namespace remora {

absl::Status run_node(const std::filesystem::path& config_path);
absl::Status run_placement(const std::filesystem::path& config_path);

}  // namespace remora
