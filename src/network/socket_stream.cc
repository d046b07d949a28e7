#include "network/socket_stream.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>
#include <system_error>

#include "network/sockets.h"

namespace remora {
namespace {

// A guest's data is copied for each member, and those copies should stay in the core's cache.
constexpr size_t kUnixReceiveBytes = 64 * kKiB;
constexpr size_t kMaxShortOutputBytes = 32 * kKiB;
// Above kUnixReceiveBytes, so that one connection's small writes never wait for a worker to wake.
constexpr size_t kMaxInlineOutputBytes = 96 * kKiB;
constexpr const char* kClosedByPeerMessage = "connection closed by the peer";

}  // namespace

SocketStream::SocketStream(Reactor& reactor, Connection connection, StreamQuotas* quotas)
    : reactor_(&reactor), quotas_(quotas) {
  adopt_connection(std::move(connection));
}

SocketStream::SocketStream(Reactor& reactor, State state, StreamQuotas* quotas)
    : reactor_(&reactor), quotas_(quotas) {
  adopt_connection({.socket = std::move(state.socket)});
  write(std::as_bytes(std::span(state.output)));
  if (state.input.empty()) return;
  copy_bytes(std::as_bytes(std::span(state.input)),
             input_.reserve_space(state.input.size()).data());
  input_.extend_contents(state.input.size());
}

SocketStream::~SocketStream() {
  if (!socket_.is_open() || reactor_ == nullptr) return;
  finish_background_send();
  output_state_ = OutputState::kIdle;
  while (output_state_ == OutputState::kIdle && get_queued_bytes() > 0) send_output();
  close_socket();
}

SocketStream::State SocketStream::extract_state() {
  reactor_->remove_descriptor(socket_.get(), *this);
  State state{.socket = std::move(socket_)};
  if (input_.get_size_bytes() > 0) append_bytes(input_.share_contents().bytes(), state.input);
  state.output = socket_output_.extract_contents();
  return state;
}

ResultCallback<Connection> SocketStream::make_connect_callback() {
  return lifetime_.guard([this](absl::StatusOr<Connection> connection) {
    if (connection.ok()) {
      adopt_connection(*std::move(connection));
    } else {
      close_stream(connection.status());
    }
  });
}

void SocketStream::start(StreamHandler& handler) { handler_ = &handler; }

void SocketStream::write(Bytes bytes) {
  if (output_state_ != OutputState::kClosed && !bytes.empty()) prepare_output().append(bytes);
}

void SocketStream::write_buffer(const Buffer& buffer) {
  if (output_state_ != OutputState::kClosed && buffer.size() > 0) {
    prepare_output().append_buffer(buffer);
  }
}

void SocketStream::set_dscp(int dscp) {
  dscp_ = dscp;
  if (socket_.is_open()) set_socket_dscp(socket_, dscp);
}

size_t SocketStream::get_queued_bytes() const {
  return unencrypted_output_.get_size_bytes() + socket_output_.get_size_bytes();
}

// The socket stays watched until an event arrives, so a short pause costs no system call.
bool SocketStream::prepare_reset() {
  if (!socket_.is_open()) return get_queued_bytes() > 0;
  int unacknowledged_bytes = 0;
  ioctl(socket_.get(), SIOCOUTQ, &unacknowledged_bytes);
  const linger option{.l_onoff = 1, .l_linger = 0};
  return (unacknowledged_bytes > 0 || get_queued_bytes() > 0) &&
         setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &option, sizeof option) == 0;
}

void SocketStream::pause_input() { is_input_paused_ = true; }

void SocketStream::resume_input() {
  is_input_paused_ = false;
  if (!socket_.is_open()) return;
  update_watched_events(/*should_watch_input=*/true);
  if (std::exchange(is_delivery_scheduled_, true)) return;
  reactor_->defer(lifetime_.guard([this] {
    is_delivery_scheduled_ = false;
    if (!is_input_paused_) deliver_input();
  }));
}

