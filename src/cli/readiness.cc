#include "cli/readiness.h"

#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <cstddef>
#include <cstdlib>

#include "reactor/system_error.h"

namespace remora::cli {
namespace {

constexpr size_t kPathOffset = offsetof(sockaddr_un, sun_path);
// Stands for the NUL byte that begins an abstract address.
constexpr char kAbstractPrefix = '@';

FileDescriptor create_socket() {
  return FileDescriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
}

}  // namespace

absl::StatusOr<NotificationSocket> create_notification_socket() {
  FileDescriptor descriptor = create_socket();
  sockaddr_un address{.sun_family = AF_UNIX};
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t size_bytes = sizeof(address);
  // Binding to an empty path selects an unused abstract address.
  if (bind(descriptor.get(), generic_address, kPathOffset) != 0 ||
      getsockname(descriptor.get(), generic_address, &size_bytes) != 0) {
    return make_errno_status("cannot create a notification socket");
  }
  address.sun_path[0] = kAbstractPrefix;
  return NotificationSocket{std::move(descriptor), {address.sun_path, size_bytes - kPathOffset}};
}

absl::Status notify_readiness() {
  const char* path = std::getenv(kNotificationVariable);
  if (path == nullptr) return absl::OkStatus();
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t path_bytes = std::string_view(path).copy(address.sun_path, sizeof(address.sun_path));
  if (address.sun_path[0] == kAbstractPrefix) address.sun_path[0] = '\0';
  constexpr std::string_view kMessage = "READY=1";
  if (sendto(create_socket().get(), kMessage.data(), kMessage.size(), 0,
             reinterpret_cast<sockaddr*>(&address), kPathOffset + path_bytes) < 0) {
    return make_errno_status("cannot notify {}={}", kNotificationVariable, path);
  }
  return absl::OkStatus();
}

}  // namespace remora::cli
