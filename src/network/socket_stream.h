#pragma once

#include <optional>

#include "io/network.h"
#include "network/connection.h"
#include "network/socket_output.h"
#include "network/stream_buffers.h"
#include "network/tls_records.h"
#include "network/transfer_quota.h"
#include "reactor/reactor.h"

namespace remora {

// A Stream on a socket, with or without TLS. Each iteration receives once and sends once, up to a
// fixed size, so a stream with bulk traffic delays the others by a bounded time.
// A worker of the reactor encrypts and sends long output. The stream can be destroyed at any time:
// it waits for the worker, and the kernel has no pointer into it.
class SocketStream final : public Stream, private IoLoop::DescriptorHandler {
 public:
  // What another process needs to continue a stream without TLS.
  struct State {
    FileDescriptor socket;
    std::string input;   // Received and not consumed.
    std::string output;  // Not sent.
  };

  // A stream that waits for its connect callback.
  explicit SocketStream(IoLoop& reactor) : reactor_(&reactor) {}
  // `quotas`, if any, is shared with other streams and outlives them.
  SocketStream(IoLoop& reactor, Connection connection, StreamQuotas* quotas = nullptr);
  // The input is presented after resume_input().
  SocketStream(IoLoop& reactor, State state, StreamQuotas* quotas = nullptr);
  ~SocketStream() override;

  // Requires an open stream without TLS. Only destruction may follow.
  State extract_state();
  const FileDescriptor& get_socket() const { return socket_; }

  // The callback establishes or closes the stream, if it still exists. It must run after start().
  ResultCallback<Connection> make_connect_callback();

  void start(StreamHandler& handler) override;
  void write(Bytes bytes) override;
  void write_buffer(const Buffer& buffer) override;
  void hold_output(bool is_held) override;
  void set_dscp(int dscp) override;
  size_t get_queued_bytes() const override;
  bool prepare_reset() override;
  void pause_input() override;
  void resume_input() override;
  const PeerIdentity& get_peer() const override { return peer_; }
  void detach() override;
  // `loop` is an IoLoop.
  void attach(EventLoop& loop) override;

 private:
  enum class OutputState : uint8_t {
    kIdle,
    kFlushScheduled,
    kBlocked,  // Until the socket is connected or writable.
    kClosed,
  };

  void adopt_connection(Connection connection);
  void watch_socket();
  void handle_events(uint32_t events) override;
  const std::type_info& get_type() const override {
    return handler_ != nullptr ? typeid(*handler_) : typeid(*this);
  }
  void update_watched_events(bool should_watch_input);

  void receive_until_closed();
  void receive_input();
  void deliver_input();

  // Schedules a flush, and returns the queue to which the caller must append.
  OutputQueue& prepare_output();
  void schedule_flush(IoLoop::FlushPhase phase);
  void flush_output(IoLoop::FlushPhase phase);
  // Sends one batch. The output state stays kIdle if the socket accepted all of it.
  void send_output();
  void handle_send_result(SendResult result);
  // Sends the rest of the output later, or reports that there is none.
  void continue_output();
  // Blocks if the worker has not finished yet.
  void finish_background_send();
  void abort_output();
  void discard_output();

  void close_socket();
  void close_stream(absl::Status reason);

  IoLoop* reactor_;  // Null while detached.
  StreamQuotas* quotas_ = nullptr;
  StreamHandler* handler_ = nullptr;
  FileDescriptor socket_;
  RevocationList::Registration registration_;
  PeerIdentity peer_;
  int dscp_ = 0;
  uint32_t watched_events_ = 0;

  std::optional<RecordDecrypter> decrypter_;
  InputBuffer ciphertext_;  // Between calls, less than a record.
  InputBuffer input_;
  bool is_input_paused_ = false;
  bool is_delivery_scheduled_ = false;

  SocketOutput output_;
  bool is_output_held_ = false;
  OutputState output_state_ = OutputState::kBlocked;

  Lifetime lifetime_;  // Reset when the stream closes.
};

}  // namespace remora
