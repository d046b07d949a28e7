#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "frontend/exporter/connection_store.h"
#include "frontend/exporter/incoming_volume.h"
#include "frontend/exporter/standby_server.h"
#include "frontend/exporter/suspended_exports.h"
#include "io/block_device.h"
#include "reactor/reactor.h"

namespace remora {

// Exports each attachment on two Unix sockets in `socket_directory`, an absolute path: ID.sock for
// NBD and ID.vblk for vhost-user-blk, where ID is the attachment id in 16 hexadecimal digits.
// It is thread-safe, and outlives its exports. An export must not be destroyed inside one of its
// calls to the device.
class SocketExporter final : public Exporter {
 public:
  // An export continues its attachment's connections in `suspended` and in `store`, which outlives
  // the exporter.
  SocketExporter(std::string socket_directory, ConnectionStore& store, SuspendedExports suspended)
      : socket_directory_(std::move(socket_directory)),
        store_(store),
        suspended_(std::move(suspended)) {}
  // Call it once, before any other method.
  absl::Status load_connections();

  absl::StatusOr<std::unique_ptr<Export>> create_export(EventLoop& loop,
                                                        const std::string& volume_name,
                                                        AttachmentId attachment_id,
                                                        BlockDevice& device) override;

  // Whether a client is connected to any export.
  bool has_connections() const { return connection_count_ > 0; }
  // From now on, an export that is destroyed suspends its connections instead of closing them.
  void prepare_restart() { keeps_connections_ = true; }
  // Removes the suspended connections that no export has continued. Returns the result of
  // pack_restart_state() for the next daemon, or null if there is nothing to pass on.
  absl::StatusOr<SharedDescriptor> pack_suspended_connections();

  DomainState get_domain_state(AttachmentId id) const override;
  std::map<AttachmentId, SuspendedAttachment> list_suspended_attachments() const override;
  void close_suspended_connections(VolumeId volume_id) override;

 private:
  StandbyThread::Records take_connections(AttachmentId id);

  const std::string socket_directory_;
  ConnectionStore& store_;
  IncomingVolume::Registry incoming_volumes_;
  mutable std::mutex mutex_;
  SuspendedExports suspended_;
  std::unique_ptr<StandbyThread> standby_;  // Null if no vhost-user connection was inherited.
  std::atomic<size_t> connection_count_ = 0;
  std::atomic<bool> keeps_connections_ = false;
};

}  // namespace remora
