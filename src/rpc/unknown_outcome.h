// The error of a request that may have been applied. It keeps its code, so that callers with
// idempotent requests still resend them, and only its text identifies it.
#pragma once

#include <absl/status/status.h>
#include <absl/strings/match.h>

#include <string>

namespace remora::rpc {

inline constexpr const char* kUnknownOutcomeSuffix =
    "; the request may have been applied, so check with `volume show` or `status`";

inline bool has_unknown_outcome(const absl::Status& status) {
  return absl::EndsWith(status.message(), kUnknownOutcomeSuffix);
}

// Changes only kUnavailable and kDeadlineExceeded.
inline absl::Status annotate_unknown_outcome(const absl::Status& status) {
  if (!absl::IsUnavailable(status) && !absl::IsDeadlineExceeded(status)) return status;
  if (has_unknown_outcome(status)) return status;
  return {status.code(), std::string(status.message()) + kUnknownOutcomeSuffix};
}

}  // namespace remora::rpc
