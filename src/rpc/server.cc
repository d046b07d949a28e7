#include "rpc/server.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/error.h"
#include "base/polling_requests.h"

namespace remora::rpc {

// Owned by the server, and by handle_input() while it runs, since a handler may destroy the server.
class ServerConnection final : public StreamHandler,
                               public std::enable_shared_from_this<ServerConnection> {
 public:
  ServerConnection(Server& server, std::unique_ptr<Stream> stream)
      : server_(server), stream_(std::move(stream)) {
    stream_->start(*this);
  }

  void answer_call(const Frame& frame) {
    --unanswered_call_count_;
    if (!stream_) return;
    if (server_.clock_ == nullptr || frame.payload.count_data_bytes() != 0)
      return write_frame(*stream_, frame);
    const Instant now = server_.clock_->get_time();
    write_frame(
        *stream_,
        {frame.kind, kClockReplyCode, frame.request_id, {frame.payload.body, view_time(now)}});
  }

  void fail_call(FrameKind kind, RequestId request_id, const absl::Status& error) {
    --unanswered_call_count_;
    if (stream_) write_error(*stream_, kind, request_id, error);
  }

  PeerIdentity get_peer() const { return stream_ ? stream_->get_peer() : PeerIdentity(); }

  // Removes this connection from the server, which may destroy it.
  void close() {
    stream_.reset();
    server_.connections_.remove(shared_from_this());
  }

 private:
  size_t handle_input(Bytes input) override {
    const std::shared_ptr<ServerConnection> self = shared_from_this();
    Bytes remaining = input;
    while (stream_ && dispatch_frame(remaining)) {
    }
    return input.size() - remaining.size();
  }

  // Returns false if no frame can be dispatched now.
  bool dispatch_frame(Bytes& input) {
    // A responder cannot follow the stream to another event loop.
    if (route_ && unanswered_call_count_ == 0 && start_move(*route_)) return false;
    if (stream_->get_queued_bytes() >= Server::kMaxQueuedBytes) {
      is_paused_ = true;
      stream_->pause_input();
      return false;
    }
    const absl::StatusOr<std::optional<Frame>> result =
        consume_frame(input, *stream_, request_buffers_);
    if (!result.ok()) {
      reject_connection(result.status());
      return false;
    }
    const std::optional<Frame>& frame = *result;
    if (!frame) return false;
    if (frame->kind != FrameKind::kRequest) {
      reject_connection(absl::InvalidArgumentError(
          fmt::format("frame of kind={} is not a request", static_cast<int>(frame->kind))));
      return false;
    }
    if (frame->code == kRouteMethodId) {
      Bytes body = frame->payload.body;
      const PeerRole role = stream_->get_peer().role;
      if (server_.router_ && (role == PeerRole::kHost || role == PeerRole::kAdministrator))
        route_ = consume_struct<Route>(body);
      return true;
    }
    if (frame->code == kPollingMethodId) {
      ++polling_requests.peer_count;
      return true;
    }
    ++unanswered_call_count_;
    server_.dispatch_request(*frame, stream_->get_peer(),
                             Responder(weak_from_this(), frame->request_id));
    return true;
  }

  bool start_move(const Route& route) {
    Network::AcceptCallback accept = server_.router_(route);
    if (!accept) return false;
    stream_->pause_input();
    server_.loop_->defer([self = shared_from_this(), accept = std::move(accept)]() mutable {
      if (!self->stream_) return;
      self->stream_->detach();
      accept(std::move(self->stream_));
      self->close();
    });
    return true;
  }

  void reject_connection(const absl::Status& cause) {
    spdlog::warn("closing the RPC connection from {}: {}", stream_->get_peer().name,
                 std::string(cause.message()));
    write_error(*stream_, FrameKind::kRejection, RequestId(), cause);
    close();
  }

  void handle_output_drained() override {
    if (std::exchange(is_paused_, false)) stream_->resume_input();
  }

  void handle_close(absl::Status /*reason*/) override { close(); }

  Server& server_;  // Valid while `stream_` is set.
  std::unique_ptr<Stream> stream_;
  std::vector<Buffer> request_buffers_;  // Of the frame that is being dispatched.
  std::optional<Route> route_;
  size_t unanswered_call_count_ = 0;
  bool is_paused_ = false;
};

Responder& Responder::operator=(Responder&& other) noexcept {
  Responder previous(std::move(other));
  std::swap(connection_, previous.connection_);
  std::swap(request_id_, previous.request_id_);
  return *this;
}

Responder::~Responder() {
  if (connection_.expired()) return;
  send_error(FrameKind::kRejection,
             set_outcome(absl::UnavailableError("the handler dropped the request"),
                         ErrorOutcome::kUnknown));
}

void Responder::reply(Payload payload) {
  if (const absl::Status status = check_frame_size(payload); !status.ok())
    return send_error(FrameKind::kRejection, set_outcome(status, ErrorOutcome::kUnknown));
  if (const std::shared_ptr<ServerConnection> connection = std::exchange(connection_, {}).lock())
    connection->answer_call({FrameKind::kReply, 0, request_id_, payload});
}

void Responder::reply(const google::protobuf::MessageLite& message, Bytes data) {
  reply({view_text(message.SerializeAsString()), data});
}

void Responder::fail(const absl::Status& status) { send_error(FrameKind::kFailure, status); }

void Responder::finish(const absl::Status& status) {
  if (status.ok()) {
    reply();
  } else {
    fail(status);
  }
}

StatusCallback make_status_reply(Responder responder) {
  return [responder = std::move(responder)](const absl::Status& status) mutable {
    responder.finish(status);
  };
}

PeerIdentity Responder::get_caller() const {
  const std::shared_ptr<ServerConnection> connection = connection_.lock();
  return connection ? connection->get_peer() : PeerIdentity();
}

void Responder::reject(const absl::Status& status) {
  send_error(FrameKind::kRejection, set_outcome(status, ErrorOutcome::kNotApplied));
}

void Responder::send_error(FrameKind kind, const absl::Status& error) {
  if (const std::shared_ptr<ServerConnection> connection = std::exchange(connection_, {}).lock())
    connection->fail_call(kind, request_id_, error);
}

Server::~Server() {
  while (!connections_.empty()) connections_.front()->close();
}

void Server::add_raw_handler(const RawMethod& method, RawHandler handler) {
  REMORA_CHECK(method.id != kKeepaliveMethodId && !registrations_.contains(method.id));
  REMORA_CHECK(!method.has_deadline || clock_ != nullptr);
  registrations_.emplace(method.id, Registration{method, std::move(handler)});
}

void Server::accept(std::unique_ptr<Stream> stream) {
  connections_.push_back(std::make_shared<ServerConnection>(*this, std::move(stream)));
}

void Server::adopt(EventLoop& loop, std::unique_ptr<Stream> stream) {
  Stream& adopted = *stream;
  adopted.attach(loop);
  accept(std::move(stream));
  adopted.resume_input();
}

void Server::dispatch_request(const Frame& request, const PeerIdentity& peer, Responder responder) {
  if (request.code == kKeepaliveMethodId) {
    responder.reply();
    return;
  }
  const auto entry = registrations_.find(request.code);
  if (entry == registrations_.end()) {
    if (default_handler_) {
      return default_handler_(request.code, request.payload, std::move(responder));
    }
    responder.reject(absl::UnimplementedError(fmt::format("unknown method_id={}", request.code)));
    return;
  }
  auto& [method, handler] = entry->second;
  if (!peer.is_authorized && (method.roles & make_role_set({peer.role})) == 0) {
    responder.reject(absl::PermissionDeniedError(
        fmt::format("certificate \"{}\" has role {}, which may not call \"{}\"", peer.name,
                    get_role_name(peer.role), method.name)));
    return;
  }
  if (method.has_deadline) {
    const std::optional<Instant> deadline = parse_time(request.payload.data);
    if (!deadline)
      return responder.reject(absl::InvalidArgumentError(
          fmt::format("the \"{}\" request has no deadline", method.name)));
    if (clock_->get_time() >= *deadline) return responder.reject(make_expired_command_error());
  }
  handler(request.payload, std::move(responder));
}

}  // namespace remora::rpc
