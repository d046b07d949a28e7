#include "frontend/exporter/suspended_exports.h"

#include <sys/mman.h>
#include <sys/socket.h>

#include "base/status_macros.h"
#include "frontend/exporter/legacy_connections.h"
#include "network/sockets.h"
#include "os/files.h"
#include "os/release_queue.h"
#include "os/system_error.h"
#include "proto/restart.pb.h"

namespace remora {
namespace {

using CommittedRanges = google::protobuf::RepeatedPtrField<proto::CommittedBlockRange>;

constexpr size_t kMaxInlineBytes = 4 * kKiB;
constexpr const char* kFileName = "remora-restart";

absl::StatusOr<SharedDescriptor> create_memory_file(std::string_view content) {
  FileDescriptor file(memfd_create(kFileName, MFD_CLOEXEC));
  if (!file.is_open()) return make_errno_status("cannot create a memory file");
  REMORA_RETURN_IF_ERROR(write_content(file, kFileName, content));
  if (lseek(file.get(), 0, SEEK_SET) != 0) return make_errno_status("cannot rewind a memory file");
  return share_descriptor(std::move(file));
}

// The first descriptor is a memory file with the RestartState.
class DescriptorList {
 public:
  uint32_t add_descriptor(SharedDescriptor descriptor) {
    descriptors.push_back(std::move(descriptor));
    return descriptors.size() - 1;
  }
  absl::StatusOr<SharedDescriptor> get_descriptor(uint32_t index) const {
    return get_listed_descriptor(descriptors, index);
  }
  // Frees `content`.
  absl::StatusOr<uint32_t> add_file(std::string& content) {
    REMORA_ASSIGN_OR_RETURN(auto file, create_memory_file(std::exchange(content, {})));
    return add_descriptor(std::move(file));
  }
  // Frees the file.
  absl::StatusOr<std::string> take_file_content(uint32_t index) {
    REMORA_RETURN_IF_ERROR(get_descriptor(index).status());
    return read_content(*std::exchange(descriptors[index], share_descriptor({})), kFileName);
  }

