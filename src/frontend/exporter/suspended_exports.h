// Guests' connections between two daemons, and their transfer in one descriptor.
#pragma once

#include <map>
#include <vector>

#include "frontend/nbd/session.h"
#include "frontend/vhost_user_blk/session.h"
#include "network/socket_stream.h"

namespace remora {

struct SuspendedExport {
  struct NbdConnection {
    nbd::Features features;
    SocketStream::State stream;  // Its input begins with the unanswered requests.
    nbd::RepeatedRequests repeated_requests{};
  };

  std::vector<NbdConnection> nbd_connections;
  std::vector<vhost::Session::State> vhost_connections;
  SuspendedAttachment attachment{};
  uint64_t device_bytes = 0;
};

using SuspendedExports = std::map<AttachmentId, SuspendedExport>;

// Returns a Unix socket whose receive queue holds the state and all its descriptors. The
// connections stay open for as long as any process has that socket. `peer`, unless null, receives
// the socket's other end.
absl::StatusOr<SharedDescriptor> pack_exports(SuspendedExports exports,
                                              FileDescriptor* peer = nullptr);
// Empties the socket. An empty socket yields no exports.
absl::StatusOr<SuspendedExports> unpack_exports(const FileDescriptor& socket);

}  // namespace remora
