// The time from which a host no longer begins a command, because its client may have given up.
#pragma once

#include <optional>

#include "proto/host_control.pb.h"
#include "replication/protocol/host_context.h"

namespace remora {

inline proto::HostTime get_host_time(const HostContext& host) {
  proto::HostTime time;
  time.set_boot_count(host.boot_count);
  time.set_clock_ns(host.loop.get_time().time_since_epoch().count());
  return time;
}

// A request without a deadline never expires. One for an earlier boot has expired.
template <class Request>
Instant get_deadline(const HostContext& host, const Request& request) {
  if (!request.has_deadline()) return Instant::max();
  const proto::HostTime& deadline = request.deadline();
  return deadline.boot_count() == host.boot_count ? Instant(Duration(deadline.clock_ns()))
                                                  : Instant::min();
}

// What limits the changes that a host begins for a command. The default is that of no command.
struct CommandContext {
  Instant deadline = Instant::max();
  std::optional<proto::CommandToken> token{};
};

template <class Request>
CommandContext get_command_context(const HostContext& host, const Request& request) {
  return {get_deadline(host, request),
          request.has_token() ? std::optional(request.token()) : std::nullopt};
}

inline absl::Status make_expired_error() {
  return absl::AbortedError("the command expired before it began");
}

inline absl::Status make_missing_token_error() {
  return absl::AbortedError("the command has to change the volume's record; repeat it");
}

// Fails with kAborted if `request` has expired, or was decided for another owner than `record` has.
template <class Request>
absl::Status check_command_is_current(const HostContext& host, const Request& request,
                                      const proto::VolumeRecord& record) {
  if (host.loop.get_time() >= get_deadline(host, request)) return make_expired_error();
  const proto::Ownership& observed = request.observed_ownership();
  if (!request.has_observed_ownership() ||
      (observed.epoch() == record.epoch() &&
       observed.successor_id() == record.successor().attachment().id())) {
    return absl::OkStatus();
  }
  return absl::AbortedError(
      fmt::format("the owner or the prepared migration of volume {} changed during the command",
                  record.name()));
}

}  // namespace remora
