// The image of a memory snapshot has the same XML as that of a save, but its instance continues to
// write, and libvirt runs no hook for either. So a background process gives the domain's
// attachments a new `memory_snapshot_id` at each snapshot, which outdates the metadata in every
// earlier image. See metadata::get_writer_id().
#pragma once

#include "libvirt/domain_follower.h"

namespace remora::libvirt {

// Starts that process for the claimed volumes that have none, unless libvirt has no status file.
absl::Status start_snapshot_watcher(const StartedDomain& started,
                                    const std::filesystem::path& status_path);

}  // namespace remora::libvirt
