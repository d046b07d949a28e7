#include "frontend/exporter/socket_exporter.h"

#include "base/status_macros.h"
#include "frontend/exporter/socket_export.h"

namespace remora {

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

}  // namespace remora
