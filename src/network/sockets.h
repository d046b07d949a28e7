// Creation of non-blocking sockets. Addresses are "IPv4:PORT" or "[IPv6]:PORT".
#pragma once

#include <absl/status/statusor.h>

#include <string>

#include "os/file_descriptor.h"

namespace remora {

// The socket becomes writable when the attempt has finished.
absl::StatusOr<FileDescriptor> start_tcp_connection(const std::string& address);
absl::StatusOr<FileDescriptor> open_tcp_listener(const std::string& address);
absl::StatusOr<FileDescriptor> open_unix_connection(const std::string& path);
// The socket file has mode 0600. In a setgid directory it has mode 0660, which admits that
// directory's group. A missing parent directory is created with mode 0700.
// Replaces a socket file on which no process listens.
absl::StatusOr<FileDescriptor> open_unix_listener(const std::string& path);
// Deletes `path` if it is a socket file on which no process listens.
void remove_stale_socket(const std::string& path);

// Two connected Unix stream sockets.
absl::StatusOr<std::pair<FileDescriptor, FileDescriptor>> open_socket_pair();

// Lets a sleeping client fall further behind before a large response blocks. Accepted Unix sockets
// do not inherit this from their listener.
void enlarge_unix_send_buffer(const FileDescriptor& socket);

// These three take TCP sockets.
void set_socket_dscp(const FileDescriptor& socket, int dscp);
std::string get_local_address(int socket);
std::string get_peer_address(int socket);

}  // namespace remora
