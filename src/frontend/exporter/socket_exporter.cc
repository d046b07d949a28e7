#include "frontend/exporter/socket_exporter.h"

#include "base/status_macros.h"
#include "frontend/exporter/socket_export.h"
#include "os/socket_access.h"

namespace remora {

absl::Status SocketExporter::load_connections() {
  REMORA_ASSIGN_OR_RETURN(StandbyThread::Records records, store_.load_connections());
  // An attachment gets the state that a planned stop has passed on, or else the newest saved one.
  std::ranges::sort(records, std::greater(),
                    [](const auto& record) { return record->load_attachment().save_time; });
  for (const auto& record : records) {
    suspended_.try_emplace(record->get_attachment_id(),
                           SuspendedExport{.attachment = record->load_attachment().attachment});
  }
  for (auto& [id, suspended] : suspended_) {
    for (auto& record : std::exchange(suspended.legacy_connections, {})) {
      record->save_attachment(suspended.attachment);
      REMORA_RETURN_IF_ERROR(store_.add_connection(id, *record));
      records.push_back(std::move(record));
    }
  }
  if (records.empty()) return absl::OkStatus();
  REMORA_ASSIGN_OR_RETURN(auto reactor, Reactor::create());
  standby_ =
      std::make_unique<StandbyThread>(std::move(reactor), socket_directory_, std::move(records));
  return absl::OkStatus();
}

StandbyThread::Records SocketExporter::take_connections(AttachmentId id) {
  return standby_ ? standby_->take_connections(id) : StandbyThread::Records();
}

absl::StatusOr<SharedDescriptor> SocketExporter::pack_suspended_connections() {
  const std::scoped_lock lock(mutex_);
  if (suspended_.empty() && !store_.is_shared()) return nullptr;
  return pack_restart_state({std::exchange(suspended_, {}), store_.get_handle()});
}

absl::StatusOr<std::unique_ptr<Export>> SocketExporter::create_export(
    EventLoop& loop, const std::string& volume_name, AttachmentId attachment_id,
    BlockDevice& device) {
  auto result = std::make_unique<SocketExport>(
      dynamic_cast<IoLoop&>(loop), volume_name, attachment_id, device, store_, incoming_volumes_,
      connection_count_, [this, attachment_id](SocketExport& destroyed) {
        if (!keeps_connections_ || destroyed.get_connection_count() == 0) return;
        SuspendedExport suspended = destroyed.suspend_connections();
        store_.get_coordination().restart_deadline =
            std::chrono::steady_clock::now() + kStandbyDelay;
        const std::scoped_lock lock(mutex_);
        suspended_[attachment_id] = std::move(suspended);
      });
  REMORA_RETURN_IF_ERROR(result->listen(get_socket_prefix(socket_directory_, attachment_id)));
  std::unique_lock lock(mutex_);
  auto entry = suspended_.extract(attachment_id);
  lock.unlock();
  if (entry) result->resume_connections(std::move(entry.mapped()), take_connections(attachment_id));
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
  for (const auto& [id, suspended] : suspended_) attachments[id] = suspended.attachment;
  return attachments;
}

void SocketExporter::close_suspended_connections(VolumeId volume_id) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [id, suspended] : suspended_) {
    if (suspended.attachment.volume_id != volume_id) continue;
    for (const auto& record : take_connections(id)) record->close_connection();
  }
  std::erase_if(suspended_,
                [&](const auto& entry) { return entry.second.attachment.volume_id == volume_id; });
}

}  // namespace remora
