// The receiving side of RPC.
#pragma once

#include <fmt/core.h>
#include <google/protobuf/message_lite.h>

#include <list>
#include <map>
#include <memory>
#include <utility>

#include "io/event_loop.h"
#include "io/network.h"
#include "rpc/deadline.h"
#include "rpc/frame.h"
#include "rpc/methods.h"
#include "rpc/route.h"

namespace remora::rpc {

class ServerConnection;

// The obligation to answer one call. The first answer counts, and later ones are ignored, as are
// answers after the connection or the server is gone. If a responder is destroyed or overwritten
// without an answer, the caller gets kUnavailable. No method runs a callback.
class Responder {
 public:
  Responder() = default;
  Responder(Responder&& other) noexcept = default;
  Responder& operator=(Responder&& other) noexcept;
  ~Responder();

  // A reply above kMaxFrameBytes fails the call with kResourceExhausted.
  void reply(Payload payload = {});
  void reply(const google::protobuf::MessageLite& message, Bytes data = {});
  // The caller receives the code, message, reason and outcome of `status`, which must be an error.
  void fail(const absl::Status& status);
  // Replies with an empty body if `status` is ok, and fails otherwise.
  void finish(const absl::Status& status);
  // From the caller's certificate. Empty once the call is answered or its connection closed.
  PeerIdentity get_caller() const;

 private:
  friend class Relay;
  friend class Server;
  friend class ServerConnection;

  Responder(std::weak_ptr<ServerConnection> connection, RequestId request_id)
      : connection_(std::move(connection)), request_id_(request_id) {}

  // For a request that has not reached its handler.
  void reject(const absl::Status& status);
  void send_error(FrameKind kind, const absl::Status& error);

  std::weak_ptr<ServerConnection> connection_;
  RequestId request_id_;
};
static_assert(sizeof(Responder) <= 24);

// Returns a callback that passes its status to responder.finish().
StatusCallback make_status_reply(Responder responder);

// Dispatches the requests of each connection in order, after checking the peer's role. An unknown
// method fails with kUnimplemented, a wrong role with kPermissionDenied, and an unparsable body
// with kInvalidArgument. An expired request fails with kUnavailable. A malformed frame closes its
// connection; the cause is logged and sent. Raw calls allocate nothing. Handlers may call any
// method of the server, or destroy it.
class Server {
 public:
  using RawHandler = Callback<void(Payload, Responder)>;
  using DefaultHandler = Callback<void(uint16_t method_id, Payload, Responder)>;
  // Returns what receives the detached stream, or nothing to keep the connection here.
  using Router = Callback<Network::AcceptCallback(const Route&)>;

  // A connection's input is paused from this many bytes of unsent replies until all are sent.
  static constexpr size_t kMaxQueuedBytes = 4 * kMiB;

  Server() = default;
  // For methods with a deadline. Each reply without data then carries the clock of `loop`.
  explicit Server(EventLoop& loop) : clock_(&loop) {}
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;
  ~Server();

  // A method has at most one handler.
  void add_raw_handler(const RawMethod& method, RawHandler handler);
  // Receives the calls of methods that have no handler, whatever the peer's role.
  void set_default_handler(DefaultHandler handler) { default_handler_ = std::move(handler); }

  // Calls handler(const Request&, Responder), with the request's deadline as a third argument if it
  // takes one. That is empty if the method has none.
  template <class Request, class Response, class Function>
  void add_handler(const Method<Request, Response>& method, Function handler) {
    add_raw_handler(
        method, [handler = std::move(handler)](Payload payload, Responder responder) mutable {
          Request request;
          if (!request.ParseFromArray(payload.body.data(), static_cast<int>(payload.body.size()))) {
            responder.reject(absl::InvalidArgumentError(
                fmt::format("the request is not a valid {}", request.GetTypeName())));
            return;
          }
          if constexpr (std::is_invocable_v<Function&, const Request&, Responder,
                                            std::optional<Instant>>) {
            handler(std::as_const(request), std::move(responder), parse_time(payload.data));
          } else {
            handler(std::as_const(request), std::move(responder));
          }
        });
  }

  // `router` runs before each request of a connection for which a host has named a route,
  // unless that connection has unanswered calls.
  void set_router(EventLoop& loop, Router router) {
    loop_ = &loop;
    router_ = std::move(router);
  }

  void accept(std::unique_ptr<Stream> stream);
  // Continues a connection that another event loop has detached.
  void adopt(EventLoop& loop, std::unique_ptr<Stream> stream);

 private:
  friend class ServerConnection;

  struct Registration {
    RawMethod method;
    RawHandler handler;
  };

  void dispatch_request(const Frame& request, const PeerIdentity& peer, Responder responder);

  std::map<uint16_t, Registration> registrations_;
  DefaultHandler default_handler_;
  EventLoop* clock_ = nullptr;
  EventLoop* loop_ = nullptr;
  Router router_;
  std::list<std::shared_ptr<ServerConnection>> connections_;
};

}  // namespace remora::rpc
