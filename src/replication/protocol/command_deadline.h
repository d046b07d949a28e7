// The time from which a host no longer begins a command, because its client may have given up.
#pragma once

#include "proto/host_control.pb.h"
#include "replication/protocol/host_context.h"

namespace remora {

// A request without a deadline never expires. One for an earlier boot has expired.
template <class Request>
Instant get_deadline(const HostContext& host, const Request& request) {
  if (!request.has_deadline()) return Instant::max();
  const proto::HostTime& deadline = request.deadline();
  return deadline.boot_count() == host.boot_count ? Instant(Duration(deadline.clock_ns()))
                                                  : Instant::min();
}

inline absl::Status make_expired_error() {
  return absl::AbortedError("the command expired before it began");
}

}  // namespace remora
