#pragma once

#include <absl/status/status.h>

#include <map>
#include <memory>

#include "io/event_loop.h"
#include "proto/host_control.pb.h"
#include "rpc/channel.h"
#include "rpc/server.h"

namespace remora::placement {

// How long a client waits for a silent service, less 10% for clock rates that differ.
inline constexpr Duration kClientTimeout =
    rpc::Channel::kSilenceTimeout * rpc::kMinClockRatePercent / 100;

// A host's clock, as its last report showed it.
struct HostClock {
  // Returns a reading that the host's clock reaches no later than `time` on this one.
  proto::HostTime convert_time(Instant time) const {
    proto::HostTime converted = reading;
    const rpc::ClockSample sample{Instant(Duration(reading.clock_ns())), receive_time};
    converted.set_clock_ns(sample.convert_time(time).time_since_epoch().count());
    return converted;
  }

  proto::HostTime reading;
  Instant receive_time;
};

// By command id. A responder expires when its command ends.
using CommandResponders = std::map<uint64_t, std::weak_ptr<rpc::Responder>>;

// Created when a command arrives. Once its client may have given up, the command begins no change:
// not here, whatever paused this process, and not on a host that its request reaches late.
class CommandDeadline {
 public:
  explicit CommandDeadline(EventLoop& loop)
      : loop_(&loop), time_(loop.get_time() + kClientTimeout) {}
  // `responders` outlives this object.
  CommandDeadline(EventLoop& loop, Instant client_deadline, const CommandResponders& responders,
                  uint64_t command_id)
      : loop_(&loop),
        time_(std::min(client_deadline, loop.get_time() + kClientTimeout)),
        responders_(&responders),
        command_id_(command_id) {}

  // A connection that is accepted after a pause can deliver an old request together with its close.
  Instant get_time() const { return is_client_disconnected() ? time_ - 2 * kClientTimeout : time_; }
  uint64_t get_command_id() const { return command_id_; }
  absl::Status check() const {
    return loop_->get_time() < get_time() ? absl::OkStatus() : rpc::make_expired_command_error();
  }
  bool is_client_disconnected() const {
    if (responders_ == nullptr || !responders_->contains(command_id_)) return false;
    const auto responder = responders_->at(command_id_).lock();
    return responder && responder->get_caller().name.empty();
  }

 private:
  EventLoop* loop_;
  Instant time_;
  const CommandResponders* responders_ = nullptr;
  uint64_t command_id_ = 0;
};

}  // namespace remora::placement
