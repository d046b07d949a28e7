// The hook's `release` operation. libvirt ignores its failure, and never repeats it.
#pragma once

#include "libvirt/guest_exit.h"
#include "libvirt/libvirt_links.h"

namespace remora::libvirt {

// Releases volumes that the domain has claimed, and removes the claims. After an error, a
// background process repeats the release of each volume until it succeeds, or a domain claims that
// volume.
absl::Status release_claimed_volumes(GuestExit guest_exit, const LibvirtLinks& links,
                                     const std::set<std::string>& volumes);
// Repeats the pending releases of `volumes` in background processes, beside those that began them.
// Only for releases of version 0.4.1: a later one's process may have the proof of a save.
absl::Status resume_pending_releases(const std::filesystem::path& cluster_directory,
                                     const std::filesystem::path& link_directory,
                                     const std::set<std::string>& volumes);
// For a running domain. After an error the claim stays, so that a repetition or the domain's
// release continues.
absl::Status release_unplugged_volume(GuestExit guest_exit, const LibvirtLinks& links,
                                      const std::string& volume);

}  // namespace remora::libvirt
