// The error of a request that may have been applied. It keeps its code, so that callers with
// idempotent requests still resend them.
#pragma once

#include "base/error.h"

namespace remora::rpc {

inline bool has_unknown_outcome(const absl::Status& status) {
  return get_outcome(status) == ErrorOutcome::kUnknown;
}

inline bool is_transient_error(const absl::Status& status) {
  return absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status);
}

// For an error that follows an attempt at a change. Any but a transient one is a refusal, and stays
// unchanged.
inline absl::Status annotate_unknown_outcome(const absl::Status& status) {
  return is_transient_error(status) ? set_outcome(status, ErrorOutcome::kUnknown) : status;
}

}  // namespace remora::rpc
