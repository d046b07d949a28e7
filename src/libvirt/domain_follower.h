// libvirt has no hook at the end of a start or of an incoming migration, so a background process
// finishes them.
#pragma once

#include <functional>

#include "libvirt/libvirt_links.h"
#include "libvirt/libvirt_xml.h"
#include "libvirt/virsh_proxy.h"
#include "os/process.h"

namespace remora::libvirt {

struct StartedDomain {
  std::filesystem::path cluster_directory;
  std::string host;
  const LibvirtDomain& domain;
  const LibvirtLinks& links;
  const Process& qemu;
  const VirshProxy& virsh;
};

// Repeats `attempt` with exponential backoff. Returns its last error once `qemu` has exited.
absl::Status retry_until_exit(const Process& qemu, const std::function<absl::Status()>& attempt,
                              Duration max_delay = 10s);

// Stores the previous writer of each linked volume with its links.
absl::Status load_previous_writer_ids(const StartedDomain& started);
// Names the attachments of all linked volumes in the domain's metadata, with the stored writers.
absl::Status write_metadata(const StartedDomain& started);

// Fails with kUnavailable while the source of the domain's migration may keep or regain a volume,
// which ends when that source confirms its exit, or the domain writes. Records that in the claims.
absl::Status exclude_migration_source(const StartedDomain& started);

// Sets the domain's metadata. After a migration, it also completes the switchovers once the guest
// runs, and kills QEMU if the source has kept a volume. Returns when that is done, or QEMU exits.
absl::Status follow_domain_start(const StartedDomain& started);

}  // namespace remora::libvirt
