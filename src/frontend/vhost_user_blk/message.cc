#include "frontend/vhost_user_blk/message.h"

#include <fmt/core.h>

#include "base/status_macros.h"

namespace remora::vhost {

static_assert(sizeof(MemoryTableHeader) + kMaxRegionCount * sizeof(MemoryRegion) <=
              kMaxMessagePayloadBytes);

absl::Status validate_header(const MessageHeader& header) {
  if ((header.flags & kFlagVersionMask) != kFlagVersion) {
    return absl::InvalidArgumentError(
        fmt::format("message has flags={:#x}, expected protocol version 1", header.flags));
  }
  if (header.payload_bytes > kMaxMessagePayloadBytes) {
    return absl::InvalidArgumentError(fmt::format("payload_bytes={} exceeds the maximum of {}",
                                                  header.payload_bytes, kMaxMessagePayloadBytes));
  }
  return absl::OkStatus();
}

absl::Status validate_descriptor_count(size_t descriptor_count) {
  if (descriptor_count <= kMaxRegionCount) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("descriptor_count={} exceeds the maximum of {}",
                                                descriptor_count, kMaxRegionCount));
}

Message& Message::append(Bytes bytes) {
  payload.insert(payload.end(), bytes.begin(), bytes.end());
  header.payload_bytes = payload.size();
  return *this;
}

absl::StatusOr<SharedDescriptor> Message::get_descriptor() const {
  if (descriptors.size() == 1) return descriptors.front();
  return absl::InvalidArgumentError(
      fmt::format("descriptor_count={}, expected 1", descriptors.size()));
}

absl::Status Message::make_short_payload_error(size_t expected_bytes) const {
  return absl::InvalidArgumentError(
      fmt::format("payload_bytes={}, expected {}", payload.size(), expected_bytes));
}

std::vector<std::byte> encode_message(const Message& message) {
  std::vector<std::byte> bytes(sizeof(MessageHeader) + message.payload.size());
  copy_bytes(view_struct(message.header), bytes.data());
  copy_bytes(message.payload, bytes.data() + sizeof(MessageHeader));
  return bytes;
}

absl::Status send_message(int socket, const Message& message) {
  return send_with_descriptors(socket, encode_message(message), message.descriptors);
}

absl::StatusOr<std::optional<Message>> MessageReader::read_message(int socket) {
  while (true) {
    const bool has_header = received_bytes_ >= sizeof(MessageHeader);
    const MutableBytes missing =
        has_header ? MutableBytes(message_.payload).subspan(received_bytes_ - sizeof(MessageHeader))
                   : view_mutable_struct(message_.header).subspan(received_bytes_);
    if (missing.empty()) {
      received_bytes_ = 0;
      return std::exchange(message_, {});
    }
    REMORA_ASSIGN_OR_RETURN(const size_t size_bytes,
                            receive_with_descriptors(socket, missing, message_.descriptors));
    if (size_bytes == 0) return std::nullopt;
    REMORA_RETURN_IF_ERROR(validate_descriptor_count(message_.descriptors.size()));
    received_bytes_ += size_bytes;
    if (received_bytes_ == sizeof(MessageHeader)) {
      REMORA_RETURN_IF_ERROR(validate_header(message_.header));
      message_.payload.resize(message_.header.payload_bytes);
    }
  }
}

}  // namespace remora::vhost
