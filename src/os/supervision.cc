#include "os/supervision.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <cstddef>
#include <cstdlib>

#include "base/status_macros.h"
#include "os/files.h"
#include "os/subprocess.h"
#include "os/system_error.h"

namespace remora {
namespace {

constexpr int kNotificationTimeoutMs = 5000;
constexpr std::string_view kReadyMessage = "READY=1";

// `operation` is bind or connect. A leading "@" selects the abstract namespace.
absl::StatusOr<FileDescriptor> open_socket(std::string_view path, decltype(connect) operation) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t path_bytes = path.copy(address.sun_path, sizeof address.sun_path);
  if (path.starts_with('@')) address.sun_path[0] = '\0';
  FileDescriptor descriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (operation(descriptor.get(), reinterpret_cast<sockaddr*>(&address),
                offsetof(sockaddr_un, sun_path) + path_bytes) != 0) {
    return make_errno_status("cannot open notification socket {}", path);
  }
  return descriptor;
}

absl::Status send_notification(std::string_view message,
                               std::span<const SharedDescriptor> descriptors = {}) {
  const char* path = std::getenv(kNotificationVariable);
  if (path == nullptr) return absl::OkStatus();
  REMORA_ASSIGN_OR_RETURN(const FileDescriptor socket, open_socket(path, connect));
  pollfd writability{.fd = socket.get(), .events = POLLOUT};
  poll(&writability, 1, kNotificationTimeoutMs);
  return send_with_descriptors(socket.get(), std::as_bytes(std::span(message)), descriptors);
}

}  // namespace

absl::StatusOr<std::unique_ptr<NotificationSocket>> NotificationSocket::create(
    const std::filesystem::path& path) {
  REMORA_ASSIGN_OR_RETURN(const FileDescriptor directory, open_file(path.parent_path(), O_PATH));
  unlink(path.c_str());
  REMORA_ASSIGN_OR_RETURN(
      FileDescriptor socket,
      open_socket(fmt::format("/proc/self/fd/{}/{}", directory.get(), path.filename().string()),
                  bind));
  return std::make_unique<NotificationSocket>(std::move(socket), path);
}

SharedDescriptor NotificationSocket::receive_stored_descriptor() const {
  std::vector<SharedDescriptor> descriptors;
  std::byte unused{};
  while (receive_with_descriptors(socket_.get(), view_mutable_struct(unused), descriptors)
             .value_or(0) > 0) {
  }
  return descriptors.empty() ? nullptr : descriptors.back();
}

bool NotificationSocket::receive_readiness() const {
  std::string message(kReadyMessage.size(), '\0');
  recv(socket_.get(), message.data(), message.size(), MSG_DONTWAIT | MSG_PEEK);
  if (message == kReadyMessage) return true;
  recv(socket_.get(), message.data(), message.size(), MSG_DONTWAIT);
  return false;
}

absl::Status notify_readiness() { return send_notification(kReadyMessage); }

absl::Status extend_supervisor_timeout(std::chrono::nanoseconds timeout) {
  return send_notification(
      fmt::format("EXTEND_TIMEOUT_USEC={}", timeout / std::chrono::microseconds(1)));
}

absl::Status store_descriptor(const SharedDescriptor& descriptor) {
  REMORA_RETURN_IF_ERROR(send_notification("FDSTOREREMOVE=1\nFDNAME=guests"));
  // Without FDPOLL=0, systemd would drop a socket whose peer is closed.
  return send_notification("FDSTORE=1\nFDNAME=guests\nFDPOLL=0", {&descriptor, 1});
}

FileDescriptor take_inherited_descriptor() {
  const char* inheritor = std::getenv(kInheritorVariable);
  const bool is_inherited = inheritor != nullptr && inheritor == std::to_string(getpid()) &&
                            std::getenv(kInheritedCountVariable) != nullptr;
  for (const char* name : {kInheritorVariable, kInheritedCountVariable}) unsetenv(name);
  return FileDescriptor(is_inherited ? kInheritedDescriptor : -1);
}

std::vector<std::string> make_daemon_arguments(const std::string& name,
                                               const std::filesystem::path& config_path) {
  return {get_sibling_program("remorad"), name, "--config", config_path};
}

absl::Status execute_program(const std::vector<std::string>& arguments,
                             const SharedDescriptor& descriptor) {
  std::vector<std::string> environment;
  for (char** entry = environ; *entry != nullptr; ++entry) environment.emplace_back(*entry);
  if (descriptor) {
    if (dup2(descriptor->get(), kInheritedDescriptor) < 0 ||
        fcntl(kInheritedDescriptor, F_SETFD, 0) != 0) {
      return make_errno_status("cannot pass a descriptor to {}", arguments.front());
    }
    environment.push_back(fmt::format("{}=1", kInheritedCountVariable));
    environment.push_back(fmt::format("{}={}", kInheritorVariable, getpid()));
  }
  execve(arguments.front().c_str(), make_pointer_array(arguments).data(),
         make_pointer_array(environment).data());
  return make_errno_status("cannot run {}", arguments.front());
}

}  // namespace remora
