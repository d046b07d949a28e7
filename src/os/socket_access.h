// Confines an attachment's socket to one process of another user, such as one of libvirt's QEMUs.
//
// A socket is normally open to the daemon's user and group. While SOCKET.pid is a symbolic link to
// a pid file, the socket's mode is open to all, and the daemon accepts only root, its own user, and
// the process that holds the write lock of that file. QEMU can rewrite its own pid file, but cannot
// lock that of another domain.
#pragma once

#include <absl/status/status.h>

#include <string>
#include <vector>

#include "os/file_descriptor.h"

namespace remora {

// True if the peer is root or this process's user.
bool has_privileged_peer(int connection);

// The pid file need not exist yet.
absl::Status reserve_socket(const std::string& socket_path, const std::string& pid_path);
// If the socket still exists, and is restricted to a domain, it admits no connection afterwards.
void remove_socket_reservation(const std::string& socket_path);
// Sets the mode of a socket that a restarted daemon has created again.
absl::Status restore_socket_reservation(const std::string& socket_path);

bool is_socket_reserved(const std::string& socket_path);
// Returns an empty string if the socket is not reserved.
std::string get_reserving_pid_path(const std::string& socket_path);
// False only if the socket has no pid file, or that file is known to be unlocked.
bool has_reserving_process(const std::string& socket_path);

// Decides who may use the sockets of one attachment. Thread ownership: the one that closes their
// connections.
class SocketAccess {
 public:
  // From now on, the sockets' group admits no new connection, and a socket without a reservation
  // admits none at all.
  void restrict_to_domain() { is_restricted_ = true; }
  // Fails if the process that opened `connection` may not use the socket.
  absl::Status admit_connection(const std::string& socket_path, const FileDescriptor& connection);
  // For a connection that was admitted earlier, as by the previous daemon.
  void add_connection(const std::string& socket_path, const FileDescriptor& connection);
  // After restrict_to_domain(), shuts down the connections that a reservation excludes. Returns
  // false if it must be repeated, because a socket with a connection is not reserved yet.
  bool close_excluded_connections();

 private:
  struct GroupConnection {
    std::string socket_path;
    int descriptor = -1;
    uint64_t cookie = 0;  // Differs once the descriptor is closed or reused.
  };

  std::vector<GroupConnection> group_connections_;
  bool is_restricted_ = false;
};

}  // namespace remora
