// Finds the images that qemu-img would convert to wrong content without an error: it takes any
// unknown file for raw, and reads zeros beyond the end of a truncated one. Blocks.
#pragma once

#include <absl/status/status.h>

#include <string>

namespace remora::images {

// Fails with kInvalidArgument for a compressed file, an archive, a document, or a disk whose
// partitions exceed the file. The content of a valid raw image can resemble each of them.
absl::Status check_raw_image(const std::string& path);

// Fails with kInvalidArgument unless the file contains all tables and data of the active layer.
// qemu-img must have accepted the header, which bounds the sizes of clusters and tables.
absl::Status check_qcow2_image(const std::string& path);

}  // namespace remora::images
