#include "rpc/frame.h"

#include <fmt/core.h>

#include "base/check.h"
#include "rpc/call_failure.h"

namespace remora::rpc {
namespace {

absl::Status check_sizes(size_t body_bytes, size_t data_bytes) {
  const size_t frame_bytes = sizeof(FrameHeader) + body_bytes + data_bytes;
  if (frame_bytes <= kMaxFrameBytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      fmt::format("frame_bytes={} exceeds the limit of {}", frame_bytes, kMaxFrameBytes));
}

uint32_t compute_frame_checksum(FrameHeader header, Bytes body) {
  header.checksum = 0;
  return compute_checksum(body, compute_checksum(view_struct(header)));
}

}  // namespace

absl::Status check_frame_size(Payload payload) {
  return check_sizes(payload.body.size(), payload.count_data_bytes());
}

void write_frame(Stream& stream, const Frame& frame) {
  const auto& [body, data, data_buffers, may_stay_scattered, may_be_held] = frame.payload;
  const bool is_attached = !data_buffers.empty() &&
                           (data_buffers.size() == 1 || may_stay_scattered) &&
                           stream.can_attach_buffers();
  const size_t data_bytes = is_attached ? 0 : frame.payload.count_data_bytes();
  REMORA_CHECK(check_sizes(body.size(), data_bytes).ok());
  FrameHeader header{.version = kFormatVersion,
                     .kind = frame.kind,
                     .code = frame.code,
                     .request_id = frame.request_id.value(),
                     .body_bytes = static_cast<uint32_t>(body.size()),
                     .data_bytes = static_cast<uint32_t>(data_bytes)};
  header.checksum = compute_frame_checksum(header, body);
  stream.reserve_output(sizeof header + body.size() + data_bytes);
  stream.write(view_struct(header));
  if (!body.empty()) stream.write(body);
  if (is_attached) return stream.attach_buffers(data_buffers);
  if (!data.empty() && data_buffers.empty()) stream.write(data);
  for (const Buffer& buffer : data_buffers) stream.write_buffer(buffer);
}

absl::StatusOr<std::optional<Frame>> consume_frame(Bytes& input) {
  Bytes remaining = input;
  const std::optional<FrameHeader> header = consume_struct<FrameHeader>(remaining);
  if (!header) return std::nullopt;
  if (header->version != kFormatVersion) {
    return make_typed_error(absl::StatusCode::kUnimplemented, kVersionMismatch,
                            fmt::format("frame has format_version={}, expected {}: the peer runs "
                                        "an incompatible version of remora",
                                        header->version, kFormatVersion));
  }
  if (absl::Status status = check_sizes(header->body_bytes, header->data_bytes); !status.ok()) {
    return status;
  }
  const size_t payload_bytes = header->body_bytes + header->data_bytes;
  if (remaining.size() < payload_bytes) return std::nullopt;

  const Payload payload{remaining.first(header->body_bytes),
                        remaining.subspan(header->body_bytes, header->data_bytes)};
  const uint32_t checksum = compute_frame_checksum(*header, payload.body);
  if (header->checksum != checksum) {
    return absl::DataLossError(
        fmt::format("frame has checksum={:#010x}, expected {:#010x}", header->checksum, checksum));
  }
  if (header->kind < FrameKind::kRequest || header->kind > FrameKind::kRejection) {
    return absl::InvalidArgumentError(
        fmt::format("frame has unknown kind={}", static_cast<int>(header->kind)));
  }
  input = remaining.subspan(payload_bytes);
  return Frame{header->kind, header->code, RequestId(header->request_id), payload};
}

absl::StatusOr<std::optional<Frame>> consume_frame(Bytes& input, Stream& stream,
                                                   std::vector<Buffer>& buffers) {
  buffers.clear();
  absl::StatusOr<std::optional<Frame>> result = consume_frame(input);
  if (!result.ok()) return result;
  if (std::optional<Frame>& frame = *result) {
    stream.take_attached_buffers(input.size(), buffers);
    frame->payload.data_buffers = buffers;
    if (buffers.size() == 1) frame->payload.data = buffers[0].bytes();
  }
  return result;
}

void write_error(Stream& stream, FrameKind kind, RequestId request_id, const absl::Status& error) {
  REMORA_CHECK(!error.ok());
  const std::string body = serialize_error(error).substr(0, kMaxFrameBytes - sizeof(FrameHeader));
  write_frame(stream, {kind, static_cast<uint16_t>(error.code()), request_id, {view_text(body)}});
}

absl::Status decode_error(const Frame& frame) {
  const Bytes body = frame.payload.body;
  return parse_error(frame.code, {reinterpret_cast<const char*>(body.data()), body.size()});
}

}  // namespace remora::rpc
