#include "daemon/watermark_file.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "base/status_macros.h"
#include "daemon/process_lock.h"
#include "os/files.h"

namespace remora {

template <class Element>
absl::StatusOr<std::span<Element>> map_watermark_file(const std::filesystem::path& path,
                                                      size_t store_count) {
  constexpr size_t kHeaderBytes = 64;  // Starts with the kernel's boot id.
  REMORA_ASSIGN_OR_RETURN(const FileDescriptor file,
                          open_file(path, O_RDWR | O_CREAT | O_NOFOLLOW));
  REMORA_ASSIGN_OR_RETURN(const std::string boot_id, read_kernel_boot_id());
  REMORA_ASSIGN_OR_RETURN(const std::string content, read_content(file, path));
  if (!content.starts_with(boot_id)) {
    if (ftruncate(file.get(), 0) != 0)
      return absl::ErrnoToStatus(errno, "cannot truncate " + path.string());
    REMORA_RETURN_IF_ERROR(write_content(file, path, boot_id));
  }
  const size_t size_bytes = kHeaderBytes + store_count * sizeof(Element);
  // A write to an unallocated page of a full file system would raise SIGBUS.
  if (const int error = posix_fallocate(file.get(), 0, static_cast<off_t>(size_bytes)))
    return absl::ErrnoToStatus(error, "cannot allocate " + path.string());
  void* address = mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) return absl::ErrnoToStatus(errno, "cannot map " + path.string());
  return std::span(reinterpret_cast<Element*>(static_cast<std::byte*>(address) + kHeaderBytes),
                   store_count);
}

template absl::StatusOr<std::span<StoreWatermark>> map_watermark_file(const std::filesystem::path&,
                                                                      size_t);
template absl::StatusOr<std::span<RestartProof>> map_watermark_file(const std::filesystem::path&,
                                                                    size_t);

}  // namespace remora
