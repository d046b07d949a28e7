#pragma once

#include "io/network.h"
#include "network/connection.h"
#include "network/handshake_thread.h"
#include "reactor/reactor.h"

namespace remora {

// Accepts connections, and pauses while the process lacks descriptors or memory for them.
class SocketListener final : public Listener, private IoLoop::DescriptorHandler {
 public:
  using AcceptCallback = Callback<void(Connection)>;

  // With null `handshakes`, `socket` is a Unix socket and `address` is its path. If it has a
  // closer, its connections get that too, and wait while that is full.
  SocketListener(IoLoop& reactor, FileDescriptor socket, std::string address,
                 std::shared_ptr<HandshakeThread> handshakes, AcceptCallback on_accept);
  ~SocketListener() override;

  std::string get_address() const override { return address_; }

 private:
  void handle_events(uint32_t events) override;
  void pause_accepting();
  void handle_connection(absl::StatusOr<Connection> connection);

  IoLoop& reactor_;
  FileDescriptor socket_;
  std::string address_;
  std::shared_ptr<HandshakeThread> handshakes_;
  // Shared with the running call, which may destroy the listener.
  std::shared_ptr<AcceptCallback> on_accept_;
  Timer retry_timer_;
  Lifetime lifetime_;
};

}  // namespace remora
