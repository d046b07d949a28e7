#include "frontend/common/request_limits.h"

namespace remora {

absl::Status validate_range(RequestRange range, uint64_t device_bytes) {
  const auto [offset_bytes, length_bytes, has_payload] = range;
  if (length_bytes == 0) return absl::InvalidArgumentError("length_bytes is 0");
  if (has_payload && length_bytes > kMaxPayloadBytes) {
    return absl::InvalidArgumentError(fmt::format(
        "length_bytes={} exceeds the maximum payload of {}", length_bytes, kMaxPayloadBytes));
  }
  if (offset_bytes > device_bytes || length_bytes > device_bytes - offset_bytes) {
    return absl::OutOfRangeError(
        fmt::format("offset_bytes={} length_bytes={} is past the end of the volume (size_bytes={})",
                    offset_bytes, length_bytes, device_bytes));
  }
  if (offset_bytes % kSectorBytes != 0 || length_bytes % kSectorBytes != 0) {
    return absl::InvalidArgumentError(
        fmt::format("offset_bytes={} length_bytes={} is not aligned to {} bytes", offset_bytes,
                    length_bytes, kSectorBytes));
  }
  return absl::OkStatus();
}

}  // namespace remora
