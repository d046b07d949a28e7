// The connection keeper: a process that outlives a crash or stop of the node daemon, so that QEMU
// sees no disconnection while its guest migrates or is paused (docs/vhost-user-blk.md).
#pragma once

#include <absl/status/status.h>

#include <string>

namespace remora {

// Returns at once in the calling process, which must have one thread, and continues in a child.
// That collects saved connections from the KeeperChannel on stdin. Once the channel has closed, it
// answers their control messages, and returns each to the next daemon that has its socket.
absl::Status run_connection_keeper(const std::string& socket_directory);

}  // namespace remora
