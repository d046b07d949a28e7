// The calling side of RPC.
#pragma once

#include <google/protobuf/message_lite.h>

#include <memory>
#include <string>
#include <utility>

#include "io/event_loop.h"
#include "io/network.h"
#include "rpc/frame.h"
#include "rpc/methods.h"

namespace remora::rpc {

inline constexpr Duration kNoTimeout = Duration::zero();

// Calls to one peer, over a connection that is opened on first use and again after a failure.
//
// Requests on one connection are delivered in call order; replies arrive in any order. When a
// connection fails, its pending calls fail with kUnavailable, in call order, and are never resent.
// A call that failed or timed out may still run at the peer, even after calls on a later
// connection. A handler's error arrives unchanged; every other error names the method and the peer.
//
// The caller bounds the pending calls and their bytes. Callbacks may make calls or destroy the
// channel; destruction drops the pending callbacks.
class Channel {
 public:
  // Returns null if the peer's address is unknown.
  using StreamFactory = Callback<std::unique_ptr<Stream>()>;
  using RawCompletion = Callback<void(const absl::Status&, Payload)>;

  // While calls are unanswered, the connection fails after this many consecutive intervals without
  // input, each ending with a keepalive request. Intervals are counted, not timed, so a process
  // that resumes after a pause does not mistake the pause for its peer's silence.
  static constexpr Duration kKeepaliveInterval = 1s;
  static constexpr int kMaxSilentIntervals = 5;
  static constexpr Duration kSilenceTimeout = kKeepaliveInterval * kMaxSilentIntervals;
  static constexpr Duration kMaxHoldDuration = 600us;  // See Payload::may_be_held.

  Channel(EventLoop& loop, std::string peer_name, StreamFactory open_stream);
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;
  ~Channel();

  // Establishes the connection ahead of the first call.
  void connect();
  bool has_pending_calls() const;
  // Fails the connection if a request may not have reached the peer's host, so that it is not
  // delivered after a partition.
  void discard_undelivered_requests();

  // Copies `request` before it returns, and allocates nothing in steady state. After `timeout`
  // this call alone fails with kDeadlineExceeded; kNoTimeout starts no timer. A request above
  // kMaxFrameBytes fails with kResourceExhausted.
  void call_raw(const RawMethod& method, Payload request, Duration timeout, RawCompletion done);
  // The server receives `deadline` on its own clock. Without a recent reading of that, the call
  // first waits for a keepalive, so later calls may pass it. call_raw() uses this for a method with
  // a deadline, which is kSilenceTimeout after the call.
  void call_with_deadline(const RawMethod& method, Bytes body, Instant deadline, Duration timeout,
                          RawCompletion done);

  // Calls done(absl::StatusOr<Response>, Bytes data). `data` is valid during that call.
  template <class Request, class Response, class Function>
  void call_with_data(const Method<Request, Response>& method, const Request& request,
                      Duration timeout, Function done) {
    call_raw(method, {view_text(request.SerializeAsString())}, timeout,
             [this, method_name = method.name, done = std::move(done)](const absl::Status& status,
                                                                       Payload reply) mutable {
               absl::StatusOr<Response> response(absl::in_place);
               const absl::Status result =
                   status.ok() ? parse_response(method_name, reply.body, *response) : status;
               if (!result.ok()) response = result;
               done(std::move(response), reply.data);
             });
  }

  // Calls done(absl::StatusOr<Response>).
  template <class Request, class Response, class Function>
  void call(const Method<Request, Response>& method, const Request& request, Duration timeout,
            Function done) {
    call_with_data(method, request, timeout,
                   [done = std::move(done)](absl::StatusOr<Response> response, Bytes) mutable {
                     done(std::move(response));
                   });
  }

 private:
  class Connection;

  absl::Status parse_response(const char* method_name, Bytes body,
                              google::protobuf::MessageLite& response) const;

  // Shared with its running event handlers, since a callback may destroy the channel.
  std::shared_ptr<Connection> connection_;
};

}  // namespace remora::rpc
