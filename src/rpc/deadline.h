// A command states, on its server's clock, when its caller may give up. No delay of the request can
// extend that time, as it would extend one that counts from the arrival.
#pragma once

#include <absl/status/status.h>

#include <optional>

#include "base/bytes.h"
#include "io/event_loop.h"

namespace remora::rpc {

// The clock of a peer runs at least this fast, in percent of the local one's rate.
inline constexpr int kMinClockRatePercent = 90;

// A reading of a peer's clock.
struct ClockSample {
  // Returns a reading that the peer's clock reaches no later than `time` on the local one.
  Instant convert_time(Instant time) const {
    return peer_time + (time - receive_time) / 100 * kMinClockRatePercent;
  }

  Instant peer_time;
  Instant receive_time;
};

inline absl::Status make_expired_command_error() {
  return absl::UnavailableError("the command expired before it began");
}

// In a frame's data, a time is a 64-bit count of nanoseconds.
inline Bytes view_time(const Instant& time) { return std::as_bytes(std::span(&time, 1)); }
inline std::optional<Instant> parse_time(Bytes data) {
  return data.size() == sizeof(int64_t)
             ? std::optional(Instant(Duration(*consume_struct<int64_t>(data))))
             : std::nullopt;
}

}  // namespace remora::rpc
