#pragma once

#include <absl/status/status.h>

#include <string>

#include "reactor/file_descriptor.h"

namespace remora {

// Makes `file` durable, together with its directory entry `path`. Blocks.
absl::Status sync_file_and_directory(const FileDescriptor& file, const std::string& path);

}  // namespace remora
