#pragma once

#include <filesystem>

#include "os/file_descriptor.h"
#include "replication/protocol/host_context.h"

namespace remora {

// A daemon holds a lock on a file with its id until it exits. The next one that gets the lock under
// the same kernel therefore knows that the daemon with that id serves no more reads.
struct ProcessLock {
  FileDescriptor file;
  ProcessIds ids;
};

absl::StatusOr<std::string> read_kernel_boot_id();

// Both ids of the result are zero if another process holds the lock.
absl::StatusOr<ProcessLock> acquire_process_lock(const std::filesystem::path& path,
                                                 uint64_t process_id);

}  // namespace remora
