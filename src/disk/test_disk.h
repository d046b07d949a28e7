#pragma once

#include "base/status_macros.h"
#include "disk/file_disk.h"
#include "disk/ring_disk.h"

namespace remora {

// Opens a sparse file as a disk, for tests.
inline absl::StatusOr<std::unique_ptr<Disk>> open_disk(Reactor& reactor, const std::string& path,
                                                       uint64_t size_bytes) {
  REMORA_ASSIGN_OR_RETURN(auto file, open_disk_file(path, size_bytes, Allocation::kSparse, {}));
  return RingDisk::create(reactor, std::move(file), path, size_bytes);
}

}  // namespace remora
