#include "rpc/relay.h"

#include <algorithm>

#include "rpc/call_failure.h"

namespace remora::rpc {

Relay::Relay(EventLoop& loop, std::vector<std::unique_ptr<Channel>> servers)
    : loop_(loop),
      channels_(std::move(servers)),
      leader_(channels_.at(0).get()),
      check_timer_(loop) {
  server_.set_default_handler([this](uint16_t method_id, Payload request, Responder responder) {
    forward_call(method_id, request, std::move(responder));
  });
  check_leaders();
}

void Relay::check_leaders() {
  check_timer_.start(kLeaderCheckInterval, [this] { check_leaders(); });
  for (const std::unique_ptr<Channel>& channel : channels_) {
    channel->call_raw(kCheckLeader, {}, kLeaderCheckInterval,
                      [this, checked = channel.get()](const absl::Status& status, Payload) {
                        if (status.ok()) leader_ = checked;
                      });
  }
}

void Relay::forward_call(uint16_t method_id, Payload request, Responder responder) {
  if (pending_call_count_ == kMaxPendingCalls) {
    return responder.fail(
        set_outcome(absl::UnavailableError(
                        fmt::format("the relay already has {} pending calls", pending_call_count_)),
                    ErrorOutcome::kNotApplied));
  }
  ++pending_call_count_;
  auto done = [this, responder = std::move(responder)](const absl::Status& status,
                                                       Payload reply) mutable {
    --pending_call_count_;
    if (status.ok()) return responder.reply(reply);
    responder.send_error(is_call_failure(status) ? FrameKind::kRejection : FrameKind::kFailure,
                         set_outcome(get_call_failure_cause(status), get_outcome(status)));
    if (absl::IsUnavailable(status)) check_leaders();
  };
  // The client has its own timeout, and the channel's keepalives detect a dead server.
  const RawMethod method{.id = method_id, .name = "relayed"};
  const std::optional<Instant> deadline = parse_time(request.data);
  if (!deadline) return leader_->call_raw(method, request, kNoTimeout, std::move(done));
  // The client has this machine's clock, so its allowance for clock rates is returned.
  const Instant now = loop_.get_time();
  const Duration remaining =
      std::clamp(*deadline, now - Channel::kSilenceTimeout, now + Channel::kSilenceTimeout) - now;
  leader_->call_with_deadline(method, request.body, now + remaining * 100 / kMinClockRatePercent,
                              kNoTimeout, std::move(done));
}

}  // namespace remora::rpc
