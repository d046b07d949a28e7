#pragma once

#include <memory>
#include <string>

#include "io/block_device.h"
#include "reactor/reactor.h"

namespace remora {

// Exports each attachment on two Unix sockets in `socket_directory`, an absolute path: ID.sock for
// NBD and ID.vblk for vhost-user-blk, where ID is the attachment id in 16 hexadecimal digits.
// It outlives its exports. An export must not be destroyed inside one of its calls to the device.
class SocketExporter final : public Exporter {
 public:
  SocketExporter(Reactor& reactor, std::string socket_directory)
      : reactor_(reactor), socket_directory_(std::move(socket_directory)) {}

  absl::StatusOr<std::unique_ptr<Export>> create_export(const std::string& volume_name,
                                                        AttachmentId attachment_id,
                                                        BlockDevice& device) override;

 private:
  Reactor& reactor_;
  const std::string socket_directory_;
};

}  // namespace remora
