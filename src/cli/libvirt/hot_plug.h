// `remora domain add-volume` and `remove-volume`. libvirt runs no hook when a running domain gains
// or loses a disk, so these do for one volume what `prepare`, `started` and `release` do for all.
// Both need root, change to the user of the host's daemon, and may be repeated.
#pragma once

#include <filesystem>
#include <string>

#include "cli/libvirt/libvirt_hook.h"

namespace remora::cli {

struct HotPlugArguments : LibvirtDirectories {
  std::string domain_name;
  std::string volume;
};

// Fails if the domain is stopped, migrating or fenced, or another domain or host has the volume.
CommandResult add_domain_volume(const std::filesystem::path& cluster_directory,
                                const HotPlugArguments& arguments);
// Fails while the domain has the volume's disk. Does nothing if it has not claimed the volume.
CommandResult remove_domain_volume(const std::filesystem::path& cluster_directory,
                                   const HotPlugArguments& arguments);

}  // namespace remora::cli
