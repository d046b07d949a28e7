// vhost-user messages, and their transfer over a Unix socket.
#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "frontend/vhost_user_blk/protocol.h"
#include "os/descriptor_passing.h"

namespace remora::vhost {

inline constexpr size_t kMaxMessagePayloadBytes = sizeof(ConfigRange) + kMaxConfigBytes;

struct Message {
  MessageHeader header;
  std::vector<std::byte> payload;
  std::vector<SharedDescriptor> descriptors;

  // Appends `value` to the payload.
  template <PackedStruct T>
  Message& append(const T& value) {
    return append(view_struct(value));
  }
  Message& append(Bytes bytes);

  // Returns the T at `offset_bytes` of the payload.
  template <PackedStruct T>
  absl::StatusOr<T> parse(size_t offset_bytes = 0) const {
    Bytes bytes = Bytes(payload).subspan(std::min(offset_bytes, payload.size()));
    if (const std::optional<T> value = consume_struct<T>(bytes)) return *value;
    return make_short_payload_error(offset_bytes + sizeof(T));
  }

  // Fails unless exactly one descriptor is attached.
  absl::StatusOr<SharedDescriptor> get_descriptor() const;

 private:
  absl::Status make_short_payload_error(size_t expected_bytes) const;
};

absl::Status validate_header(const MessageHeader& header);
absl::Status validate_descriptor_count(size_t descriptor_count);
// Returns the header and the payload.
std::vector<std::byte> encode_message(const Message& message);

// Never blocks. Fails if the socket does not accept the whole message: a client has at most one
// request outstanding, so its socket is never full.
absl::Status send_message(int socket, const Message& message);

// Assembles a client's incoming messages, without reading past the end of one.
class MessageReader {
 public:
  // Never blocks. Returns nothing while the message is incomplete, and kUnavailable once the peer
  // has closed the socket.
  absl::StatusOr<std::optional<Message>> read_message(int socket);

 private:
  Message message_;
  size_t received_bytes_ = 0;
};

}  // namespace remora::vhost
