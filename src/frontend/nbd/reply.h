// Encoding of transmission replies. Each is one simple reply or one final chunk.
#pragma once

#include <span>

#include "frontend/nbd/request.h"
#include "io/block_device.h"
#include "io/network.h"

namespace remora::nbd {

// A BLOCK_STATUS reply has at most this many extents; the client asks again for the rest.
inline constexpr size_t kMaxReplyExtents = 4096;

// `data` is empty unless the request is a READ.
void send_success(Stream& stream, const Features& features, const RequestHeader& request,
                  const Buffer& data = {});

// Only a structured reply can carry the message.
void send_error(Stream& stream, const Features& features, const RequestHeader& request,
                const RequestError& error);

// `extents` describe a non-empty prefix of the request's range.
void send_extents(Stream& stream, const RequestHeader& request,
                  std::span<const AllocationExtent> extents);

}  // namespace remora::nbd
