#pragma once

#include <absl/status/status.h>

#include <filesystem>

namespace remora::libvirt {

// libvirt runs hooks as root, who can read the keys of etcd and the placement service. This gives
// `link_directory` to the owner of the host's key, and continues as that user, with CAP_KILL for
// the start watcher. Without that key, it continues as the owner of `link_directory`, or as
// `nobody`. Does nothing for another user than root.
absl::Status change_to_daemon_user(const std::filesystem::path& cluster_directory,
                                   const std::filesystem::path& link_directory);

}  // namespace remora::libvirt
