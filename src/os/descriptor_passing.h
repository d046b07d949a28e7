// Transfer of file descriptors over a Unix socket. No function blocks.
#pragma once

#include <absl/status/statusor.h>
#include <sys/socket.h>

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

absl::StatusOr<FileDescriptor> duplicate_descriptor(const FileDescriptor& descriptor);

// Fails unless the socket accepts all of `bytes`, which is not empty.
absl::Status send_with_descriptors(int socket, Bytes bytes,
                                   std::span<const SharedDescriptor> descriptors);
// The kernel also stores the count of bytes sent in `call.msg_len`, within the system call.
absl::Status send_with_descriptors(int socket, Bytes bytes,
                                   std::span<const SharedDescriptor> descriptors, mmsghdr& call);

// Appends to `descriptors`, and returns the count of bytes received: 0 if none has arrived.
// Fails with kUnavailable at the end of the stream. `closer` is for an untrusted peer, and closes
// each descriptor other than an eventfd.
absl::StatusOr<size_t> receive_with_descriptors(
    int socket, MutableBytes bytes, std::vector<SharedDescriptor>& descriptors,
    const std::shared_ptr<DescriptorCloser>& closer = nullptr);
// The same, but leaves the bytes and the descriptors in the socket.
absl::StatusOr<size_t> peek_with_descriptors(
    int socket, MutableBytes bytes, std::vector<SharedDescriptor>& descriptors,
    const std::shared_ptr<DescriptorCloser>& closer = nullptr);

}  // namespace remora
