// The image of a memory snapshot has the same XML as that of a save, but its instance continues to
// write, and libvirt runs no hook for either. So each instance has a random `memory_snapshot_id` in
// its metadata, which a background process, the watcher, replaces after each snapshot. It reads
// the StatusHistory, so a delay hides no snapshot.
//
// An image is restored over its instance's writes only with proof that it is the final one: that
// process has seen the instance end in a save with the image's id. The release records the proof.
// Any event that is missed or lost leaves no proof, so the restore is refused.
#pragma once

#include "libvirt/domain_follower.h"

namespace remora::libvirt {

// Unless the domain has a watcher, or libvirt has no status file, opens the status history of
// `started.virsh` and gives the domain a new id. Returns whether the caller must start a watcher.
// Call it before write_metadata().
absl::StatusOr<bool> assign_memory_snapshot_id(const StartedDomain& started,
                                               const std::filesystem::path& status_path);
// Starts that process, unless a concurrent call has. `started.virsh` must be the same proxy.
absl::Status start_snapshot_watcher(const StartedDomain& started);

}  // namespace remora::libvirt
