// One libnbd connection. It may move between threads, but only one uses it at a time.
#pragma once

#include <absl/status/statusor.h>
#include <libnbd.h>
#include <poll.h>

#include <memory>
#include <string>

#include "bench/clock.h"
#include "bench/workload.h"

namespace remora::bench {

class Connection {
 public:
  enum class State : uint8_t { kConnecting, kReady, kClosed };

  // Returns at once; handle_events advances the handshake.
  static absl::StatusOr<Connection> start_connecting(const std::string& uri);
  // Blocks until the handshake is complete.
  static absl::StatusOr<Connection> connect(const std::string& uri, Seconds timeout);

  const std::string& get_uri() const { return uri_; }
  uint64_t get_size_bytes() const;
  State get_state() const;

  // Not in State::kClosed.
  pollfd get_poll_request() const;
  // Receives at most one reply. Returns the cause if this closes the connection.
  absl::Status handle_events(int events);

  // `data` must stay valid until `completion` runs or the connection is destroyed. `completion`
  // runs inside send() or handle_events(), must not use this object, and gets ENOTCONN if the
  // connection closed.
  absl::Status send(Operation operation, uint64_t offset_bytes, MutableBytes data,
                    nbd_completion_callback completion);

  // Sends one request for sector 0 and waits. Returns whether the server executed it, or
  // kDeadlineExceeded, after which the connection must be destroyed. A write stores bytes that no
  // VolumeModel accepts.
  absl::StatusOr<bool> probe(Operation operation, Seconds timeout);

 private:
  explicit Connection(std::string uri);

  template <class Predicate>
  absl::Status poll_while(Predicate is_waiting, Seconds timeout);
  absl::Status get_last_error() const;

  std::string uri_;
  std::unique_ptr<nbd_handle, decltype(&nbd_close)> handle_;
};

}  // namespace remora::bench
