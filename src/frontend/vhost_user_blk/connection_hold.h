#pragma once

#include "os/descriptor_passing.h"

namespace remora::vhost {

// Keeps a connection open if this process is killed, so that the client sees no disconnection.
// The connection's descriptor waits in the receive queue of a second socket, which another process
// gets. Destruction empties that queue.
class ConnectionHold {
 public:
  static absl::StatusOr<std::unique_ptr<ConnectionHold>> create(const SharedDescriptor& connection);
  // `descriptor` is null, or that of an earlier hold.
  explicit ConnectionHold(SharedDescriptor descriptor) : descriptor_(std::move(descriptor)) {}
  ConnectionHold(const ConnectionHold&) = delete;
  ConnectionHold& operator=(const ConnectionHold&) = delete;
  ~ConnectionHold();

  // The hold takes effect once this has been sent to that process, for as long as it keeps it open.
  const SharedDescriptor& get_descriptor() const { return descriptor_; }

 private:
  SharedDescriptor descriptor_;
};

}  // namespace remora::vhost
