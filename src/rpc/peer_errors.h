// The kAborted errors of src/proto/peer.proto on which a caller acts. Without a reason, kAborted
// proves nothing: the request was overtaken, and may be decided again from the current record.
#pragma once

#include "base/error.h"

namespace remora::rpc {

// The sender's epoch is below the one that the member has promised.
inline constexpr ErrorReason kEpochFenced("epoch_fenced");
// The source has released the volume to the caller's attachment, which may therefore take over.
inline constexpr ErrorReason kVolumeReleased("volume_released");
// The member has not stored `required_revision`, but a retry is expected to succeed. With
// kFailedPrecondition: a deletion has changed nothing, because too few members have answered.
inline constexpr ErrorReason kConfirmationPending("confirmation_pending");

inline absl::Status make_aborted_error(ErrorReason reason, std::string_view message) {
  return make_typed_error(absl::StatusCode::kAborted, reason, message);
}

}  // namespace remora::rpc
