// What every frontend requires of a request, and how much a connection may have in flight.
#pragma once

#include <absl/status/status.h>

#include "base/types.h"

namespace remora {

// The most data that one read or write transfers.
inline constexpr uint32_t kMaxPayloadBytes = 32 * kMiB;
// A connection that has reached either limit accepts no request until one completes.
inline constexpr size_t kMaxRequestsInFlight = 512;
inline constexpr size_t kMaxBufferedBytes = kMaxPayloadBytes;

struct RequestRange {
  uint64_t offset_bytes = 0;
  uint64_t length_bytes = 0;
  bool has_payload = false;
};

// Returns OK if `range` meets BlockDevice's contract, kOutOfRange if it ends past `device_bytes`,
// and otherwise kInvalidArgument.
absl::Status validate_range(RequestRange range, uint64_t device_bytes);

}  // namespace remora
