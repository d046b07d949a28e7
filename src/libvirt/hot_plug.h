// `remora domain add-volume` and `remove-volume`. libvirt runs no hook when a running domain gains
// or loses a disk, so these do for one volume what `prepare`, `started` and `release` do for all.
// Both need root, change to the user of the host's daemon, and may be repeated.
#pragma once

#include <filesystem>
#include <string>

#include "libvirt/libvirt_hook.h"

namespace remora::libvirt {

struct HotPlugArguments : LibvirtDirectories {
  std::string domain_name;
  std::string volume;
};

// The links that the domain's disk can name.
struct VolumeSockets {
  std::string nbd_socket;
  std::string vhost_user_socket;
};

// Fails if the domain is stopped, migrating or fenced, or another domain or host has the volume.
absl::StatusOr<VolumeSockets> add_domain_volume(const std::filesystem::path& cluster_directory,
                                                const HotPlugArguments& arguments);
// Fails while the domain has the volume's disk. Does nothing if it has not claimed the volume.
// After a failure, the domain keeps its claim.
absl::Status remove_domain_volume(const std::filesystem::path& cluster_directory,
                                  const HotPlugArguments& arguments);

}  // namespace remora::libvirt
