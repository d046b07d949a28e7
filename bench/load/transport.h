// The client side of a block protocol on one socket. Never blocks. Connection is its only user.
#pragma once

#include <absl/status/statusor.h>
#include <poll.h>

#include <functional>
#include <memory>
#include <string>

#include "bench/load/request_memory.h"
#include "bench/load/workload.h"

namespace remora::bench {

enum class ConnectionState : uint8_t { kConnecting, kReady, kClosed };

struct BlockRequest {
  Operation operation = Operation::kRead;
  ByteRange range;
  uint16_t slot = 0;  // Below kMaxDepth, and unique among the requests in flight.
  MutableBytes data;  // Empty in a discard and a flush.
  // Contains `data`, and is the same for all requests of a connection. Null in a probe.
  const RequestMemory* memory = nullptr;
  // Receives 0 or an errno. Not called if the connection closes first.
  std::function<void(int)> handle_reply;
};

// connection.h describes the methods.
class Transport {
 public:
  virtual ~Transport() = default;
  virtual uint64_t get_size_bytes() const = 0;
  virtual ConnectionState get_state() const = 0;
  virtual pollfd get_poll_request() const = 0;
  virtual absl::Status handle_events(int events) = 0;
  virtual absl::Status send_request(BlockRequest& request) = 0;
};

absl::StatusOr<std::unique_ptr<Transport>> open_nbd_transport(const std::string& uri);
// Stands in for QEMU and a guest's driver, with one queue. The ring starts at the first request.
absl::StatusOr<std::unique_ptr<Transport>> open_vhost_transport(const std::string& socket_path);

}  // namespace remora::bench
