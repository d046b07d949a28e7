#include "network/socket_stream.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>
#include <system_error>

#include "network/sockets.h"
#include "os/descriptor_passing.h"

namespace remora {
namespace {

// A guest's data is copied for each member, and those copies should stay in the core's cache.
constexpr size_t kUnixReceiveBytes = 64 * kKiB;
constexpr size_t kMaxShortOutputBytes = 32 * kKiB;
// Above kUnixReceiveBytes, so that one connection's small writes never wait for a worker to wake.
constexpr size_t kMaxInlineOutputBytes = 96 * kKiB;
constexpr const char* kClosedByPeerMessage = "connection closed by the peer";

// Returns 0 if nothing has arrived.
absl::StatusOr<size_t> receive_bytes(const FileDescriptor& socket, MutableBytes destination) {
  if (socket.get_closer()) {
    // Without a control buffer, the kernel would close a client's descriptors on this thread.
    std::vector<SharedDescriptor> descriptors;
    const absl::StatusOr<size_t> size_bytes =
        receive_with_descriptors(socket.get(), destination, descriptors, socket.get_closer());
    if (!descriptors.empty()) return absl::InvalidArgumentError("the peer has sent a descriptor");
    return size_bytes.ok() ? size_bytes : absl::UnavailableError(size_bytes.status().message());
  }
  const ssize_t size_bytes = recv(socket.get(), destination.data(), destination.size(), 0);
  if (size_bytes > 0) return size_bytes;
  if (size_bytes == 0) return absl::UnavailableError(kClosedByPeerMessage);
  if (errno == EAGAIN) return 0;
  return absl::UnavailableError(std::generic_category().message(errno));
}

}  // namespace

SocketStream::SocketStream(IoLoop& reactor, Connection connection, StreamQuotas* quotas)
    : reactor_(&reactor), quotas_(quotas) {
  adopt_connection(std::move(connection));
}

SocketStream::SocketStream(IoLoop& reactor, State state, StreamQuotas* quotas)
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
  state.output = output_.get_queue().extract_contents();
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

void SocketStream::hold_output(bool is_held) {
  is_output_held_ = is_held;
  if (get_queued_bytes() > 0) prepare_output();
}

void SocketStream::set_dscp(int dscp) {
  dscp_ = dscp;
  if (socket_.is_open()) set_socket_dscp(socket_, dscp);
}

size_t SocketStream::get_queued_bytes() const { return output_.get_size_bytes(); }

bool SocketStream::prepare_reset() {
  if (!socket_.is_open()) return get_queued_bytes() > 0;
  int unacknowledged_bytes = 0;
  ioctl(socket_.get(), SIOCOUTQ, &unacknowledged_bytes);
  const linger option{.l_onoff = 1, .l_linger = 0};
  return (unacknowledged_bytes > 0 || get_queued_bytes() > 0) &&
         setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &option, sizeof option) == 0;
}

// The socket stays watched until an event arrives, so a short pause costs no system call.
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
  if (auto& key = connection.keys.sending) output_.start_encryption(*std::move(key));
  if (auto& key = connection.keys.receiving) decrypter_.emplace(*std::move(key));
  watch_socket();
}

void SocketStream::detach() {
  finish_background_send();
  std::exchange(reactor_, nullptr)->remove_descriptor(socket_.get(), *this);
  lifetime_.reset();
  is_delivery_scheduled_ = false;
}

void SocketStream::attach(EventLoop& loop) {
  reactor_ = &dynamic_cast<IoLoop&>(loop);
  watch_socket();
}

void SocketStream::watch_socket() {
  // An NBD client that has shut down only its output still expects replies. A Unix socket reports
  // a full close as EPOLLHUP, whereas TCP cannot tell the two apart.
  watched_events_ = decrypter_ ? EPOLLIN | EPOLLRDHUP : EPOLLIN;
  reactor_->add_descriptor(socket_.get(), watched_events_, *this);
  output_state_ = OutputState::kIdle;
  if (get_queued_bytes() > 0) schedule_flush(IoLoop::FlushPhase::kShortOutput);
}

