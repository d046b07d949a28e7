#include "os/descriptor_passing.h"

#include <fcntl.h>

#include <array>

#include "base/check.h"
#include "os/shared_eventfd.h"
#include "os/system_error.h"

namespace remora {
namespace {

struct ControlBuffer {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(kMaxDescriptorsPerMessage * sizeof(int))> bytes{};

  cmsghdr* get_header() { return reinterpret_cast<cmsghdr*>(bytes.data()); }
  int* get_descriptors() { return reinterpret_cast<int*>(CMSG_DATA(get_header())); }
};

absl::StatusOr<size_t> receive_with_flags(int socket, MutableBytes bytes,
                                          std::vector<SharedDescriptor>& descriptors,
                                          const std::shared_ptr<DescriptorCloser>& closer,
                                          int flags) {
  ControlBuffer control;
  iovec vector{bytes.data(), bytes.size()};
  msghdr message{.msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = &control,
                 .msg_controllen = sizeof control};
  const ssize_t size_bytes = recvmsg(socket, &message, flags | MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (size_bytes < 0) {
    if (errno == EAGAIN) return 0;
    return make_errno_status("recvmsg");
  }
  if (message.msg_controllen > 0 && control.get_header()->cmsg_type == SCM_RIGHTS) {
    const size_t count = (control.get_header()->cmsg_len - CMSG_LEN(0)) / sizeof(int);
    for (const int descriptor : std::span(control.get_descriptors(), count)) {
      FileDescriptor received(descriptor);
      if (closer && !is_eventfd(descriptor)) received.set_closer(closer);
      descriptors.push_back(share_descriptor(std::move(received)));
    }
  }
  if ((message.msg_flags & MSG_CTRUNC) != 0) {
    return absl::ResourceExhaustedError("cannot receive a descriptor: RLIMIT_NOFILE is reached");
  }
  if (size_bytes == 0) return absl::UnavailableError("connection closed by the peer");
  return size_bytes;
}

}  // namespace

absl::StatusOr<FileDescriptor> duplicate_descriptor(const FileDescriptor& descriptor) {
  FileDescriptor duplicate(fcntl(descriptor.get(), F_DUPFD_CLOEXEC, 0));
  if (!duplicate.is_open()) return make_errno_status("cannot duplicate a descriptor");
  return duplicate;
}

absl::Status send_with_descriptors(int socket, Bytes bytes,
                                   std::span<const SharedDescriptor> descriptors) {
  mmsghdr call{};
  return send_with_descriptors(socket, bytes, descriptors, call);
}

absl::Status send_with_descriptors(int socket, Bytes bytes,
                                   std::span<const SharedDescriptor> descriptors, mmsghdr& call) {
  REMORA_CHECK_LE(descriptors.size(), kMaxDescriptorsPerMessage);
  ControlBuffer control;
  cmsghdr& header = *control.get_header();
  header.cmsg_len = CMSG_LEN(descriptors.size() * sizeof(int));
  header.cmsg_level = SOL_SOCKET;
  header.cmsg_type = SCM_RIGHTS;
  std::ranges::transform(descriptors, control.get_descriptors(), &FileDescriptor::get);
  iovec vector{const_cast<std::byte*>(bytes.data()), bytes.size()};
  call.msg_hdr = {.msg_iov = &vector,
                  .msg_iovlen = 1,
                  .msg_control = &control,
                  .msg_controllen = descriptors.empty() ? 0 : header.cmsg_len};
  if (sendmmsg(socket, &call, 1, MSG_DONTWAIT | MSG_NOSIGNAL) < 0)
    return make_errno_status("sendmmsg");
  if (call.msg_len == bytes.size()) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      fmt::format("the socket accepted {} of {} bytes", call.msg_len, bytes.size()));
}

absl::StatusOr<size_t> receive_with_descriptors(int socket, MutableBytes bytes,
                                                std::vector<SharedDescriptor>& descriptors,
                                                const std::shared_ptr<DescriptorCloser>& closer) {
  return receive_with_flags(socket, bytes, descriptors, closer, /*flags=*/0);
}

absl::StatusOr<size_t> peek_with_descriptors(int socket, MutableBytes bytes,
                                             std::vector<SharedDescriptor>& descriptors,
                                             const std::shared_ptr<DescriptorCloser>& closer) {
  return receive_with_flags(socket, bytes, descriptors, closer, MSG_PEEK);
}

}  // namespace remora