void SocketStream::adopt_connection(Connection connection) {
  socket_ = std::move(connection.socket);
  registration_ = std::move(connection.registration);
  peer_ = std::move(connection.peer);
  if (dscp_ != 0) set_socket_dscp(socket_, dscp_);
  if (connection.ssl != nullptr) tls_.emplace(std::move(connection.ssl));
  watch_socket();
}

void SocketStream::detach() {
  finish_background_send();
  std::exchange(reactor_, nullptr)->remove_descriptor(socket_.get(), *this);
  lifetime_.reset();
  is_delivery_scheduled_ = false;
}

void SocketStream::attach(EventLoop& loop) {
  reactor_ = &dynamic_cast<Reactor&>(loop);
  watch_socket();
}

void SocketStream::watch_socket() {
  // An NBD client that has shut down only its output still expects replies. A Unix socket reports
  // a full close as EPOLLHUP, whereas TCP cannot tell the two apart.
  watched_events_ = tls_ ? EPOLLIN | EPOLLRDHUP : EPOLLIN;
  reactor_->add_descriptor(socket_.get(), watched_events_, *this);
  output_state_ = OutputState::kIdle;
  if (get_queued_bytes() > 0) schedule_flush(Reactor::FlushPhase::kShortOutput);
}

void SocketStream::handle_events(uint32_t events) {
  if ((events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) {
    finish_background_send();
    receive_until_closed();
    return;
  }
  if ((events & EPOLLOUT) != 0 && output_state_ == OutputState::kBlocked) {
    schedule_flush(Reactor::FlushPhase::kBulkOutput);
  }
  if (is_input_paused_ || background_sender_.is_running()) {
    update_watched_events(/*should_watch_input=*/false);
  } else if ((events & EPOLLIN) != 0) {
    receive_input();
  }
}

// Finishes within this iteration, so that the old requests of a peer that reconnects cannot follow
// its new ones.
void SocketStream::receive_until_closed() {
  if (is_input_paused_) {
    close_stream(absl::UnavailableError(kClosedByPeerMessage));
    return;
  }
  reactor_->defer(lifetime_.guard([this] { receive_until_closed(); }));
  // Input that awaits delivery precedes the end of the stream.
  if (!is_delivery_scheduled_) receive_input();
}

void SocketStream::update_watched_events(bool should_watch_input) {
  uint32_t events = watched_events_ & EPOLLRDHUP;
  if (should_watch_input) events |= EPOLLIN;
  if (output_state_ == OutputState::kBlocked) events |= EPOLLOUT;
  if (std::exchange(watched_events_, events) != events) {
    reactor_->modify_descriptor(socket_.get(), events, *this);
  }
}

void SocketStream::receive_input() {
  const size_t previous_size_bytes = input_.get_size_bytes();
  const Buffer ciphertext = tls_ ? Buffer(kBatchBytes) : Buffer();
  const MutableBytes destination =
      tls_ ? ciphertext.bytes() : input_.reserve_space(kUnixReceiveBytes).first(kUnixReceiveBytes);
  const size_t max_bytes = quotas_ != nullptr
                               ? quotas_->input.allocate_bytes(reactor_->get_iteration_count())
                               : SIZE_MAX;
  const ssize_t size_bytes =
      recv(socket_.get(), destination.data(), std::min(destination.size(), max_bytes), 0);
  absl::Status status;
  if (size_bytes == 0) {
    status = absl::UnavailableError(kClosedByPeerMessage);
  } else if (size_bytes < 0) {
    if (errno != EAGAIN) status = absl::UnavailableError(std::generic_category().message(errno));
  } else if (tls_) {
    status = tls_->decrypt(ciphertext.bytes().first(size_bytes), input_, socket_output_);
  } else {
    input_.extend_contents(size_bytes);
  }
  if (!status.ok()) {
    close_stream(std::move(status));
  } else if (input_.get_size_bytes() > previous_size_bytes) {
    deliver_input();
  }
}

void SocketStream::deliver_input() {
  if (input_.get_size_bytes() == 0) return;
  auto consume_input = lifetime_.guard([this](size_t size_bytes) { input_.consume(size_bytes); });
  consume_input(handler_->handle_input(input_.share_contents().bytes()));
}

OutputQueue& SocketStream::prepare_output() {
  if (output_state_ == OutputState::kIdle) schedule_flush(Reactor::FlushPhase::kShortOutput);
  // Only TLS streams are written before they are connected.
  return tls_ || !socket_.is_open() ? unencrypted_output_ : socket_output_;
}

void SocketStream::schedule_flush(Reactor::FlushPhase phase) {
  output_state_ = OutputState::kFlushScheduled;
  reactor_->schedule_flush(phase, lifetime_.guard([this, phase] { flush_output(phase); }));
}

void SocketStream::flush_output(Reactor::FlushPhase phase) {
  if (get_queued_bytes() > kMaxInlineOutputBytes && tls_ && socket_output_.get_size_bytes() == 0) {
    start_background_send(*tls_);
    return;
  }
  if (get_queued_bytes() > kMaxShortOutputBytes && phase == Reactor::FlushPhase::kShortOutput) {
    schedule_flush(Reactor::FlushPhase::kBulkOutput);
    return;
  }
  send_output();
  update_watched_events(/*should_watch_input=*/(watched_events_ & EPOLLIN) != 0);
  if (output_state_ != OutputState::kIdle) return;
  if (get_queued_bytes() > 0) {
    schedule_flush(Reactor::FlushPhase::kBulkOutput);
  } else {
    handler_->handle_output_drained();
  }
}

void SocketStream::send_output() {
  if (tls_ && socket_output_.get_size_bytes() == 0 && !encrypt_output(*tls_).ok()) {
    abort_output();
    return;
  }
  const size_t max_bytes = quotas_ != nullptr
                               ? quotas_->output.allocate_bytes(reactor_->get_iteration_count())
                               : SIZE_MAX;
  const SendResult result = send_batch(socket_.get(), socket_output_, max_bytes);
  if (result == SendResult::kFailed) {
    abort_output();
  } else {
    output_state_ = result == SendResult::kComplete ? OutputState::kIdle : OutputState::kBlocked;
  }
}

absl::Status SocketStream::encrypt_output(TlsSession& tls) {
  std::array<iovec, kBatchSegmentCount> vector_storage{};
  const std::span<iovec> vectors = unencrypted_output_.gather_segments(vector_storage);
  absl::Status status = tls.encrypt(vectors, socket_output_);
  unencrypted_output_.consume(count_bytes(vectors));
  return status;
}

void SocketStream::start_background_send(TlsSession& tls) {
  background_sender_.start(*reactor_, tls, socket_.get(), unencrypted_output_,
                           lifetime_.guard([this] {
                             finish_background_send();
                             // The next flush may lend the session to the worker again, before any
                             // event is handled.
                             update_watched_events(/*should_watch_input=*/!is_input_paused_);
                             if (!is_input_paused_ && !is_delivery_scheduled_) receive_input();
                           }));
}

void SocketStream::finish_background_send() {
  if (!background_sender_.is_running()) return;
  const BackgroundSender::Result result = background_sender_.finish();
  if (result.has_failed) {
    abort_output();
    return;
  }
  unencrypted_output_.consume(result.plaintext_bytes);
  socket_output_.append(view_text(result.unsent_ciphertext));
  schedule_flush(Reactor::FlushPhase::kShortOutput);
}

// The input side reports the failure, after the data and the TLS alert that the peer sent first.
void SocketStream::abort_output() {
  shutdown(socket_.get(), SHUT_RDWR);
  discard_output();
}

void SocketStream::discard_output() {
  output_state_ = OutputState::kClosed;
  unencrypted_output_ = {};
  socket_output_ = {};
}

void SocketStream::close_socket() {
  if (socket_.is_open()) reactor_->remove_descriptor(socket_.get(), *this);
  registration_.reset();
  socket_ = {};
}

void SocketStream::close_stream(absl::Status reason) {
  close_socket();
  discard_output();
  input_ = {};
  lifetime_.reset();
  handler_->handle_close(std::move(reason));
}

}  // namespace remora
