// The steps of `remora cluster rotate-authority`. Every machine installs its credentials after
// each, and machines that are one step apart work together. See docs/security.md.
#pragma once

#include <filesystem>

#include "setup/cluster_commands.h"

namespace remora::setup {

// Creates the next authority, and trusts both.
CommandResult prepare_rotation(const std::filesystem::path& path,
                               const ClusterArguments& arguments);
// Deletes the previous authority's key, and renews every certificate under the next one.
CommandResult switch_authority(const std::filesystem::path& path,
                               const ClusterArguments& arguments);
// Ends the trust in the previous authority.
CommandResult finish_rotation(const std::filesystem::path& path, const ClusterArguments& arguments);

}  // namespace remora::setup
