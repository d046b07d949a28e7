#include "os/socket_access.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <filesystem>

#include "base/status_macros.h"
#include "os/system_error.h"

namespace remora {
namespace {

constexpr mode_t kReservedSocketMode = 0666;

std::string get_link_path(const std::string& socket_path) { return socket_path + ".pid"; }

absl::StatusOr<struct flock> query_write_lock(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  // Only a write lock conflicts with this one.
  struct flock lock{.l_type = F_RDLCK, .l_whence = SEEK_SET};
  if (file.is_open() && fcntl(file.get(), F_GETLK, &lock) == 0) return lock;
  return make_errno_status("cannot query the lock of {}", path);
}

absl::StatusOr<ucred> get_peer(int connection) {
  ucred peer{};
  socklen_t size_bytes = sizeof peer;
  if (getsockopt(connection, SOL_SOCKET, SO_PEERCRED, &peer, &size_bytes) == 0) return peer;
  return make_errno_status("cannot identify the peer");
}

// The kernel's unique id of a socket. Zero if `descriptor` is not an open socket.
uint64_t get_socket_cookie(int descriptor) {
  uint64_t cookie = 0;
  socklen_t size_bytes = sizeof cookie;
  return getsockopt(descriptor, SOL_SOCKET, SO_COOKIE, &cookie, &size_bytes) == 0 ? cookie : 0;
}

absl::Status check_peer_holds_lock(const std::string& socket_path, int connection) {
  REMORA_ASSIGN_OR_RETURN(const ucred peer, get_peer(connection));
  const std::string link_path = get_link_path(socket_path);
  REMORA_ASSIGN_OR_RETURN(const struct flock lock, query_write_lock(link_path));
  // Both pids are zero for processes outside the daemon's PID namespace.
  if (lock.l_type == F_WRLCK && lock.l_pid == peer.pid && peer.pid > 0) return absl::OkStatus();
  return absl::UnauthenticatedError(fmt::format("pid={} with uid={} does not hold the lock of {}",
                                                peer.pid, peer.uid, link_path));
}

}  // namespace

bool has_privileged_peer(int connection) {
  const absl::StatusOr<ucred> peer = get_peer(connection);
  return peer.ok() && (peer->uid == 0 || peer->uid == geteuid());
}

absl::Status reserve_socket(const std::string& socket_path, const std::string& pid_path) {
  remove_socket_reservation(socket_path);
  if (symlink(pid_path.c_str(), get_link_path(socket_path).c_str()) != 0) {
    return make_errno_status("cannot create {}", get_link_path(socket_path));
  }
  return restore_socket_reservation(socket_path);
}

void remove_socket_reservation(const std::string& socket_path) {
  unlink(get_link_path(socket_path).c_str());
}

absl::Status restore_socket_reservation(const std::string& socket_path) {
  if (is_socket_reserved(socket_path) && chmod(socket_path.c_str(), kReservedSocketMode) != 0) {
    return make_errno_status("cannot set the mode of {}", socket_path);
  }
  return absl::OkStatus();
}

bool is_socket_reserved(const std::string& socket_path) {
  std::error_code ignored;
  return std::filesystem::is_symlink(get_link_path(socket_path), ignored);
}

std::string get_reserving_pid_path(const std::string& socket_path) {
  std::error_code ignored;
  return std::filesystem::read_symlink(get_link_path(socket_path), ignored);
}

bool has_reserving_process(const std::string& socket_path) {
  const auto lock = query_write_lock(get_link_path(socket_path));
  return lock.ok() ? lock->l_type == F_WRLCK : !absl::IsNotFound(lock.status());
}

absl::Status SocketAccess::admit_connection(const std::string& socket_path,
                                            const FileDescriptor& connection) {
  // The writes would count as the domain's, whose saved state would stay valid.
  if (is_restricted_ && !is_socket_reserved(socket_path)) {
    return absl::FailedPreconditionError(
        "the attachment is of a libvirt domain that does not run; use `remora volume attach`");
  }
  if (has_privileged_peer(connection.get())) return absl::OkStatus();
  struct stat attributes{};
  if (is_restricted_ || stat(socket_path.c_str(), &attributes) != 0 ||
      (attributes.st_mode & S_IWOTH) != 0) {
    return check_peer_holds_lock(socket_path, connection.get());
  }
  add_connection(socket_path, connection);  // The kernel has checked the peer's group.
  return absl::OkStatus();
}

void SocketAccess::add_connection(const std::string& socket_path,
                                  const FileDescriptor& connection) {
  if (has_privileged_peer(connection.get())) return;
  std::erase_if(group_connections_, [](const GroupConnection& entry) {
    return get_socket_cookie(entry.descriptor) != entry.cookie;
  });
  group_connections_.push_back(
      {socket_path, connection.get(), get_socket_cookie(connection.get())});
}

bool SocketAccess::close_excluded_connections() {
  if (!is_restricted_) return true;
  std::erase_if(group_connections_, [](const GroupConnection& entry) {
    if (entry.cookie == 0 || get_socket_cookie(entry.descriptor) != entry.cookie) return true;
    // Until then, the peer may be the QEMU of a domain that is recorded while it runs.
    if (!is_socket_reserved(entry.socket_path)) return false;
    const absl::Status status = check_peer_holds_lock(entry.socket_path, entry.descriptor);
    // Another error, such as EMFILE, proves nothing about the peer.
    if (!absl::IsUnauthenticated(status) && !absl::IsNotFound(status)) return status.ok();
    shutdown(entry.descriptor, SHUT_RDWR);
    return true;
  });
  return group_connections_.empty();
}

}  // namespace remora
