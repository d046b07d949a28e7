#pragma once

#include <absl/status/statusor.h>

#include <string>

#include "os/file_descriptor.h"

namespace remora::images {

// A regular file or block device that is open for reading. Blocks.
struct ImageFile {
  std::string path;
  FileDescriptor descriptor;
  uint64_t size_bytes;

  // The part beyond the end of the file reads as zeros.
  absl::StatusOr<std::string> read_range(uint64_t offset_bytes, uint64_t length_bytes) const;
  // These two fail with kInvalidArgument if the file ends before `part` does.
  absl::Status check_end(const char* part, uint64_t end_bytes) const;
  absl::StatusOr<std::string> read_part(const char* part, uint64_t offset_bytes,
                                        uint64_t length_bytes) const;
};

absl::StatusOr<ImageFile> open_image(const std::string& path);

}  // namespace remora::images
