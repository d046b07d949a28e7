#pragma once

#include <memory>
#include <string>

#include "frontend/exporter/suspended_exports.h"
#include "io/block_device.h"
#include "reactor/reactor.h"

namespace remora {

// Exports each attachment on two Unix sockets in `socket_directory`, an absolute path: ID.sock for
// NBD and ID.vblk for vhost-user-blk, where ID is the attachment id in 16 hexadecimal digits.
// It outlives its exports. An export must not be destroyed inside one of its calls to the device.
class SocketExporter final : public Exporter {
 public:
  // An export continues its attachment's connections in `suspended`.
  SocketExporter(Reactor& reactor, std::string socket_directory, SuspendedExports suspended)
      : reactor_(reactor),
        socket_directory_(std::move(socket_directory)),
        suspended_(std::move(suspended)) {}

  absl::StatusOr<std::unique_ptr<Export>> create_export(const std::string& volume_name,
                                                        AttachmentId attachment_id,
                                                        BlockDevice& device) override;

  // From now on, an export that is destroyed suspends its connections instead of closing them.
  // `done` runs once this process's page tables for guests' memory are released, or after a
  // timeout. Requests are served meanwhile, whereas an exit would release them inside the stall.
  void prepare_restart(Callback<void()> done);
  // Returns the suspended connections that no export has continued.
  SuspendedExports take_suspended() { return std::exchange(suspended_, {}); }

 private:
  void release_page_tables(Instant deadline, Callback<void()> done);

  Reactor& reactor_;
  const std::string socket_directory_;
  SuspendedExports suspended_;
  bool keeps_connections_ = false;
  Lifetime lifetime_;
};

}  // namespace remora
