#pragma once

#include <absl/status/status.h>

#include <string>

#include "os/file_descriptor.h"

namespace remora {

// Makes `file` durable, together with its directory entry `path`. Blocks.
absl::Status sync_file_and_directory(const FileDescriptor& file, const std::string& path);
// Atomically replaces `path` by the file at `source_path`, in the same directory. Blocks.
absl::Status rename_durably(const std::string& source_path, const std::string& path);
// Whether `file` is a regular file of a tmpfs, which is never durable and has no device to wait
// for.
bool is_tmpfs_file(const FileDescriptor& file);

}  // namespace remora
