#include "rpc/channel.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include <algorithm>
#include <vector>

#include "base/polling_requests.h"
#include "rpc/call_failure.h"
#include "rpc/deadline.h"

namespace remora::rpc {
namespace {

// Not zero, so that a caller who retries at once cannot monopolize the event loop.
constexpr Duration kUnknownAddressDelay = 1ms;

// A deadline is earlier by a tenth of this age.
constexpr Duration kMaxClockSampleAge = 2s;

// TCP resends a lost packet at once only if a later one arrives, and otherwise after 200 ms or
// more. So a connection that waits sends keepalives at doubling intervals. Their replies do the
// same for the other direction. See journal/bad-links.md.
//
// The first interval is at least twice the recent latency. Otherwise a congested network would
// receive seven keepalives for each call, and stay congested. See journal/real-fleet.md.
constexpr Duration kMinLossProbeInterval = 1ms;
// All of a thread's heartbeats leave in one burst, so most wait for longer than a round trip.
constexpr Duration kMinHeartbeatLossProbeInterval = 32ms;
constexpr Duration kMaxLossProbeInterval = 64ms;

struct PendingCall {
  RequestId request_id;
  const char* method_name = nullptr;
  EventLoop::TimerId timer_id = 0;
  Instant start_time;
  Channel::RawCompletion done;
  bool is_throttled = false;
};

}  // namespace

class Channel::Connection final : public StreamHandler,
                                  public std::enable_shared_from_this<Connection> {
 public:
  Connection(EventLoop& loop, std::string peer_name, StreamFactory open_stream)
      : loop_(loop),
        peer_name_(std::move(peer_name)),
        open_stream_(std::move(open_stream)),
        failure_timer_(loop),
        hold_timer_(loop) {}

  void connect() {
    // Without a stream, pending calls were never sent, and must fail before another is sent.
    if (stream_ || !calls_.empty()) return;
    failure_timer_.cancel();
    stream_ = open_stream_();
    if (stream_) stream_->start(*this);
  }

  void start_call(const RawMethod& method, Payload request, Duration timeout, RawCompletion done) {
    connect();
    PendingCall call{++last_request_id_, method.name,     0,
                     loop_.get_time(),   std::move(done), method.is_throttled};
    if (absl::Status status = check_frame_size(request); !status.ok()) {
      call.timer_id = loop_.start_timer(loop_.get_time(), [this, id = call.request_id, status] {
        fail_call(id, set_outcome(status, ErrorOutcome::kNotApplied));
      });
    } else {
      if (timeout != kNoTimeout)
        call.timer_id =
            start_timeout(call.request_id, call.start_time, timeout, method.tolerates_queueing);
      if (stream_) write_request({FrameKind::kRequest, method.id, call.request_id, request});
    }
    calls_.emplace(last_request_id_, std::move(call));
    if (!failure_timer_.is_running()) start_failure_timer();
    start_loss_probes(method.tolerates_queueing ? kMinHeartbeatLossProbeInterval
                                                : kMinLossProbeInterval);
  }

  void start_call_with_deadline(const RawMethod& method, Bytes body, Instant deadline,
                                Duration timeout, RawCompletion done) {
    if (clock_sample_ && loop_.get_time() < clock_sample_->receive_time + kMaxClockSampleAge) {
      const Instant peer_deadline = clock_sample_->convert_time(deadline);
      return start_call(method, {body, view_time(peer_deadline)}, timeout, std::move(done));
    }
    clock_sample_.reset();
    start_call({.id = kKeepaliveMethodId, .name = method.name}, {}, timeout,
               [=, this, body = std::vector(body.begin(), body.end()), done = std::move(done)](
                   absl::Status status, Payload) mutable {
                 if (status.ok() && !clock_sample_)
                   status = describe_error(
                       method.name, absl::UnimplementedError("the peer accepts no commands"));
                 if (!status.ok())
                   return done(set_call_outcome(status, ErrorOutcome::kNotApplied), {});
                 start_call_with_deadline(method, body, deadline, timeout, std::move(done));
               });
  }

  Instant get_time() const { return loop_.get_time(); }
  bool has_pending_calls() const { return !calls_.empty(); }

  void discard_undelivered_requests() {
    if (stream_ && stream_->prepare_reset()) fail_all_calls("the caller has reset the connection");
  }

  void shut_down() {
    is_shut_down_ = true;
    close_stream();
  }

  absl::Status describe_error(const char* method_name, const absl::Status& cause) const {
    return make_call_failure(cause, method_name, peer_name_);
  }

 private:
  void write_request(const Frame& frame) {
    if (frame.payload.may_be_held != hold_timer_.is_running()) {
      stream_->hold_output(frame.payload.may_be_held);
      hold_timer_.cancel();
      if (frame.payload.may_be_held)
        hold_timer_.start(kMaxHoldDuration, [this] { stream_->hold_output(false); });
    }
    write_frame(*stream_, frame);
    if (std::exchange(polling_request_count_, polling_requests.guest_count) !=
        polling_requests.guest_count)
      write_frame(*stream_, {.code = kPollingMethodId});
  }

  EventLoop::TimerId start_timeout(RequestId request_id, Instant start_time, Duration timeout,
                                   bool tolerates_queueing) {
    return loop_.start_timer(start_time + timeout, [=, this, answered_id = highest_answered_id_] {
      PendingCall& call = calls_.at(request_id);
      if (call.is_throttled && throttled_reply_time_ > loop_.get_time() - timeout) {
        call.timer_id =
            start_timeout(request_id, throttled_reply_time_, timeout, tolerates_queueing);
        return;
      }
      if (tolerates_queueing && answered_id < highest_answered_id_ &&
          highest_answered_id_ < request_id) {
        call.timer_id = start_timeout(request_id, loop_.get_time(), timeout, tolerates_queueing);
        return;
      }
      fail_call(request_id, set_outcome(absl::DeadlineExceededError(
                                            fmt::format("no reply within {} ms", timeout / 1ms)),
                                        ErrorOutcome::kUnknown));
    });
  }

  // At most doubles the estimate, so that one slow call hardly delays the probes of the next.
  void record_latency(const PendingCall& call) {
    recent_latency_ =
        std::min({loop_.get_time() - call.start_time,
                  std::max(kMinLossProbeInterval, 2 * recent_latency_), kMaxLossProbeInterval});
  }

  void start_loss_probes(Duration min_interval) {
    const Duration interval = std::max(min_interval, 2 * recent_latency_);
    if (loss_probe_interval_ == Duration::zero() || loss_probe_interval_ > interval)
      start_loss_probe_timer(interval, min_interval);
  }

  void start_loss_probe_timer(Duration interval, Duration min_interval) {
    if (interval > kMaxLossProbeInterval) return;
    loss_probe_interval_ = interval;
    loss_probe_timer_.start(interval, [this, min_interval, answered_id = highest_answered_id_] {
      const Duration next_interval = 2 * std::exchange(loss_probe_interval_, {});
      if (!stream_ || calls_.empty()) return;
      if (answered_id != highest_answered_id_) return start_loss_probes(min_interval);
      write_frame(*stream_, {.code = kKeepaliveMethodId});
      start_loss_probe_timer(next_interval, min_interval);
    });
  }

  void start_failure_timer() {
    if (stream_) {
      silent_intervals_ = 0;
      start_keepalive_interval();
    } else {
      failure_timer_.start(kUnknownAddressDelay, [this] { fail_all_calls("address is unknown"); });
    }
  }

  void start_keepalive_interval() {
    has_received_input_ = false;
    failure_timer_.start(kKeepaliveInterval, [this] { finish_keepalive_interval(); });
  }

  // Silence counts even after every call has timed out. Otherwise a caller with short timeouts
  // would use a dead connection forever.
  void finish_keepalive_interval() {
    silent_intervals_ = has_received_input_ ? 0 : silent_intervals_ + 1;
    if (silent_intervals_ == kMaxSilentIntervals) {
      fail_all_calls(fmt::format("connection was silent for {} s",
                                 kMaxSilentIntervals * kKeepaliveInterval / 1s));
      return;
    }
    if (silent_intervals_ > 0) write_frame(*stream_, {.code = kKeepaliveMethodId});
    if (silent_intervals_ > 0 || !calls_.empty()) start_keepalive_interval();
  }

  size_t handle_input(Bytes input) override {
    const std::shared_ptr<Connection> self = shared_from_this();
    has_received_input_ = true;
    Bytes remaining = input;
    // A callback may close the stream, and open another one.
    const uint64_t close_count = close_count_;
    while (close_count_ == close_count && dispatch_frame(remaining)) {
    }
    return input.size() - remaining.size();
  }

  // Returns false if the frame is incomplete or the connection has failed.
  bool dispatch_frame(Bytes& input) {
    absl::StatusOr<std::optional<Frame>> result = consume_frame(input, *stream_, reply_buffers_);
    if (!result.ok()) {
      fail_all_calls(set_message(result.status(),
                                 "malformed reply: " + std::string(result.status().message())));
      return false;
    }
    std::optional<Frame>& frame = *result;
    if (!frame) return false;
    highest_answered_id_ = std::max(highest_answered_id_, frame->request_id);
    switch (frame->kind) {
      case FrameKind::kRequest:
        fail_all_calls("received a request instead of a reply");
        return false;
      case FrameKind::kReply:
        if (frame->code == kClockReplyCode) {
          if (const auto time = parse_time(std::exchange(frame->payload.data, {})))
            clock_sample_ = {*time, loop_.get_time()};
        }
        if (auto call = take_call(frame->request_id)) {
          record_latency(*call);
          if (call->is_throttled) throttled_reply_time_ = loop_.get_time();
          call->done(absl::OkStatus(), frame->payload);
        }
        break;
      case FrameKind::kFailure:
        if (auto call = take_call(frame->request_id)) call->done(decode_error(*frame), {});
        break;
      case FrameKind::kRejection:
        if (frame->request_id == RequestId()) {
          fail_all_calls("peer rejected a frame: " + std::string(decode_error(*frame).message()));
          return false;
        }
        fail_call(frame->request_id, decode_error(*frame));
        break;
    }
    return true;
  }

  void handle_close(absl::Status reason) override { fail_all_calls(reason); }

  // Returns nothing for a keepalive and for a call that has timed out.
  std::optional<PendingCall> take_call(RequestId request_id) {
    const auto entry = calls_.find(request_id);
    if (entry == calls_.end()) return std::nullopt;
    std::optional<PendingCall> call = std::move(entry->second);
    calls_.erase(entry);
    if (call->timer_id != 0) loop_.cancel_timer(call->timer_id);
    return call;
  }

  void fail_call(RequestId request_id, const absl::Status& cause) {
    if (auto call = take_call(request_id)) call->done(describe_error(call->method_name, cause), {});
  }

  void fail_all_calls(const std::string& message) {
    fail_all_calls(absl::UnavailableError(message));
  }

  void fail_all_calls(const absl::Status& cause) {
    const std::shared_ptr<Connection> self = shared_from_this();
    const absl::Status error =
        set_outcome(cause.ok() ? absl::UnavailableError("the connection was closed")
                               : set_code(cause, absl::StatusCode::kUnavailable),
                    stream_ ? ErrorOutcome::kUnknown : ErrorOutcome::kNotApplied);
    for (PendingCall& call : close_stream()) {
      if (is_shut_down_) return;
      call.done(describe_error(call.method_name, error), {});
    }
  }

  // Returns the pending calls in call order, so that even their destruction is deterministic.
  std::vector<PendingCall> close_stream() {
    stream_.reset();
    ++close_count_;
    clock_sample_.reset();
    failure_timer_.cancel();
    loss_probe_timer_.cancel();
    loss_probe_interval_ = {};
    hold_timer_.cancel();
    std::vector<RequestId> request_ids;
    request_ids.reserve(calls_.size());
    for (const auto& [request_id, call] : calls_) request_ids.push_back(request_id);
    std::ranges::sort(request_ids);
    std::vector<PendingCall> calls;
    for (const RequestId request_id : request_ids) {
      if (auto call = take_call(request_id)) calls.push_back(std::move(*call));
    }
    return calls;
  }

  EventLoop& loop_;
  const std::string peer_name_;
  StreamFactory open_stream_;
  std::unique_ptr<Stream> stream_;
  std::vector<Buffer> reply_buffers_;  // Of the frame that is being dispatched.
  absl::flat_hash_map<RequestId, PendingCall> calls_;
  std::optional<ClockSample> clock_sample_;  // From the current stream.
  RequestId last_request_id_;
  RequestId highest_answered_id_;
  Instant throttled_reply_time_ = Instant::min();  // See RawMethod::is_throttled.
  Timer failure_timer_;  // With a stream: the keepalive interval. Without: kUnknownAddressDelay.
  Timer hold_timer_;     // Runs while the output of `stream_` is held.
  uint64_t polling_request_count_ = polling_requests.guest_count;  // Those that were forwarded.
  uint64_t close_count_ = 0;
  Timer loss_probe_timer_{loop_};
  Duration loss_probe_interval_{};  // Zero unless that timer runs.
  Duration recent_latency_{};       // Of successful calls, also on earlier streams.
  int silent_intervals_ = 0;
  bool has_received_input_ = false;
  bool is_shut_down_ = false;
};

Channel::Channel(EventLoop& loop, std::string peer_name, StreamFactory open_stream)
    : connection_(
          std::make_shared<Connection>(loop, std::move(peer_name), std::move(open_stream))) {}

Channel::~Channel() { connection_->shut_down(); }

void Channel::connect() { connection_->connect(); }

bool Channel::has_pending_calls() const { return connection_->has_pending_calls(); }

void Channel::discard_undelivered_requests() { connection_->discard_undelivered_requests(); }

void Channel::call_raw(const RawMethod& method, Payload request, Duration timeout,
                       RawCompletion done) {
  if (!method.has_deadline)
    return connection_->start_call(method, request, timeout, std::move(done));
  call_with_deadline(method, request.body, connection_->get_time() + kSilenceTimeout, timeout,
                     std::move(done));
}

void Channel::call_with_deadline(const RawMethod& method, Bytes body, Instant deadline,
                                 Duration timeout, RawCompletion done) {
  connection_->start_call_with_deadline(method, body, deadline, timeout, std::move(done));
}

absl::Status Channel::parse_response(const char* method_name, Bytes body,
                                     google::protobuf::MessageLite& response) const {
  if (response.ParseFromArray(body.data(), static_cast<int>(body.size()))) return absl::OkStatus();
  return connection_->describe_error(
      method_name,
      absl::InternalError(fmt::format("the reply is not a valid {}", response.GetTypeName())));
}

}  // namespace remora::rpc
