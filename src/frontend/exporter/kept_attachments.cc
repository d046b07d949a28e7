#include "frontend/exporter/kept_attachments.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "frontend/exporter/socket_export.h"
#include "os/files.h"
#include "proto/restart.pb.h"

namespace remora {
namespace {

constexpr const char* kSuffix = ".kept";

}  // namespace

void write_kept_attachment(const std::string& socket_directory, AttachmentId id,
                           const SuspendedAttachment& attachment, uint64_t device_bytes) {
  if (attachment.volume_id == VolumeId()) return;
  proto::ExportState state;
  state.set_attachment_id(id.value());
  state.set_volume_id(attachment.volume_id.value());
  state.set_attachment_state(attachment.state);
  state.set_device_bytes(device_bytes);
  // ext4 would flush a truncated file at its close.
  remove_kept_attachment(socket_directory, id);
  const std::string path = get_socket_prefix(socket_directory, id) + kSuffix;
  const auto file = open_file(path, O_WRONLY | O_CREAT | O_EXCL);
  const absl::Status status =
      file.ok() ? write_content(*file, path, state.SerializeAsString()) : file.status();
  if (!status.ok()) spdlog::warn("{}", std::string(status.message()));
}

void remove_kept_attachment(const std::string& socket_directory, AttachmentId id) {
  unlink((get_socket_prefix(socket_directory, id) + kSuffix).c_str());
}

SuspendedExports read_kept_attachments(const std::string& socket_directory,
                                       const std::string& host_name) {
  SuspendedExports exports;
  for (const auto& entry : std::filesystem::directory_iterator(socket_directory)) {
    proto::ExportState state;
    proto::AttachmentRestartState attachment;
    if (entry.path().extension() == kSuffix &&
        state.ParseFromString(read_file(entry.path()).value_or("")) &&
        attachment.ParseFromString(state.attachment_state()) &&
        attachment.identity().host() == host_name) {
      attachment.clear_is_return_requested();  // The guest may have exited since.
      exports[AttachmentId(state.attachment_id())] = {
          .attachment = {VolumeId(state.volume_id()), attachment.SerializeAsString()},
          .device_bytes = state.device_bytes()};
    }
  }
  return exports;
}

}  // namespace remora
