#include "frontend/exporter/socket_exporter.h"

#include "base/status_macros.h"
#include "frontend/exporter/socket_export.h"

namespace remora {

absl::StatusOr<std::unique_ptr<Export>> SocketExporter::create_export(
    const std::string& volume_name, AttachmentId attachment_id, BlockDevice& device) {
  auto result = std::make_unique<SocketExport>(reactor_, volume_name, device);
  REMORA_RETURN_IF_ERROR(
      result->listen(fmt::format("{}/{:016x}", socket_directory_, attachment_id)));
  return result;
}

}  // namespace remora
