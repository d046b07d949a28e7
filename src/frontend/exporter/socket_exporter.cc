#include "frontend/exporter/socket_exporter.h"

#include <spdlog/spdlog.h>

#include "base/status_macros.h"
#include "frontend/exporter/socket_export.h"
#include "os/socket_access.h"

namespace remora {
namespace {

// Leaves time for the rest of a stop within systemd's default of 90 s.
constexpr Duration kPageTableTimeout = 60s;

// One slice per iteration.
void release_page_tables(Reactor& reactor, Instant deadline, Callback<void()> done) {
  reactor.post([&reactor, deadline, done = std::move(done)]() mutable {
    if (reactor.get_time() >= deadline || !vhost::SharedMemory::release_next_slice()) return done();
    release_page_tables(reactor, deadline, std::move(done));
  });
}

}  // namespace

SocketExporter::SocketExporter(std::string socket_directory, SuspendedExports suspended)
    : socket_directory_(std::move(socket_directory)), keeper_(socket_directory_) {
  for (auto& [id, entry] : suspended) add_suspended_export(id, std::move(entry));
}

void SocketExporter::add_suspended_export(AttachmentId id, SuspendedExport suspended) {
  const std::scoped_lock lock(mutex_);
  for (const vhost::Session::State& state : suspended.vhost_connections) {
    if (!KeeperChannel::is_enabled || !state.needs_keeper) continue;
    if (auto saved_state =
            keeper_.save_connection(id, suspended.attachment, suspended.device_bytes, state);
        saved_state.ok()) {
      saved_states_.emplace(id, *std::move(saved_state));
    } else {
      spdlog::warn("cannot pass a connection of attachment {:016x} to the keeper: {}", id,
                   std::string(saved_state.status().message()));
    }
  }
  suspended_[id] = std::move(suspended);
}

absl::StatusOr<SharedDescriptor> SocketExporter::pack_suspended_connections() {
  const std::scoped_lock lock(mutex_);
  std::erase_if(suspended_, [](const auto& entry) {
    return entry.second.nbd_connections.empty() && entry.second.vhost_connections.empty();
  });
  if (suspended_.empty()) return nullptr;
  // Their destruction revokes them, so that no connection is continued by two processes.
  auto saved_states = std::exchange(saved_states_, {});
  FileDescriptor peer;
  auto restart_state = pack_exports(std::exchange(suspended_, {}), &peer);
  if (!saved_states.empty() &&
      (!restart_state.ok() || keeper_.send_restart_state_peer(std::move(peer)).ok())) {
    for (auto& [id, saved_state] : saved_states) saved_state.release_descriptor();
  }
  return restart_state;
}

absl::StatusOr<std::unique_ptr<Export>> SocketExporter::create_export(
    EventLoop& loop, const std::string& volume_name, AttachmentId attachment_id,
    BlockDevice& device) {
  auto result = std::make_unique<SocketExport>(
      dynamic_cast<Reactor&>(loop), volume_name, attachment_id, device,
      KeeperChannel::is_enabled ? &keeper_ : nullptr, incoming_volumes_, connection_count_,
      [this, attachment_id](SocketExport& destroyed) {
        if (!keeps_connections_) keeper_.remove_attachment(attachment_id);
        if (keeps_connections_ && destroyed.get_connection_count() > 0) {
          add_suspended_export(attachment_id, destroyed.suspend_connections());
        }
      });
  REMORA_RETURN_IF_ERROR(result->listen(get_socket_prefix(socket_directory_, attachment_id)));
  std::unique_lock lock(mutex_);
  auto entry = suspended_.extract(attachment_id);
  saved_states_.erase(attachment_id);
  lock.unlock();
  if (entry) result->resume_connections(std::move(entry.mapped()));
  return result;
}

DomainState SocketExporter::get_domain_state(AttachmentId id) const {
  const std::string path = get_socket_prefix(socket_directory_, id) + SocketExport::kNbdSuffix;
  if (!is_socket_reserved(path)) return DomainState::kNone;
  return has_reserving_process(path) ? DomainState::kRunning : DomainState::kWithoutProcess;
}

std::map<AttachmentId, SuspendedAttachment> SocketExporter::list_suspended_attachments() const {
  std::map<AttachmentId, SuspendedAttachment> attachments;
  const std::scoped_lock lock(mutex_);
  for (const auto& [id, suspended] : suspended_) {
    attachments[id] = suspended.attachment;
    attachments[id].size_bytes = suspended.device_bytes;
  }
  return attachments;
}

void SocketExporter::set_suspended_state(AttachmentId id, const std::string& state) {
  const std::scoped_lock lock(mutex_);
  if (suspended_.contains(id)) suspended_.at(id).attachment.state = state;
}

void SocketExporter::close_suspended_connections(VolumeId volume_id) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [id, suspended] : suspended_) {
    if (suspended.attachment.volume_id == volume_id) keeper_.remove_attachment(id);
  }
  std::erase_if(suspended_,
                [&](const auto& entry) { return entry.second.attachment.volume_id == volume_id; });
  std::erase_if(saved_states_,
                [&](const auto& entry) { return !suspended_.contains(entry.first); });
}

void SocketExporter::prepare_restart(Reactor& reactor, Callback<void()> done) {
  keeps_connections_ = true;
  release_page_tables(reactor, reactor.get_time() + kPageTableTimeout, std::move(done));
}

}  // namespace remora