void SocketStream::handle_events(uint32_t events) {
  if ((events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) {
    receive_until_closed();
    return;
  }
  const bool is_writable = (events & EPOLLOUT) != 0;
  const bool is_blocked = output_state_ == OutputState::kBlocked;
  if (is_writable && is_blocked) schedule_flush(IoLoop::FlushPhase::kBulkOutput);
  // Readiness is level-triggered, so an event that no state awaits would repeat in each iteration.
  if (is_input_paused_ || (is_writable && !is_blocked)) update_watched_events(!is_input_paused_);
  if (is_input_paused_) return;
  if ((events & EPOLLIN) != 0 && decrypter_) {
    receive_input();
  } else if ((events & EPOLLIN) != 0) {
    reactor_->schedule_flush(IoLoop::FlushPhase::kGuestInput, lifetime_.guard([this] {
      if (!is_input_paused_ && socket_.is_open()) receive_input();
    }));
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
  const MutableBytes destination =
      decrypter_ ? ciphertext_.reserve_space(kBatchBytes).first(kBatchBytes)
                 : input_.reserve_space(kUnixReceiveBytes).first(kUnixReceiveBytes);
  const size_t max_bytes = quotas_ != nullptr
                               ? quotas_->input.allocate_bytes(reactor_->get_iteration_count())
                               : SIZE_MAX;
  const absl::StatusOr<size_t> received =
      receive_bytes(socket_, destination.first(std::min(destination.size(), max_bytes)));
  if (!received.ok()) return close_stream(received.status());
  const size_t size_bytes = *received;
  if (size_bytes == 0) return;
  absl::Status status;
  if (decrypter_) {
    ciphertext_.extend_contents(size_bytes);
    Bytes remaining = ciphertext_.get_contents();
    status = decrypter_->decrypt_records(remaining, input_);
    ciphertext_.consume(ciphertext_.get_size_bytes() - remaining.size());
    if (decrypter_->take_update_request()) output_.request_key_update();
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
  if (output_state_ == OutputState::kIdle && !is_output_held_)
    schedule_flush(IoLoop::FlushPhase::kShortOutput);
  return output_.get_queue();
}

void SocketStream::schedule_flush(IoLoop::FlushPhase phase) {
  output_state_ = OutputState::kFlushScheduled;
  reactor_->schedule_flush(phase, lifetime_.guard([this, phase] { flush_output(phase); }));
}

void SocketStream::flush_output(IoLoop::FlushPhase phase) {
  if (output_state_ != OutputState::kFlushScheduled) return;
  output_state_ = OutputState::kIdle;
  if (output_.is_worker_running()) {
    output_.pass_queue_to_worker();
  } else if (get_queued_bytes() > kMaxInlineOutputBytes && decrypter_ && reactor_->has_workers()) {
    output_.start_worker(*reactor_, socket_.get(), lifetime_.guard([this] {
      finish_background_send();
      continue_output();
    }));
  } else if (get_queued_bytes() > kMaxShortOutputBytes &&
             phase == IoLoop::FlushPhase::kShortOutput) {
    schedule_flush(IoLoop::FlushPhase::kBulkOutput);
  } else {
    send_output();
    continue_output();
  }
}

void SocketStream::continue_output() {
  update_watched_events(/*should_watch_input=*/(watched_events_ & EPOLLIN) != 0);
  if (output_state_ != OutputState::kIdle) return;
  if (get_queued_bytes() > 0) {
    schedule_flush(IoLoop::FlushPhase::kBulkOutput);
  } else {
    handler_->handle_output_drained();
  }
}

void SocketStream::send_output() {
  const size_t max_bytes = quotas_ != nullptr
                               ? quotas_->output.allocate_bytes(reactor_->get_iteration_count())
                               : SIZE_MAX;
  handle_send_result(output_.send_batch(socket_.get(), max_bytes));
}

void SocketStream::handle_send_result(SendResult result) {
  if (result == SendResult::kFailed) abort_output();
  if (result == SendResult::kBlocked && output_state_ == OutputState::kIdle)
    output_state_ = OutputState::kBlocked;
}

void SocketStream::finish_background_send() {
  if (output_.is_worker_running()) handle_send_result(output_.finish_worker());
}

// The input side reports the failure, after the data and the TLS alert that the peer sent first.
void SocketStream::abort_output() {
  shutdown(socket_.get(), SHUT_RDWR);
  discard_output();
}

void SocketStream::discard_output() {
  output_state_ = OutputState::kClosed;
  output_.discard_contents();
}

void SocketStream::close_socket() {
  finish_background_send();
  if (socket_.is_open()) reactor_->remove_descriptor(socket_.get(), *this);
  if (socket_.get_closer()) shutdown(socket_.get(), SHUT_RDWR);  // The close may be late.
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
