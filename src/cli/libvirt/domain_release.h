// The hook's `release` operation. libvirt ignores its failure, and never repeats it.
#pragma once

#include "cli/libvirt/guest_exit.h"
#include "cli/libvirt/libvirt_links.h"

namespace remora::cli {

// Releases the domain's claimed volumes, and removes the claims. After an error, a background
// process repeats the release of each volume until it succeeds, or a domain claims that volume.
absl::Status release_claimed_volumes(GuestExit guest_exit, const LibvirtLinks& links);

}  // namespace remora::cli
