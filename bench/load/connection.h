// One NBD or vhost-user-blk connection. It may move between threads, but only one uses it at a
// time.
#pragma once

#include <absl/status/statusor.h>
#include <poll.h>

#include <memory>
#include <string>

#include "bench/load/clock.h"
#include "bench/load/transport.h"

namespace remora::bench {

class Connection {
 public:
  // Returns at once; handle_events advances the handshake.
  static absl::StatusOr<Connection> start_connecting(const std::string& uri);
  // Blocks until the handshake is complete.
  static absl::StatusOr<Connection> connect(const std::string& uri, Seconds timeout);

  const std::string& get_uri() const { return uri_; }
  uint64_t get_size_bytes() const { return transport_->get_size_bytes(); }
  ConnectionState get_state() const { return transport_->get_state(); }

  // Not in ConnectionState::kClosed.
  pollfd get_poll_request() const { return transport_->get_poll_request(); }
  // Receives replies. Returns the cause if this closes the connection: kDataLoss for a reply
  // without a request, otherwise kUnavailable.
  absl::Status handle_events(int events);

  // `request` must stay valid until its handle_reply runs or the connection is destroyed. That runs
  // inside send_request() or handle_events(), and must not use this object.
  absl::Status send_request(BlockRequest& request);

  // Sends one request for sector 0 and waits. Returns whether the server executed it, or
  // kDeadlineExceeded, after which the connection must be destroyed. A write stores bytes that no
  // VolumeModel accepts.
  absl::StatusOr<bool> probe(Operation operation, Seconds timeout);

 private:
  Connection(std::string uri, std::unique_ptr<Transport> transport)
      : uri_(std::move(uri)), transport_(std::move(transport)) {}

  template <class Predicate>
  absl::Status poll_while(Predicate is_waiting, Seconds timeout);

  std::string uri_;
  std::unique_ptr<Transport> transport_;
};

}  // namespace remora::bench
