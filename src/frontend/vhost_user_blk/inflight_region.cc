#include "frontend/vhost_user_blk/inflight_region.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "base/status_macros.h"
#include "os/system_error.h"

namespace remora::vhost {

absl::StatusOr<SharedDescriptor> InflightRegion::create_file() {
  FileDescriptor file(memfd_create("remora-inflight", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file.is_open() || ftruncate(file.get(), kRange.size_bytes) != 0 ||
      fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0) {
    return make_errno_status("cannot create an in-flight region");
  }
  return share_descriptor(std::move(file));
}

absl::StatusOr<InflightRegion> InflightRegion::map_file(SharedDescriptor file, FileRange range) {
  if (range != kRange) {
    return absl::InvalidArgumentError(
        fmt::format("in-flight region has offset_bytes={} size_bytes={}, expected 0 and {}",
                    range.offset_bytes, range.size_bytes, kRange.size_bytes));
  }
  REMORA_ASSIGN_OR_RETURN(auto memory, SharedMemory::map_file(std::move(file), range));
  InflightRegion region(std::move(memory));
  if (const uint16_t version = region.get_record(0).format_version; version != 0) {
    return absl::InvalidArgumentError(
        fmt::format("in-flight region has format_version={}, expected 0", version));
  }
  return region;
}

}  // namespace remora::vhost
