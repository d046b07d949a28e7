// The unit of every RPC connection: a fixed header, a body and block data (docs/wire-format.md).
#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/bytes.h"
#include "base/types.h"
#include "io/network.h"

namespace remora::rpc {

inline constexpr uint8_t kFormatVersion = 3;
inline constexpr size_t kMaxFrameBytes = 16 * kMiB;
inline constexpr uint16_t kKeepaliveMethodId = 0;
inline constexpr uint16_t kPollingMethodId = 0xFFFD;  // See PollingRequests. It gets no answer.
inline constexpr uint16_t kRouteMethodId = 0xFFFE;    // Its body is a Route. It gets no answer.
inline constexpr uint16_t kClockReplyCode = 1;        // The reply's data is the server's clock.

// Chosen by the caller. Zero refers to the connection instead of a call.
using RequestId = StrongInteger<struct RequestIdTag>;

// Views, valid only during the call that receives them.
struct Payload {
  Bytes body;
  Bytes data{};  // Has its own per-block checksums, so the frame's checksum omits it.
  // A sender may give the data as buffers that never change again, to save a copy; `data` is then
  // ignored. A receiver in the same process gets a single buffer in both fields.
  std::span<const Buffer> data_buffers{};
  // Such a receiver then gets several buffers by reference too, and an empty `data`.
  bool may_stay_scattered = false;
  // A request may wait up to Channel::kMaxHoldDuration for later ones, to share their system call.
  bool may_be_held = false;

  // Returns the received `data`, aligned for O_DIRECT. Copies it unless it came as one buffer.
  Buffer share_data() const {
    return data_buffers.size() == 1 ? data_buffers[0] : Buffer::copy_from(data);
  }

  size_t count_data_bytes() const {
    size_t size_bytes = data_buffers.empty() ? data.size() : 0;
    for (const Buffer& buffer : data_buffers) size_bytes += buffer.size();
    return size_bytes;
  }
};

enum class FrameKind : uint8_t {
  kRequest = 1,    // `code` is the method's id.
  kReply = 2,      // `code` is zero, or kClockReplyCode.
  kFailure = 3,    // A handler's error: `code` is an absl::StatusCode; see serialize_error().
  kRejection = 4,  // As kFailure, but from the RPC layer.
};

struct FrameHeader {
  uint8_t version;
  FrameKind kind;
  uint16_t code;
  uint32_t checksum;  // CRC32C of the header, with this field zero, and the body.
  uint64_t request_id;
  uint32_t body_bytes;
  uint32_t data_bytes;
};
static_assert(sizeof(FrameHeader) == 24);

struct Frame {
  FrameKind kind = FrameKind::kRequest;
  uint16_t code = 0;
  RequestId request_id;
  Payload payload;
};

// Fails with kResourceExhausted if a frame with `payload` would exceed kMaxFrameBytes.
absl::Status check_frame_size(Payload payload);

// Requires that check_frame_size() accepts the payload.
void write_frame(Stream& stream, const Frame& frame);

// Removes one frame from the front of `input`; its payload refers to `input`'s memory. Returns
// nothing if the frame is incomplete. After an error the connection must be closed.
absl::StatusOr<std::optional<Frame>> consume_frame(Bytes& input);
// The same for the rest of the input that `stream` has presented. The payload may also refer to
// `buffers`, whose contents it replaces.
absl::StatusOr<std::optional<Frame>> consume_frame(Bytes& input, Stream& stream,
                                                   std::vector<Buffer>& buffers);

// For a frame of kind kFailure or kRejection. An error above kMaxFrameBytes is truncated.
void write_error(Stream& stream, FrameKind kind, RequestId request_id, const absl::Status& error);
absl::Status decode_error(const Frame& frame);

}  // namespace remora::rpc
