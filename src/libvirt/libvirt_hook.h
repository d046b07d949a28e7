// `remora libvirt-hook`, which libvirt runs through integrations/libvirt/remora. See docs/qemu.md.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <string>

#include "io/event_loop.h"

namespace remora::libvirt {

struct LibvirtDirectories {
  std::string link_directory = "/run/remora-libvirt";
  std::string pid_directory = "/run/libvirt/qemu";
};

struct LibvirtHookArguments : LibvirtDirectories {
  // libvirt's migrate, restore, prepare, started or release; remora-activate's record.
  std::string operation;
  Duration start_timeout = 90s;
};

// Reads the domain's XML from stdin. Returns the XML that libvirt must use instead, or "".
// As root, it first changes to the user of the host's daemon. For a domain without remora disks, it
// neither needs `cluster_directory` nor contacts the cluster.
absl::StatusOr<std::string> run_libvirt_hook(const std::filesystem::path& cluster_directory,
                                             const LibvirtHookArguments& arguments);

}  // namespace remora::libvirt