  std::vector<SharedDescriptor> descriptors;
};

CommittedRanges encode_committed_blocks(const CommittedBlocksByRequest& committed_blocks) {
  CommittedRanges ranges;
  for (const auto& [key, blocks] : committed_blocks) {
    for (const auto& [begin, end] : blocks.intervals()) {
      proto::CommittedBlockRange& range = *ranges.Add();
      range.set_request_key(key);
      range.set_begin_block(begin.value());
      range.set_end_block(end.value());
    }
  }
  return ranges;
}

CommittedBlocksByRequest decode_committed_blocks(const CommittedRanges& ranges) {
  CommittedBlocksByRequest committed_blocks;
  for (const proto::CommittedBlockRange& range : ranges) {
    committed_blocks[range.request_key()].add(BlockIndex(range.begin_block()),
                                              BlockIndex(range.end_block()));
  }
  return committed_blocks;
}

absl::Status encode_export(SuspendedExport& suspended, proto::ExportState& state,
                           DescriptorList& list) {
  state.set_volume_id(suspended.attachment.volume_id.value());
  state.set_attachment_state(suspended.attachment.state);
  state.set_device_bytes(suspended.attachment.size_bytes);
  for (auto& [features, stream, repeated_requests] : suspended.nbd_connections) {
    proto::NbdConnectionState& connection = *state.add_nbd_connections();
    connection.set_socket_index(list.add_descriptor(share_descriptor(std::move(stream.socket))));
    connection.set_has_structured_replies(features.has_structured_replies);
    connection.set_has_allocation_context(features.has_allocation_context);
    *connection.mutable_committed_blocks() =
        encode_committed_blocks(repeated_requests.committed_blocks);
    connection.set_repeated_request_count(repeated_requests.request_count);
    connection.set_is_in_handshake(features.is_incomplete);
    if (features.client_flags) connection.set_client_flags(*features.client_flags);
    if (stream.input.size() > kMaxInlineBytes) {
      REMORA_ASSIGN_OR_RETURN(const uint32_t index, list.add_file(stream.input));
      connection.set_input_file_index(index);
    }
    if (stream.output.size() > kMaxInlineBytes) {
      REMORA_ASSIGN_OR_RETURN(const uint32_t index, list.add_file(stream.output));
      connection.set_output_file_index(index);
    }
    connection.set_input(std::move(stream.input));
    connection.set_output(std::move(stream.output));
  }
  return absl::OkStatus();
}

absl::StatusOr<SuspendedExport> decode_export(const proto::ExportState& state,
                                              DescriptorList& list) {
  SuspendedExport suspended{
      .attachment = {VolumeId(state.volume_id()), state.attachment_state(), state.device_bytes()}};
  for (const proto::NbdConnectionState& connection : state.nbd_connections()) {
    REMORA_ASSIGN_OR_RETURN(const auto shared, list.get_descriptor(connection.socket_index()));
    REMORA_ASSIGN_OR_RETURN(FileDescriptor socket, duplicate_descriptor(*shared));
    set_client_socket_closer(socket, ReleaseQueue::create());
    suspended.nbd_connections.push_back(
        {{connection.has_structured_replies(), connection.has_allocation_context()},
         {std::move(socket), connection.input(), connection.output()}});
    auto& [features, stream, repeated_requests] = suspended.nbd_connections.back();
    repeated_requests = {connection.repeated_request_count(),
                         decode_committed_blocks(connection.committed_blocks())};
    features.is_incomplete = connection.is_in_handshake();
    if (connection.has_client_flags()) features.client_flags = connection.client_flags();
    if (connection.has_input_file_index()) {
      REMORA_ASSIGN_OR_RETURN(stream.input, list.take_file_content(connection.input_file_index()));
    }
    if (connection.has_output_file_index()) {
      REMORA_ASSIGN_OR_RETURN(stream.output,
                              list.take_file_content(connection.output_file_index()));
    }
  }
  for (const proto::VhostUserConnectionState& connection : state.vhost_user_connections()) {
    REMORA_ASSIGN_OR_RETURN(suspended.legacy_connections.emplace_back(),
                            convert_legacy_connection(connection, list.descriptors));
  }
  return suspended;
}

}  // namespace

absl::StatusOr<SharedDescriptor> pack_restart_state(RestartState restart_state) {
  DescriptorList list{{nullptr}};
  proto::RestartState state;
  if (restart_state.connection_store)
    state.set_connection_store_index(list.add_descriptor(restart_state.connection_store));
  for (auto& [attachment_id, suspended] : restart_state.exports) {
    proto::ExportState& export_state = *state.add_exports();
    export_state.set_attachment_id(attachment_id.value());
    REMORA_RETURN_IF_ERROR(encode_export(suspended, export_state, list));
  }
  REMORA_ASSIGN_OR_RETURN(list.descriptors[0], create_memory_file(state.SerializeAsString()));
  REMORA_ASSIGN_OR_RETURN(auto sockets, open_socket_pair());
  for (std::span rest(list.descriptors); !rest.empty();) {
    const size_t count = std::min(rest.size(), kMaxDescriptorsPerMessage);
    REMORA_RETURN_IF_ERROR(
        send_with_descriptors(sockets.first.get(), view_struct(std::byte{}), rest.first(count)));
    rest = rest.subspan(count);
  }
  if (shutdown(sockets.first.get(), SHUT_WR) != 0) return make_errno_status("shutdown");
  return share_descriptor(std::move(sockets.second));
}

absl::StatusOr<RestartState> unpack_restart_state(const FileDescriptor& socket) {
  if (SharedState::is_handle(socket)) {
    REMORA_ASSIGN_OR_RETURN(FileDescriptor handle, duplicate_descriptor(socket));
    return RestartState{.connection_store = share_descriptor(std::move(handle))};
  }
  DescriptorList list;
  for (std::byte unused{};;) {
    const absl::StatusOr<size_t> size_bytes =
        receive_with_descriptors(socket.get(), view_mutable_struct(unused), list.descriptors);
    if (absl::IsUnavailable(size_bytes.status()) || size_bytes.value_or(1) == 0) break;
    REMORA_RETURN_IF_ERROR(size_bytes.status());
  }
  proto::RestartState state;
  if (!list.descriptors.empty() && !state.ParseFromFileDescriptor(list.descriptors[0]->get())) {
    return absl::DataLossError("the connection state is malformed");
  }
  RestartState restart_state;
  for (const proto::ExportState& export_state : state.exports()) {
    REMORA_ASSIGN_OR_RETURN(restart_state.exports[AttachmentId(export_state.attachment_id())],
                            decode_export(export_state, list));
  }
  if (state.has_connection_store_index()) {
    REMORA_ASSIGN_OR_RETURN(restart_state.connection_store,
                            list.get_descriptor(state.connection_store_index()));
  }
  return restart_state;
}

absl::StatusOr<SharedDescriptor> get_listed_descriptor(
    std::span<const SharedDescriptor> descriptors, uint32_t index) {
  if (index < descriptors.size()) return descriptors[index];
  return absl::DataLossError(
      fmt::format("descriptor index={} exceeds descriptor_count={}", index, descriptors.size()));
}

}  // namespace remora
