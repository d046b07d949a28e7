#include "cli/libvirt/virsh_proxy.h"

#include <sys/socket.h>

#include <array>

#include "base/status_macros.h"
#include "cli/libvirt/background_process.h"
#include "cli/libvirt/libvirt_xml.h"
#include "os/subprocess.h"
#include "os/system_error.h"

namespace remora::cli {
namespace {

constexpr Duration kVirshTimeout = 60s;
constexpr size_t kMaxMessageBytes = 65536;

// Returns an empty message once the peer has closed the socket.
std::string receive_message(const FileDescriptor& socket) {
  std::string message(kMaxMessageBytes, '\0');
  message.resize(std::max<ssize_t>(recv(socket.get(), message.data(), message.size(), 0), 0));
  return message;
}

void send_message(const FileDescriptor& socket, const std::string& message) {
  send(socket.get(), message.data(), message.size(), MSG_NOSIGNAL);
}

// A request is a UUID, and any metadata element. A reply is "-", or "+" and virsh's output.
void serve_requests(const FileDescriptor& socket) {
  while (true) {
    const std::string request = receive_message(socket);
    const std::string uuid = request.substr(0, request.find('<'));
    if (!is_uuid(uuid)) return;
    std::vector<std::string> arguments{"env", "LC_ALL=C", "virsh", "--connect=qemu:///system"};
    if (request == uuid) {
      arguments.insert(arguments.end(), {"domstate", "--reason", "--domain=" + uuid});
    } else {
      arguments.insert(arguments.end(),
                       {"metadata", "--domain=" + uuid, "--uri", kMetadataNamespace, "--live",
                        "--key=remora", "--set", request.substr(uuid.size())});
    }
    const absl::StatusOr<std::string> output = run_subprocess(arguments, kVirshTimeout);
    send_message(socket, output.ok() ? "+" + *output : "-");
  }
}

}  // namespace

absl::StatusOr<VirshProxy> VirshProxy::start() {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return make_errno_status("socketpair");
  }
  FileDescriptor client_socket(sockets[0]);
  const FileDescriptor server_socket(sockets[1]);
  REMORA_RETURN_IF_ERROR(start_background_process([&] {
    client_socket = {};
    serve_requests(server_socket);
  }));
  return VirshProxy(std::move(client_socket));
}

absl::StatusOr<std::string> VirshProxy::get_domain_state(const std::string& uuid) const {
  return send_request(uuid);
}

absl::Status VirshProxy::set_metadata(const std::string& uuid, const std::string& element) const {
  return send_request(uuid + element).status();
}

absl::StatusOr<std::string> VirshProxy::send_request(const std::string& request) const {
  send_message(socket_, request);
  const std::string reply = receive_message(socket_);
  if (!reply.starts_with('+')) return absl::UnavailableError("virsh failed");
  return reply.substr(1);
}

}  // namespace remora::cli
