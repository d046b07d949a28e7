#include "frontend/exporter/socket_exporter.h"

#include "base/status_macros.h"
#include "frontend/exporter/socket_export.h"

namespace remora {
namespace {

// Leaves time for the rest of a stop within systemd's default of 90 s.
constexpr Duration kPageTableTimeout = 60s;

}  // namespace

absl::StatusOr<std::unique_ptr<Export>> SocketExporter::create_export(
    const std::string& volume_name, AttachmentId attachment_id, BlockDevice& device) {
  auto result = std::make_unique<SocketExport>(
      reactor_, volume_name, device, [this, attachment_id](SocketExport& destroyed) {
        if (keeps_connections_ && destroyed.get_connection_count() > 0) {
          suspended_[attachment_id] = destroyed.suspend_connections();
        }
      });
  REMORA_RETURN_IF_ERROR(
      result->listen(fmt::format("{}/{:016x}", socket_directory_, attachment_id)));
  if (auto entry = suspended_.extract(attachment_id))
    result->resume_connections(std::move(entry.mapped()));
  return result;
}

void SocketExporter::prepare_restart(Callback<void()> done) {
  keeps_connections_ = true;
  release_page_tables(reactor_.get_time() + kPageTableTimeout, std::move(done));
}

// One slice per iteration.
void SocketExporter::release_page_tables(Instant deadline, Callback<void()> done) {
  reactor_.schedule_flush(
      Reactor::FlushPhase::kBulkOutput,
      lifetime_.guard([this, deadline, done = std::move(done)]() mutable {
        if (reactor_.get_time() >= deadline || !vhost::SharedMemory::release_next_slice())
          return done();
        release_page_tables(deadline, std::move(done));
      }));
}

}  // namespace remora
