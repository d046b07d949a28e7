// The image of a memory snapshot has the same XML as that of a save, but its instance continues to
// write, and libvirt runs no hook for either. So each instance has a random `memory_snapshot_id` in
// its metadata, which a background process replaces after each possible snapshot.
//
// An image is restored over its instance's writes only with proof that it is the final one: that
// process has seen the instance end in a save with the image's id. The release records the proof.
// Any event that is missed or lost leaves no proof, so the restore is refused.
#pragma once

#include "libvirt/domain_follower.h"

namespace remora::libvirt {

// Gives the domain an id unless it has one, or libvirt has no status file. Returns whether it
// did. Call it before write_metadata().
absl::StatusOr<bool> assign_memory_snapshot_id(const LibvirtLinks& links,
                                               const std::filesystem::path& status_path);
// Starts that process if the domain has an id and no such process.
absl::Status start_snapshot_watcher(const StartedDomain& started,
                                    const std::filesystem::path& status_path, bool has_new_id);

}  // namespace remora::libvirt
