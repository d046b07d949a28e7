#include "images/image_file.h"

#include <fcntl.h>
#include <fmt/core.h>

#include "base/status_macros.h"
#include "os/files.h"
#include "os/system_error.h"

namespace remora::images {

absl::StatusOr<std::string> ImageFile::read_range(uint64_t offset_bytes,
                                                  uint64_t length_bytes) const {
  std::string data(length_bytes, '\0');
  for (uint64_t position = 0; position < length_bytes;) {
    const ssize_t read_bytes =
        pread(descriptor.get(), &data[position], length_bytes - position, offset_bytes + position);
    if (read_bytes < 0) return make_errno_status("cannot read {}", path);
    if (read_bytes == 0) break;
    position += read_bytes;
  }
  return data;
}

absl::Status ImageFile::check_end(const char* part, uint64_t end_bytes) const {
  if (end_bytes <= size_bytes) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("{} is truncated: it has {} bytes, but {} ends at byte {}", path, size_bytes,
                  part, end_bytes));
}

absl::StatusOr<std::string> ImageFile::read_part(const char* part, uint64_t offset_bytes,
                                                 uint64_t length_bytes) const {
  REMORA_RETURN_IF_ERROR(check_end(part, offset_bytes + length_bytes));
  return read_range(offset_bytes, length_bytes);
}

absl::StatusOr<ImageFile> open_image(const std::string& path) {
  REMORA_ASSIGN_OR_RETURN(FileDescriptor descriptor, open_file(path, O_RDONLY));
  const off_t size_bytes = lseek(descriptor.get(), 0, SEEK_END);  // Also works for a block device.
  if (size_bytes < 0) return make_errno_status("cannot get the size of {}", path);
  return ImageFile{path, std::move(descriptor), static_cast<uint64_t>(size_bytes)};
}

}  // namespace remora::images
