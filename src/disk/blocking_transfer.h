#pragma once

#include <cerrno>
#include <span>

#include "io/disk.h"

namespace remora {

// Linux 6.1 passes these on when it cannot repeat the request itself, as in an interrupt handler.
// At the task limit, it cancels a request for which it cannot create a worker thread.
constexpr bool is_transient_ring_error(int error_number) {
  return error_number == EAGAIN || error_number == EINTR || error_number == ECANCELED;
}

// These block until every extent is transferred or one has failed, and return zero or its errno.
// Any thread may call them. A guest's request waits for at most about kMaxTransferBlocks of them.
int write_extents(int descriptor, std::span<const Disk::Extent> extents);
int read_extents_serially(int descriptor, std::span<const Disk::Extent> extents);
// Uses an io_uring of the calling thread, which wakes once for up to kMaxTransferBlocks reads.
int read_extents_concurrently(int descriptor, std::span<const Disk::Extent> extents);

}  // namespace remora
