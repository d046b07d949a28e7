// The connection keeper: a process that outlives a crash or stop of the node daemon, so that QEMU
// sees no disconnection (docs/vhost-user-blk.md).
#pragma once

#include <absl/status/status.h>

#include <string>

namespace remora {

// `remorad` runs the keeper if its arguments are this command and the path of the keeper's socket.
inline constexpr std::string_view kKeeperCommand = "keep-connections";
inline constexpr const char* kTemporaryKeeperSuffix = ".new";

// Renames the socket with kTemporaryKeeperSuffix, if that exists. Both the daemon and its new
// keeper call it, because the daemon may be killed first.
void publish_keeper_socket(const std::string& socket_path);

// Returns at once in the calling process, which must have one thread, and continues in a child.
// stdin is a socket with one message: the keeper's number, the handle of the ConnectionStore, and a
// listening socket on which the keeper gives that handle to the next daemon. While no daemon runs,
// the keeper answers the connections' control messages. It exits once they have all closed, or a
// newer keeper runs.
absl::Status run_connection_keeper(const std::string& socket_path);

}  // namespace remora
