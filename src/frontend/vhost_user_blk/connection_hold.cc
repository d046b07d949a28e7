#include "frontend/vhost_user_blk/connection_hold.h"

#include <sys/socket.h>

#include "base/status_macros.h"
#include "network/sockets.h"

namespace remora::vhost {

absl::StatusOr<std::unique_ptr<ConnectionHold>> ConnectionHold::create(
    const SharedDescriptor& connection) {
  REMORA_ASSIGN_OR_RETURN(auto sockets, open_socket_pair());
  REMORA_RETURN_IF_ERROR(
      send_with_descriptors(sockets.first.get(), view_struct(std::byte{}), {&connection, 1}));
  return std::make_unique<ConnectionHold>(share_descriptor(std::move(sockets.second)));
}

// Without a control buffer, the kernel closes the queued descriptor.
ConnectionHold::~ConnectionHold() {
  std::byte unused{};
  while (descriptor_ && recv(descriptor_->get(), &unused, sizeof unused, MSG_DONTWAIT) > 0) {
  }
}

}  // namespace remora::vhost
