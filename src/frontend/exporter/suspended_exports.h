// Guests' connections between two daemons, and their transfer in one descriptor.
#pragma once

#include <map>
#include <vector>

#include "frontend/nbd/session.h"
#include "frontend/vhost_user_blk/connection_record.h"
#include "network/socket_stream.h"

namespace remora {

struct SuspendedExport {
  struct NbdConnection {
    nbd::Features features;
    SocketStream::State stream;  // Its input begins with the unanswered requests.
    nbd::RepeatedRequests repeated_requests{};
  };

  std::vector<NbdConnection> nbd_connections;
  SuspendedAttachment attachment{};
  // See legacy_connections.h. They are not in the ConnectionStore yet, and are never packed.
  std::vector<vhost::ConnectionRecord::Pointer> legacy_connections;
};

using SuspendedExports = std::map<AttachmentId, SuspendedExport>;

struct RestartState {
  SuspendedExports exports;
  SharedDescriptor connection_store{};  // Null, or the handle with the vhost-user connections.
};

// Returns a Unix socket whose receive queue holds the state and all its descriptors. The
// connections stay open for as long as any process has that socket.
absl::StatusOr<SharedDescriptor> pack_restart_state(RestartState state);
// Empties such a socket. Also accepts the handle of a ConnectionStore, which is what the supervisor
// has after a crash.
absl::StatusOr<RestartState> unpack_restart_state(const FileDescriptor& socket);

absl::StatusOr<SharedDescriptor> get_listed_descriptor(
    std::span<const SharedDescriptor> descriptors, uint32_t index);

}  // namespace remora
