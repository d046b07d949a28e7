#pragma once

#include <absl/status/status.h>

#include <functional>

#include "io/event_loop.h"
#include "proto/host_control.pb.h"
#include "rpc/channel.h"

namespace remora::placement {

// How long a client waits for a silent service, less 10% for clock rates that differ.
inline constexpr Duration kClientTimeout =
    rpc::Channel::kKeepaliveInterval * rpc::Channel::kMaxSilentIntervals * 9 / 10;

// A host's clock, as its last report showed it.
struct HostClock {
  // Returns a reading that the host's clock reaches no later than `time` on this one.
  proto::HostTime convert_time(Instant time) const {
    proto::HostTime converted = reading;
    converted.set_clock_ns(reading.clock_ns() + ((time - receive_time) * 9 / 10).count());
    return converted;
  }

  proto::HostTime reading;
  Instant receive_time;
};

// Created when a command arrives. Once its client may have given up, the command begins no change:
// not here, whatever paused this process, and not on a host that its request reaches late.
class CommandDeadline {
 public:
  explicit CommandDeadline(
      EventLoop& loop, std::function<bool()> is_disconnected = [] { return false; })
      : loop_(&loop),
        arrival_time_(loop.get_time()),
        is_disconnected_(std::move(is_disconnected)) {}

  // A connection that is accepted after a pause can deliver an old request together with its close.
  Instant get_time() const {
    return is_disconnected_() ? arrival_time_ - kClientTimeout : arrival_time_ + kClientTimeout;
  }
  absl::Status check() const {
    return loop_->get_time() < get_time()
               ? absl::OkStatus()
               : absl::UnavailableError("the command expired before it began");
  }

 private:
  EventLoop* loop_;
  Instant arrival_time_;
  std::function<bool()> is_disconnected_;
};

}  // namespace remora::placement
