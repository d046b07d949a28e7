#include "libvirt/virsh_proxy.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <sys/socket.h>

#include <array>

#include "base/status_macros.h"
#include "libvirt/background_process.h"
#include "libvirt/libvirt_xml.h"
#include "os/files.h"
#include "os/subprocess.h"
#include "os/system_error.h"

namespace remora::libvirt {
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

void send_reply(const FileDescriptor& socket, const absl::StatusOr<std::string>& output) {
  send_message(socket, output.ok() ? "+" + *output : "-");
}

// `request` is DOMAIN_NAME for its DomainStatus, or DOMAIN_NAME/VOLUME/KILL_REASON for the log.
absl::StatusOr<std::string> serve_file_request(const std::string& request,
                                               const std::string& pid_directory) {
  if (request.find('\0') != request.npos) return absl::InvalidArgumentError("request has a NUL");
  const std::vector<std::string> names = absl::StrSplit(request, '/');
  if (names.size() == 3 && names[2].size() == 1) {
    REMORA_RETURN_IF_ERROR(
        log_kill_reason(names[0], names[1], static_cast<KillReason>(names[2][0])));
    return "";
  }
  REMORA_ASSIGN_OR_RETURN(const std::string status_xml,
                          read_file(get_status_path(pid_directory, names[0])));
  REMORA_ASSIGN_OR_RETURN(const DomainStatus status, parse_domain_status(status_xml));
  return std::string(reinterpret_cast<const char*>(&status), sizeof status);
}

// `request` is UUID/EXPECTED_PID. Returns is_incoming as one digit, followed by the pid.
absl::StatusOr<std::string> serve_process_request(const std::string& request) {
  const std::pair<std::string, std::string> fields = absl::StrSplit(request, '/');
  pid_t expected_pid = 0;
  if (!is_uuid(fields.first) || !absl::SimpleAtoi(fields.second, &expected_pid))
    return absl::InvalidArgumentError("request is not UUID/EXPECTED_PID");
  REMORA_ASSIGN_OR_RETURN(const auto command_line,
                          read_qemu_command_line(fields.first, expected_pid));
  return fmt::format("{:d}{}", command_line.is_incoming, command_line.pid);
}

// `request` is DOMAIN_NAME/QEMU_PID to open `history`, or empty for its next version, if any.
absl::StatusOr<std::string> serve_history_request(const std::string& request,
                                                  const std::string& pid_directory,
                                                  const FileDescriptor& socket,
                                                  std::optional<StatusHistory>& history) {
  if (request.empty() && history) {
    REMORA_ASSIGN_OR_RETURN(const auto version, history->read_version(socket.get()));
    return version ? std::string(reinterpret_cast<const char*>(&*version), sizeof *version) : "";
  }
  const std::pair<std::string, std::string> fields = absl::StrSplit(request, '/');
  pid_t qemu_pid = 0;
  if (!absl::SimpleAtoi(fields.second, &qemu_pid))
    return absl::InvalidArgumentError("request is not DOMAIN_NAME/QEMU_PID");
  REMORA_ASSIGN_OR_RETURN(
      history, StatusHistory::open(get_status_path(pid_directory, fields.first), qemu_pid));
  return "";
}

// A request is a UUID and any metadata element, "/" and a request for a file, "?" and one for a
// process, or "!" and one for the status history. A reply is "-", or "+" and the output.
void serve_requests(const FileDescriptor& socket, const std::string& pid_directory) {
  std::optional<StatusHistory> history;
  while (true) {
    const std::string request = receive_message(socket);
    if (request.starts_with('/')) {
      send_reply(socket, serve_file_request(request.substr(1), pid_directory));
      continue;
    }
    if (request.starts_with('?')) {
      send_reply(socket, serve_process_request(request.substr(1)));
      continue;
    }
    if (request.starts_with('!')) {
      send_reply(socket, serve_history_request(request.substr(1), pid_directory, socket, history));
      continue;
    }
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
    send_reply(socket, run_subprocess(arguments, kVirshTimeout));
  }
}

}  // namespace

absl::StatusOr<VirshProxy> VirshProxy::start(const std::string& pid_directory) {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return make_errno_status("socketpair");
  }
  FileDescriptor client_socket(sockets[0]);
  const FileDescriptor server_socket(sockets[1]);
  REMORA_RETURN_IF_ERROR(start_background_process([&] {
    client_socket = {};
    serve_requests(server_socket, pid_directory);
  }));
  return VirshProxy(std::move(client_socket));
}

absl::StatusOr<std::string> VirshProxy::get_domain_state(const std::string& uuid) const {
  return send_request(uuid);
}

absl::Status VirshProxy::set_metadata(const std::string& uuid, const std::string& element) const {
  return send_request(uuid + element).status();
}

absl::StatusOr<DomainStatus> VirshProxy::get_domain_status(const std::string& domain_name) const {
  const auto reply = send_request("/" + domain_name);
  if (!reply.ok())
    return absl::UnavailableError("cannot read libvirt's status file of domain " + domain_name);
  DomainStatus status{};
  reply->copy(reinterpret_cast<char*>(&status), sizeof status);
  return status;
}

absl::Status VirshProxy::open_status_history(const std::string& domain_name, pid_t qemu_pid) const {
  if (send_request(fmt::format("!{}/{}", domain_name, qemu_pid)).ok()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("cannot watch libvirt's status file of domain {}: fanotify requires "
                  "CAP_SYS_ADMIN, and one of fs.fanotify.max_user_groups for each domain",
                  domain_name));
}

absl::StatusOr<std::optional<StatusVersion>> VirshProxy::read_status_version() const {
  REMORA_ASSIGN_OR_RETURN(const std::string reply, send_request("!"));
  if (reply.empty()) return std::nullopt;
  StatusVersion version;
  reply.copy(reinterpret_cast<char*>(&version), sizeof version);
  return version;
}

absl::Status VirshProxy::log_kill_reason(const std::string& domain_name, const std::string& volume,
                                         KillReason reason) const {
  return send_request(fmt::format("/{}/{}/{}", domain_name, volume, static_cast<char>(reason)))
      .status();
}

absl::StatusOr<QemuCommandLine> VirshProxy::read_qemu_command_line(const std::string& uuid,
                                                                   pid_t expected_pid) const {
  const auto reply = send_request(fmt::format("?{}/{}", uuid, expected_pid));
  if (pid_t pid = 0; reply.ok() && absl::SimpleAtoi(reply->substr(1), &pid))
    return QemuCommandLine{.pid = pid, .is_incoming = reply->starts_with('1')};
  return absl::FailedPreconditionError(
      fmt::format("cannot identify the domain's QEMU by `-uuid` in /proc/{}/cmdline",
                  expected_pid == 0 ? "*" : std::to_string(expected_pid)));
}

absl::StatusOr<std::string> VirshProxy::send_request(const std::string& request) const {
  send_message(socket_, request);
  const std::string reply = receive_message(socket_);
  if (!reply.starts_with('+')) return absl::UnavailableError("virsh failed");
  return reply.substr(1);
}

}  // namespace remora::libvirt
