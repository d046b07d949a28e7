#include "network/socket_listener.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "network/sockets.h"
#include "os/release_queue.h"
#include "os/system_error.h"

namespace remora {
namespace {

constexpr Duration kAcceptRetryDelay = 200ms;

}  // namespace

SocketListener::SocketListener(IoLoop& reactor, FileDescriptor socket, std::string address,
                               std::shared_ptr<HandshakeThread> handshakes,
                               AcceptCallback on_accept)
    : reactor_(reactor),
      socket_(std::move(socket)),
      address_(std::move(address)),
      handshakes_(std::move(handshakes)),
      on_accept_(std::make_shared<AcceptCallback>(std::move(on_accept))),
      retry_timer_(reactor) {
  reactor_.add_descriptor(socket_.get(), EPOLLIN, *this);
}

SocketListener::~SocketListener() {
  reactor_.remove_descriptor(socket_.get(), *this);
  if (handshakes_ == nullptr) unlink(address_.c_str());
}

void SocketListener::handle_events(uint32_t /*events*/) {
  if (socket_.get_closer() && socket_.get_closer()->is_full()) return pause_accepting();
  FileDescriptor socket(accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket.is_open()) {
    if (errno == EAGAIN || errno == ECONNABORTED) return;
    spdlog::warn(make_errno_status("cannot accept a connection on {}", address_).ToString());
    pause_accepting();
  } else if (handshakes_ == nullptr) {
    if (socket_.get_closer()) set_client_socket_closer(socket, socket_.get_closer());
    enlarge_unix_send_buffer(socket);
    handle_connection(Connection{.socket = std::move(socket)});
  } else {
    handshakes_->accept(reactor_, std::move(socket),
                        lifetime_.guard([this](absl::StatusOr<Connection> connection) {
                          handle_connection(std::move(connection));
                        }));
  }
}

void SocketListener::pause_accepting() {
  reactor_.modify_descriptor(socket_.get(), 0, *this);
  retry_timer_.start(kAcceptRetryDelay,
                     [this] { reactor_.modify_descriptor(socket_.get(), EPOLLIN, *this); });
}

void SocketListener::handle_connection(absl::StatusOr<Connection> connection) {
  if (!connection.ok()) {
    spdlog::warn(std::string(connection.status().message()));
    return;
  }
  const std::shared_ptr<AcceptCallback> on_accept = on_accept_;
  (*on_accept)(*std::move(connection));
}

}  // namespace remora
