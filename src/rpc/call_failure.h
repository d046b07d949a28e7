// The error of a call that got no answer from its handler: the connection failed, the call timed
// out, or the RPC layer rejected it. That property is local, and no failure frame carries it.
#pragma once

#include "base/error.h"

namespace remora::rpc {

// The peer has another wire format.
inline constexpr ErrorReason kVersionMismatch("version_mismatch");
// The handler's own call to a host got no answer.
inline constexpr ErrorReason kHostUnreachable("host_unreachable");

// Returns `cause` with the method and the peer before its message.
absl::Status make_call_failure(const absl::Status& cause, std::string_view method_name,
                               std::string_view peer_name);
bool is_call_failure(const absl::Status& status);
// Reverses make_call_failure(). Returns any other status unchanged.
absl::Status get_call_failure_cause(absl::Status status);

}  // namespace remora::rpc
