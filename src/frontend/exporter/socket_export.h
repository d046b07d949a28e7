#pragma once

#include <poll.h>

#include <memory>
#include <string>
#include <vector>

#include "frontend/exporter/connection_store.h"
#include "frontend/exporter/domain_monitor_client.h"
#include "frontend/exporter/incoming_volume.h"
#include "frontend/exporter/suspended_exports.h"
#include "frontend/nbd/server.h"
#include "frontend/vhost_user_blk/server.h"
#include "io/switchover_listener.h"
#include "network/socket_listener.h"
#include "network/transfer_quota.h"
#include "os/release_queue.h"
#include "os/socket_access.h"

namespace remora {

std::string get_socket_prefix(const std::string& socket_directory, AttachmentId id);
// Writes `start` to the socket's FIFO, if it has one.
void report_guest_start(const std::string& vhost_user_socket, GuestStart start);

// One attachment's NBD and vhost-user-blk servers, and their sockets.
class SocketExport final : public Export,
                           public SwitchoverListener,
                           private vhost::Session::Registry {
 public:
  static constexpr const char* kNbdSuffix = ".sock";
  static constexpr const char* kVhostUserSuffix = ".vblk";

  // The export adds its connections to `total_connection_count`. `on_destruction` may call
  // suspend_connections().
  SocketExport(IoLoop& reactor, std::string volume_name, AttachmentId id, BlockDevice& device,
               ConnectionStore& store, IncomingVolume::Registry& incoming_volumes,
               std::atomic<size_t>& total_connection_count,
               Callback<void(SocketExport&)> on_destruction);
  ~SocketExport() override {
    total_connection_count_ -= added_connection_count_;
    on_destruction_(*this);
  }

  // Each socket's path is `path_prefix` and a suffix of 5 bytes.
  absl::Status listen(const std::string& path_prefix);

  // Requests in flight may still take effect, and run again after resume_connections(). The
  // vhost-user connections stay in the store.
  SuspendedExport suspend_connections();
  void resume_connections(SuspendedExport suspended,
                          std::vector<vhost::ConnectionRecord::Pointer> records);

  ExportAddresses get_addresses() const override;
  size_t get_connection_count() const override;
  void await_barriers(Callback<void()> done) override;
  void handle_resize() override { vhost_server_.announce_size(); }
  void handle_preparation() override { context_.is_awaiting_switchover = true; }
  void handle_preparation_end() override;
  void set_attachment(IncomingAttachment& attachment) override {
    incoming_volume_.set_attachment(attachment);
  }
  bool admit_writes() override { return incoming_volume_.admit_writes(); }
  uint64_t get_outgoing_job_id() const override { return monitor_client_->get_job_id(); }
  OutgoingPhase poll_outgoing_phase() override { return monitor_client_->poll_phase(); }
  void set_name(const std::string& volume_name) override { context_.name = volume_name; }
  void set_serial(const std::string& serial) override { context_.serial = serial; }
  void restrict_to_domain() override;
  void set_attachment_reader(Callback<SuspendedAttachment()> reader) override {
    read_attachment_ = std::move(reader);
  }
  Callback<void()> create_attachment_listener() override {
    return lifetime_.guard([this] { vhost_server_.save_attachment(); });
  }

 private:
  absl::StatusOr<std::unique_ptr<Listener>> create_listener(
      const std::string& path, SocketListener::AcceptCallback on_accept);
  absl::Status add_connection(vhost::ConnectionRecord& record) override;
  void save_attachment(vhost::ConnectionRecord& record) override;
  absl::Status resume_kept_connection(const FileDescriptor& restart_state) override;
  SuspendedAttachment read_attachment();
  void resume_vhost_connection(vhost::ConnectionRecord::Pointer record);
  void close_excluded_connections();
  void schedule_update();
  void update_connection_count();
  // Returns false if the NBD socket has no FIFO.
  bool notify_mirror_watcher();
  bool must_delay_first_mutation();
  bool has_unhandled_close(size_t min_socket_count);

  IoLoop& reactor_;
  const AttachmentId id_;
  ConnectionStore& store_;
  std::atomic<size_t>& total_connection_count_;
  size_t added_connection_count_ = 0;
  Callback<void(SocketExport&)> on_destruction_;
  Callback<SuspendedAttachment()> read_attachment_;
  ExportContext context_;
  IncomingVolume incoming_volume_;
  std::unique_ptr<DomainMonitorClient> monitor_client_;
  const std::shared_ptr<ReleaseQueue> release_queue_ = ReleaseQueue::create();
  StreamQuotas nbd_quotas_;
  nbd::Server nbd_server_;
  vhost::Server vhost_server_;
  std::unique_ptr<Listener> nbd_listener_;
  std::unique_ptr<Listener> vhost_listener_;
  std::vector<pollfd> polled_sockets_;  // Keeps its capacity between calls.
  std::vector<Callback<void()>> barrier_waiters_;
  SocketAccess access_;
  Timer reservation_timer_{reactor_};
  bool is_mutation_delayed_ = false;
  bool has_logged_missing_watcher_ = false;
  bool is_update_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace remora
