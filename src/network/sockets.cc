#include "network/sockets.h"

#include <absl/strings/numbers.h>
#include <arpa/inet.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <array>
#include <filesystem>
#include <limits>

#include "base/check.h"
#include "base/status_macros.h"
#include "os/system_error.h"

namespace remora {
namespace {

// A peer that has disappeared is detected after 25 s.
constexpr int kKeepaliveIdleSeconds = 10;
constexpr int kKeepaliveIntervalSeconds = 5;
constexpr int kKeepaliveProbeCount = 3;
constexpr int kUnixSendBufferBytes = 1 << 20;  // The kernel limits it to net.core.wmem_max.

union SocketAddress {
  sockaddr_un local;  // The largest member is first, so that {} zeroes every byte.
  sockaddr generic;
  sockaddr_in ipv4;
  sockaddr_in6 ipv6;
};

absl::StatusOr<SocketAddress> parse_tcp_address(const std::string& text) {
  const size_t colon_index = text.rfind(':');
  const std::string host = text.substr(0, colon_index);
  uint32_t port = 0;
  if (colon_index != std::string::npos && absl::SimpleAtoi(text.substr(colon_index + 1), &port) &&
      port <= std::numeric_limits<uint16_t>::max()) {
    SocketAddress address{};
    address.ipv4 = {.sin_family = AF_INET, .sin_port = htons(port)};
    if (inet_pton(AF_INET, host.c_str(), &address.ipv4.sin_addr) == 1) return address;
    address.ipv6 = {.sin6_family = AF_INET6, .sin6_port = htons(port)};
    if (host.starts_with('[') && host.ends_with(']') &&
        inet_pton(AF_INET6, host.substr(1, host.size() - 2).c_str(), &address.ipv6.sin6_addr) ==
            1) {
      return address;
    }
  }
  return absl::InvalidArgumentError(fmt::format("address \"{}\" is not IP:PORT", text));
}

absl::StatusOr<SocketAddress> parse_unix_address(const std::string& path) {
  SocketAddress address{.local = {.sun_family = AF_UNIX}};
  constexpr size_t kMaxPathBytes = sizeof address.local.sun_path - 1;
  if (path.empty() || path.size() > kMaxPathBytes) {
    return absl::InvalidArgumentError(
        fmt::format("socket path \"{}\" has {} bytes, but a Unix socket path must have 1 to {}",
                    path, path.size(), kMaxPathBytes));
  }
  path.copy(address.local.sun_path, path.size());
  return address;
}

mode_t get_socket_mode(const std::string& directory) {
  struct stat attributes{};
  const bool is_shared =
      stat(directory.c_str(), &attributes) == 0 && (attributes.st_mode & S_ISGID) != 0;
  return S_IRUSR | S_IWUSR | (is_shared ? S_IRGRP | S_IWGRP : 0);
}

std::string query_tcp_address(int socket, decltype(getsockname) query) {
  SocketAddress address{};
  socklen_t size_bytes = sizeof address;
  if (query(socket, &address.generic, &size_bytes) != 0) return "an unknown address";
  std::array<char, INET6_ADDRSTRLEN> host{};
  if (address.generic.sa_family == AF_INET) {
    inet_ntop(AF_INET, &address.ipv4.sin_addr, host.data(), host.size());
    return fmt::format("{}:{}", host.data(), ntohs(address.ipv4.sin_port));
  }
  inet_ntop(AF_INET6, &address.ipv6.sin6_addr, host.data(), host.size());
  return fmt::format("[{}]:{}", host.data(), ntohs(address.ipv6.sin6_port));
}

FileDescriptor open_socket(const SocketAddress& address) {
  return FileDescriptor(
      socket(address.generic.sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

void set_option(const FileDescriptor& socket, int level, int name, int value) {
  REMORA_CHECK(setsockopt(socket.get(), level, name, &value, sizeof value) == 0);
}

// Accepted sockets inherit these options from their listener.
FileDescriptor open_tcp_socket(const SocketAddress& address) {
  FileDescriptor socket = open_socket(address);
  if (!socket.is_open()) return socket;
  // Also set on outgoing connections, so that their ephemeral ports never block a listener.
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  set_option(socket, IPPROTO_TCP, TCP_KEEPCNT, kKeepaliveProbeCount);
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  return socket;
}

bool is_stale_socket(const std::string& path, const SocketAddress& address) {
  struct stat attributes{};
  if (lstat(path.c_str(), &attributes) != 0 || !S_ISSOCK(attributes.st_mode)) return false;
  const FileDescriptor probe = open_socket(address);
  return connect(probe.get(), &address.generic, sizeof address.local) != 0 && errno == ECONNREFUSED;
}

}  // namespace

absl::StatusOr<FileDescriptor> start_tcp_connection(const std::string& address) {
  const absl::StatusOr<SocketAddress> parsed = parse_tcp_address(address);
  if (!parsed.ok()) return parsed.status();
  FileDescriptor socket = open_tcp_socket(*parsed);
  if (!socket.is_open()) return make_errno_status("socket");
  if (connect(socket.get(), &parsed->generic, sizeof *parsed) != 0 && errno != EINPROGRESS) {
    return make_errno_status("connect");
  }
  return socket;
}

absl::StatusOr<FileDescriptor> open_tcp_listener(const std::string& address) {
  const absl::StatusOr<SocketAddress> parsed = parse_tcp_address(address);
  if (!parsed.ok()) return parsed.status();
  FileDescriptor socket = open_tcp_socket(*parsed);
  if (!socket.is_open() || bind(socket.get(), &parsed->generic, sizeof *parsed) != 0 ||
      listen(socket.get(), SOMAXCONN) != 0) {
    return make_errno_status("cannot listen on {}", address);
  }
  return socket;
}

absl::StatusOr<FileDescriptor> open_unix_connection(const std::string& path) {
  REMORA_ASSIGN_OR_RETURN(const SocketAddress address, parse_unix_address(path));
  FileDescriptor socket = open_socket(address);
  if (!socket.is_open() || connect(socket.get(), &address.generic, sizeof address.local) != 0) {
    return make_errno_status("cannot connect to {}", path);
  }
  return socket;
}

void remove_stale_socket(const std::string& path) {
  const absl::StatusOr<SocketAddress> address = parse_unix_address(path);
  if (address.ok() && is_stale_socket(path, *address)) unlink(path.c_str());
}

absl::StatusOr<FileDescriptor> open_unix_listener(const std::string& path) {
  REMORA_ASSIGN_OR_RETURN(const SocketAddress address, parse_unix_address(path));
  const std::string directory = std::filesystem::path(path).parent_path();
  if (!directory.empty() && mkdir(directory.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    return make_errno_status("cannot create directory {}", directory);
  }
  remove_stale_socket(path);
  FileDescriptor socket = open_socket(address);
  // Nobody can connect before listen(), so the mode is restricted in time.
  if (!socket.is_open() || bind(socket.get(), &address.generic, sizeof address.local) != 0 ||
      chmod(path.c_str(), get_socket_mode(directory)) != 0 ||
      listen(socket.get(), SOMAXCONN) != 0) {
    return make_errno_status("cannot listen on {}", path);
  }
  return socket;
}

absl::StatusOr<std::pair<FileDescriptor, FileDescriptor>> open_socket_pair() {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return make_errno_status("socketpair");
  }
  return std::pair(FileDescriptor(sockets[0]), FileDescriptor(sockets[1]));
}

void enlarge_unix_send_buffer(const FileDescriptor& socket) {
  set_option(socket, SOL_SOCKET, SO_SNDBUF, kUnixSendBufferBytes);
}

// An IPv6 socket uses IP_TOS for a peer with IPv4. An IPv4 socket rejects IPV6_TCLASS.
void set_socket_dscp(const FileDescriptor& socket, int dscp) {
  const int traffic_class = dscp << 2;
  set_option(socket, IPPROTO_IP, IP_TOS, traffic_class);
  setsockopt(socket.get(), IPPROTO_IPV6, IPV6_TCLASS, &traffic_class, sizeof traffic_class);
}

std::string get_local_address(int socket) { return query_tcp_address(socket, getsockname); }

std::string get_peer_address(int socket) { return query_tcp_address(socket, getpeername); }

}  // namespace remora
