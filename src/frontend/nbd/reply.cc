#include "frontend/nbd/reply.h"

#include <algorithm>

#include "base/check.h"

namespace remora::nbd {
namespace {

// Writes a chunk up to its variable part, which has `suffix_bytes`.
template <class Prefix>
void begin_chunk(Stream& stream, const RequestHeader& request, ChunkType type, const Prefix& prefix,
                 size_t suffix_bytes) {
  const auto length_bytes = static_cast<uint32_t>(sizeof(prefix) + suffix_bytes);
  stream.write(view_struct(
      ChunkHeader{.type = type, .cookie = request.cookie, .length_bytes = length_bytes}));
  stream.write(view_struct(prefix));
}

}  // namespace

void send_success(Stream& stream, const Features& features, const RequestHeader& request,
                  const Buffer& data) {
  if (features.has_structured_replies && data.size() > 0) {
    begin_chunk(stream, request, ChunkType::kOffsetData, request.offset_bytes, data.size());
  } else {
    stream.write(view_struct(SimpleReplyHeader{.cookie = request.cookie}));
  }
  if (data.size() > 0) stream.write_buffer(data);
}

void send_error(Stream& stream, const Features& features, const RequestHeader& request,
                const RequestError& error) {
  if (!features.has_structured_replies) {
    stream.write(view_struct(SimpleReplyHeader{.error = error.code, .cookie = request.cookie}));
    return;
  }
  const ErrorPrefix prefix{error.code, static_cast<uint16_t>(error.message.size())};
  begin_chunk(stream, request, ChunkType::kError, prefix, error.message.size());
  stream.write(view_text(error.message));
}

void send_extents(Stream& stream, const RequestHeader& request,
                  std::span<const AllocationExtent> extents) {
  REMORA_CHECK(!extents.empty());
  const size_t max_count = (request.flags & kCommandFlagReqOne) != 0 ? 1 : kMaxReplyExtents;
  extents = extents.first(std::min(extents.size(), max_count));
  begin_chunk(stream, request, ChunkType::kBlockStatus, BigEndian(kAllocationContextId),
              extents.size() * sizeof(ExtentDescriptor));
  uint64_t remaining_bytes = request.length_bytes;
  for (const AllocationExtent& extent : extents) {
    REMORA_CHECK(extent.size_bytes > 0);
    REMORA_CHECK_LE(extent.size_bytes, remaining_bytes);
    remaining_bytes -= extent.size_bytes;
    stream.write(view_struct(ExtentDescriptor{static_cast<uint32_t>(extent.size_bytes),
                                              extent.is_hole ? kStateHole | kStateZero : 0}));
  }
}

}  // namespace remora::nbd
