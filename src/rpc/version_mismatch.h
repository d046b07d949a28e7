// The error for a peer with another wire format. Channels and relays report it as kUnavailable, so
// only its text identifies it.
#pragma once

#include <absl/strings/match.h>

namespace remora::rpc {

inline constexpr const char* kVersionMismatchText =
    "the peer runs an incompatible version of remora";

inline bool is_version_mismatch(absl::string_view error_message) {
  return absl::StrContains(error_message, kVersionMismatchText);
}

}  // namespace remora::rpc
