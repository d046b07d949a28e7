#include "frontend/exporter/socket_export.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/status_macros.h"
#include "network/socket_stream.h"
#include "network/sockets.h"
#include "os/socket_access.h"

namespace remora {

std::string get_socket_prefix(const std::string& socket_directory, AttachmentId id) {
  return fmt::format("{}/{:016x}", socket_directory, id);
}

// O_RDWR prevents SIGPIPE.
void report_guest_start(const std::string& vhost_user_socket, GuestStart start) {
  const std::string path = vhost_user_socket + kGuestStartFifoSuffix;
  const FileDescriptor fifo(open(path.c_str(), O_RDWR | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC));
  if (fifo.is_open()) std::ignore = write(fifo.get(), &start, sizeof start);
}

SocketExport::SocketExport(IoLoop& reactor, std::string volume_name, AttachmentId id,
                           BlockDevice& device, ConnectionStore& store,
                           IncomingVolume::Registry& incoming_volumes,
                           std::atomic<size_t>& total_connection_count,
                           Callback<void(SocketExport&)> on_destruction)
    : reactor_(reactor),
      id_(id),
      store_(store),
      total_connection_count_(total_connection_count),
      on_destruction_(std::move(on_destruction)),
      context_{
          std::move(volume_name), device, [this] { schedule_update(); },
          [this](GuestStart start) { report_guest_start(vhost_listener_->get_address(), start); }},
      incoming_volume_(incoming_volumes, reactor, id, context_),
      nbd_server_(context_),
      vhost_server_(reactor, context_, this) {
  context_.has_unhandled_close = [this] { return has_unhandled_close(/*min_socket_count=*/2); };
  context_.must_delay_first_mutation = [this] { return must_delay_first_mutation(); };
}

absl::Status SocketExport::listen(const std::string& path_prefix) {
  const auto accept_nbd = [this](Connection connection) {
    nbd_server_.accept(
        std::make_unique<SocketStream>(reactor_, std::move(connection), &nbd_quotas_));
    update_connection_count();
  };
  const auto accept_vhost = [this](Connection connection) {
    vhost_server_.accept(std::move(connection.socket));
    update_connection_count();
  };
  REMORA_ASSIGN_OR_RETURN(nbd_listener_, create_listener(path_prefix + kNbdSuffix, accept_nbd));
  REMORA_ASSIGN_OR_RETURN(vhost_listener_,
                          create_listener(path_prefix + kVhostUserSuffix, accept_vhost));
  incoming_volume_.set_socket_directory(std::filesystem::path(path_prefix).parent_path());
  monitor_client_ = std::make_unique<DomainMonitorClient>(nbd_listener_->get_address());
  return absl::OkStatus();
}

absl::StatusOr<std::unique_ptr<Listener>> SocketExport::create_listener(
    const std::string& path, SocketListener::AcceptCallback on_accept) {
  REMORA_ASSIGN_OR_RETURN(FileDescriptor socket, open_unix_listener(path));
  socket.set_closer(release_queue_);
  REMORA_RETURN_IF_ERROR(restore_socket_reservation(path));
  auto accept_if_permitted = [this, path,
                              on_accept = std::move(on_accept)](Connection connection) mutable {
    close_excluded_connections();
    const absl::Status status = access_.admit_connection(path, connection.socket);
    if (status.ok()) return on_accept(std::move(connection));
    spdlog::warn("refused a connection to {}: {}", path, std::string(status.message()));
  };
  return std::make_unique<SocketListener>(reactor_, std::move(socket), path, /*handshakes=*/nullptr,
                                          std::move(accept_if_permitted));
}

void SocketExport::handle_preparation_end() {
  if (!std::exchange(context_.is_awaiting_switchover, false)) return;
  vhost_server_.announce_size();
  schedule_update();
}

void SocketExport::restrict_to_domain() {
  access_.restrict_to_domain();
  close_excluded_connections();
}

// The libvirt hook reserves the sockets after the domain is recorded, and does not notify the
// daemon.
void SocketExport::close_excluded_connections() {
  constexpr Duration kReservationPollInterval = 20ms;
  if (access_.close_excluded_connections()) return;
  reservation_timer_.start(kReservationPollInterval, [this] { close_excluded_connections(); });
}

SuspendedExport SocketExport::suspend_connections() {
  SuspendedExport suspended{.attachment = read_attachment()};
  for (const auto& record : vhost_server_.suspend_sessions()) {  // Changes the attachment.
    record->save_attachment(suspended.attachment);
    record->set_suspended(true);
  }
  for (const nbd::Session::State& session : nbd_server_.suspend_sessions()) {
    // This class created the stream.
    SocketStream::State stream = static_cast<SocketStream&>(*session.stream).extract_state();
    stream.input.insert(0, session.unanswered_input);
    suspended.nbd_connections.push_back(
        {session.features, std::move(stream), session.repeated_requests});
  }
  return suspended;
}

void SocketExport::resume_connections(SuspendedExport suspended,
                                      std::vector<vhost::ConnectionRecord::Pointer> records) {
  for (auto& [features, stream, repeated_requests] : suspended.nbd_connections) {
    access_.add_connection(nbd_listener_->get_address(), stream.socket);
    nbd_server_.resume_session(
        std::make_unique<SocketStream>(reactor_, std::move(stream), &nbd_quotas_), features,
        std::move(repeated_requests));
  }
  // The caller now restores the attachment's saved state. That includes the guest events of a
  // suspended connection. Any other connection may have newer events, which must follow it.
  for (auto& record : records) {
    if (record->is_suspended()) {
      resume_vhost_connection(std::move(record));
    } else {
      reactor_.defer(lifetime_.guard([this, record = std::move(record)]() mutable {
        resume_vhost_connection(std::move(record));
      }));
    }
  }
  update_connection_count();
}

void SocketExport::resume_vhost_connection(vhost::ConnectionRecord::Pointer record) {
  access_.add_connection(vhost_listener_->get_address(), record->get_socket());
  close_excluded_connections();
  vhost_server_.resume_session(std::move(record));
  update_connection_count();
}

void SocketExport::update_connection_count() {
  const size_t count = get_connection_count();
  incoming_volume_.update_state(count);
  if (count == added_connection_count_) return;
  total_connection_count_ += count;
  total_connection_count_ -= std::exchange(added_connection_count_, count);
}

ExportAddresses SocketExport::get_addresses() const {
  return {.nbd_uri = nbd::format_uri(context_.name, nbd_listener_->get_address()),
          .vhost_user_socket = vhost_listener_->get_address()};
}

size_t SocketExport::get_connection_count() const {
  return nbd_server_.get_connection_count() + vhost_server_.get_connection_count();
}

absl::Status SocketExport::add_connection(vhost::ConnectionRecord& record) {
  record.save_attachment(read_attachment());
  return store_.add_connection(id_, record);
}

void SocketExport::save_attachment(vhost::ConnectionRecord& record) {
  if (read_attachment_) record.save_attachment(read_attachment());
}

SuspendedAttachment SocketExport::read_attachment() {
  SuspendedAttachment attachment = read_attachment_ ? read_attachment_() : SuspendedAttachment();
  attachment.size_bytes = context_.device.get_size_bytes();
  return attachment;
}

absl::Status SocketExport::resume_kept_connection(const FileDescriptor& restart_state) {
  REMORA_ASSIGN_OR_RETURN(RestartState state, unpack_restart_state(restart_state));
  for (auto& record : state.exports[id_].legacy_connections) {
    REMORA_RETURN_IF_ERROR(add_connection(*record));
    resume_vhost_connection(std::move(record));
  }
  return absl::OkStatus();
}

void SocketExport::schedule_update() {
  if (std::exchange(is_update_scheduled_, true)) return;
  reactor_.defer(lifetime_.guard([this] {
    is_update_scheduled_ = false;
    nbd_server_.update_sessions();
    vhost_server_.update_sessions();
    update_connection_count();
    for (auto& waiter : std::exchange(barrier_waiters_, {})) await_barriers(std::move(waiter));
  }));
}

void SocketExport::await_barriers(Callback<void()> done) {
  if (context_.orphaned_mutation_count == 0 && !has_unhandled_close(/*min_socket_count=*/1))
    return done();
  barrier_waiters_.push_back(std::move(done));
}

// A FIFO without a reader is no approval: its watcher was killed. The daemon ignores SIGPIPE.
bool SocketExport::notify_mirror_watcher() {
  const std::string path = nbd_listener_->get_address() + kGuestStartFifoSuffix;
  const FileDescriptor fifo(open(path.c_str(), O_WRONLY | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC));
  if (fifo.is_open()) {
    std::ignore = write(fifo.get(), "w", 1);
  } else if (access(path.c_str(), F_OK) != 0) {
    return false;
  } else if (!std::exchange(has_logged_missing_watcher_, true)) {
    spdlog::warn(
        "volume {}: the first write waits, because the watcher of its storage migration has "
        "exited; run remora-activate on this host, which loses nothing",
        context_.name);
  }
  return true;
}

// The FIFO is also removed after the client's exit, and the mutation must then be dropped.
// That exit may precede the first call.
bool SocketExport::must_delay_first_mutation() {
  is_mutation_delayed_ =
      notify_mirror_watcher() || ((is_mutation_delayed_ || context_.is_awaiting_switchover) &&
                                  has_unhandled_close(/*min_socket_count=*/1));
  return is_mutation_delayed_;
}

// epoll reports sockets in any order, and rings are polled without it.
bool SocketExport::has_unhandled_close(size_t min_socket_count) {
  polled_sockets_.clear();
  for (const nbd::Session& session : nbd_server_.get_sessions()) {
    if (const Stream* stream = session.get_request_stream()) {
      polled_sockets_.push_back(
          {.fd = static_cast<const SocketStream*>(stream)->get_socket().get()});
    }
  }
  for (const vhost::Session& session : vhost_server_.get_sessions()) {
    if (const auto* socket = session.get_request_socket())
      polled_sockets_.push_back({.fd = socket->get()});
  }
  if (polled_sockets_.size() < min_socket_count) return false;
  const int closed_count = poll(polled_sockets_.data(), polled_sockets_.size(), /*timeout=*/0);
  if (closed_count < 0) reactor_.post(lifetime_.guard([this] { schedule_update(); }));
  return closed_count != 0;
}

}  // namespace remora
