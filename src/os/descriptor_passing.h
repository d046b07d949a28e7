// Transfer of file descriptors over a Unix socket. Neither function blocks.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "os/file_descriptor.h"

namespace remora {

using SharedDescriptor = std::shared_ptr<const FileDescriptor>;

// The kernel's SCM_MAX_FD.
inline constexpr size_t kMaxDescriptorsPerMessage = 253;

inline SharedDescriptor share_descriptor(FileDescriptor descriptor) {
  return std::make_shared<FileDescriptor>(std::move(descriptor));
}

// Fails unless the socket accepts all of `bytes`, which is not empty.
absl::Status send_with_descriptors(int socket, Bytes bytes,
                                   std::span<const SharedDescriptor> descriptors);

// Appends to `descriptors`, and returns the count of bytes received: 0 if none has arrived.
// Fails with kUnavailable at the end of the stream.
absl::StatusOr<size_t> receive_with_descriptors(int socket, MutableBytes bytes,
                                                std::vector<SharedDescriptor>& descriptors);

}  // namespace remora
