// A storage migration mirrors each disk through the destination's QEMU. If both hosts use the same
// volume, the mirror's first write would take it from the running guest, and restore older data.
// No hook learns which disks are mirrored, but a write before the CPUs start is not the guest's.
#pragma once

#include "libvirt/libvirt_links.h"
#include "libvirt/libvirt_xml.h"
#include "libvirt/virsh_proxy.h"
#include "os/process.h"

namespace remora::libvirt {

// For a domain whose volumes are prepared for a migration to this host. If that migration copies
// storage, starts a background process for which the daemon delays each volume's first NBD write.
// That process exits once the guest runs, and kills `qemu` at an earlier write.
// The caller must have only one thread, and must not use `virsh` afterwards.
absl::Status watch_storage_migration(const LibvirtDomain& domain, const Process& qemu,
                                     const VirshProxy& virsh);
// Starts another such process if the writes are still delayed, as after the first one was killed.
absl::Status restart_storage_watcher(const LibvirtDomain& domain, const LibvirtLinks& links,
                                     const Process& qemu, const VirshProxy& virsh);

}  // namespace remora::libvirt
