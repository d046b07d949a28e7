// libvirt runs no hook on the source of a migration, and only root can read its status file. So a
// background process, the domain's monitor, tells the daemon that file's OutgoingStatus on request.
#pragma once

#include "libvirt/libvirt_links.h"
#include "libvirt/libvirt_xml.h"
#include "libvirt/virsh_proxy.h"
#include "os/process.h"

namespace remora::libvirt {

// The monitor serves the volumes that have none, and exits with `qemu` or once all are unplugged.
// Does nothing if there is no such volume, or the domain has no status file.
// The caller must have only one thread, and no other VirshProxy, which the monitor would inherit.
absl::Status start_domain_monitor(const LibvirtDomain& domain, const LibvirtLinks& links,
                                  const std::filesystem::path& status_path, const Process& qemu,
                                  const VirshProxy& virsh);

}  // namespace remora::libvirt
