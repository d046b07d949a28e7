// `remora libvirt-hook`, which libvirt runs through integrations/libvirt/remora. See docs/qemu.md.
#pragma once

#include <filesystem>
#include <string>

#include "io/event_loop.h"
#include "os/command_output.h"

namespace remora::cli {

struct LibvirtDirectories {
  std::string link_directory = "/run/remora-libvirt";
  std::string pid_directory = "/run/libvirt/qemu";
};

struct LibvirtHookArguments : LibvirtDirectories {
  // libvirt's migrate, restore, prepare, started or release; remora-activate's record.
  std::string operation;
  Duration start_timeout = 90s;
};

// Reads the domain's XML from stdin. Prints nothing, or the XML that libvirt must use instead.
// As root, it first changes to the user of the host's daemon. For a domain without remora disks, it
// neither needs `cluster_directory` nor contacts the cluster.
CommandResult run_libvirt_hook(const std::filesystem::path& cluster_directory,
                               const LibvirtHookArguments& arguments);

}  // namespace remora::cli
