#include "frontend/exporter/legacy_connections.h"

#include "base/status_macros.h"
#include "os/files.h"

namespace remora {
namespace {

absl::StatusOr<vhost::Message> decode_message(const proto::VhostUserConnectionState::Message& state,
                                              std::span<const SharedDescriptor> descriptors) {
  vhost::Message message{.header = {vhost::RequestType{state.type()}, state.flags()}};
  message.append(view_text(state.payload()));
  for (const uint32_t index : state.descriptor_indexes()) {
    REMORA_ASSIGN_OR_RETURN(message.descriptors.emplace_back(),
                            get_listed_descriptor(descriptors, index));
  }
  return message;
}

absl::Status convert_current_message(const proto::VhostUserConnectionState& connection,
                                     std::span<const SharedDescriptor> descriptors,
                                     vhost::ConnectionRecord& record) {
  if (connection.has_unanswered_request()) {
    REMORA_ASSIGN_OR_RETURN(const auto message,
                            decode_message(connection.unanswered_request(), descriptors));
    return record.set_received_message(message, sizeof message.header + message.payload.size());
  }
  REMORA_ASSIGN_OR_RETURN(auto message, decode_message(connection.partial_message(), descriptors));
  message.header.payload_bytes = connection.partial_message_payload_bytes();
  return record.set_received_message(message, connection.partial_message_received_bytes());
}

}  // namespace

absl::StatusOr<vhost::ConnectionRecord::Pointer> convert_legacy_connection(
    const proto::VhostUserConnectionState& connection,
    std::span<const SharedDescriptor> descriptors) {
  REMORA_ASSIGN_OR_RETURN(auto socket,
                          get_listed_descriptor(descriptors, connection.socket_index()));
  REMORA_ASSIGN_OR_RETURN(auto record, vhost::ConnectionRecord::create(std::move(socket)));
  for (const auto& state : connection.configuration()) {
    REMORA_ASSIGN_OR_RETURN(const auto message, decode_message(state, descriptors));
    REMORA_RETURN_IF_ERROR(record->add_configuration(message));
  }
  REMORA_RETURN_IF_ERROR(convert_current_message(connection, descriptors, *record));
  for (const proto::CommittedBlockRange& range : connection.committed_blocks()) {
    const uint64_t key = range.request_key();
    record->get_committed_ranges().add_range(
        {static_cast<uint16_t>(key >> std::numeric_limits<uint16_t>::digits),
         static_cast<uint16_t>(key)},
        BlockIndex(range.begin_block()), BlockIndex(range.end_block()));
  }
  record->set_guest_history({connection.has_started_guest(), connection.has_unreported_resume()});
  record->set_suspended(true);
  return record;
}

SuspendedExports take_kept_attachments(const std::string& socket_directory,
                                       const std::string& host_name) {
  SuspendedExports exports;
  for (const auto& entry : std::filesystem::directory_iterator(socket_directory)) {
    proto::ExportState state;
    proto::AttachmentRestartState attachment;
    if (entry.path().extension() == ".kept" &&
        state.ParseFromString(read_file(entry.path()).value_or("")) &&
        attachment.ParseFromString(state.attachment_state()) &&
        attachment.identity().host() == host_name) {
      attachment.clear_is_return_requested();  // The guest may have exited since.
      exports[AttachmentId(state.attachment_id())].attachment = {
          VolumeId(state.volume_id()), attachment.SerializeAsString(), state.device_bytes()};
      unlink(entry.path().c_str());
    }
  }
  return exports;
}

}  // namespace remora
