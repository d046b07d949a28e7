#include "network/tls_network.h"

#include "network/handshake_thread.h"
#include "network/socket_listener.h"
#include "network/socket_stream.h"
#include "network/sockets.h"

namespace remora {
namespace {

// The first one also accepts.
using HandshakeThreads = std::vector<std::shared_ptr<HandshakeThread>>;

class TlsNetwork final : public Network {
 public:
  TlsNetwork(IoLoop& reactor, HandshakeThreads handshakes)
      : reactor_(reactor), handshakes_(std::move(handshakes)) {}

  absl::StatusOr<std::unique_ptr<Listener>> listen(const std::string& address,
                                                   AcceptCallback on_accept) override {
    absl::StatusOr<FileDescriptor> socket = open_tcp_listener(address);
    if (!socket.ok()) return socket.status();
    std::string bound_address = get_local_address(socket->get());
    return std::make_unique<SocketListener>(reactor_, *std::move(socket), std::move(bound_address),
                                            handshakes_.front(),
                                            wrap_in_stream(std::move(on_accept)));
  }

  absl::StatusOr<std::unique_ptr<Listener>> listen_unix(const std::string& path,
                                                        AcceptCallback on_accept) override {
    absl::StatusOr<FileDescriptor> socket = open_unix_listener(path);
    if (!socket.ok()) return socket.status();
    return std::make_unique<SocketListener>(reactor_, *std::move(socket), path,
                                            /*handshakes=*/nullptr,
                                            wrap_in_stream(std::move(on_accept)));
  }

  std::unique_ptr<Stream> connect(const std::string& address,
                                  const std::string& peer_name) override {
    auto stream = std::make_unique<SocketStream>(reactor_);
    handshakes_[connection_count_++ % handshakes_.size()]->connect(reactor_, address, peer_name,
                                                                   stream->make_connect_callback());
    return stream;
  }

  const HandshakeThreads& get_handshakes() const { return handshakes_; }

 private:
  SocketListener::AcceptCallback wrap_in_stream(AcceptCallback on_accept) {
    return [&reactor = reactor_, on_accept = std::move(on_accept)](Connection connection) mutable {
      on_accept(std::make_unique<SocketStream>(reactor, std::move(connection)));
    };
  }

  IoLoop& reactor_;
  HandshakeThreads handshakes_;
  size_t connection_count_ = 0;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Network>> create_network(Reactor& reactor, const TlsFiles& files,
                                                        std::shared_ptr<RevocationList> revocations,
                                                        size_t handshake_thread_count) {
  absl::StatusOr<TlsContext> context = TlsContext::load(files);
  if (!context.ok()) return context.status();
  if (revocations == nullptr) {
    auto stored_revocations = load_revocation_list(files.ca_path);
    if (!stored_revocations.ok()) return stored_revocations.status();
    revocations = *std::move(stored_revocations);
  }
  HandshakeThreads threads(handshake_thread_count);
  for (auto& thread : threads) {
    absl::StatusOr<std::unique_ptr<Reactor>> handshake_reactor = Reactor::create();
    if (!handshake_reactor.ok()) return handshake_reactor.status();
    thread = std::make_shared<HandshakeThread>(*std::move(handshake_reactor),
                                               context->share_context(), revocations);
  }
  return std::make_unique<TlsNetwork>(reactor, std::move(threads));
}

std::unique_ptr<Network> share_network(const Network& network, IoLoop& reactor) {
  return std::make_unique<TlsNetwork>(reactor,
                                      dynamic_cast<const TlsNetwork&>(network).get_handshakes());
}

void stop_handshakes(const Network& network) {
  for (const auto& thread : dynamic_cast<const TlsNetwork&>(network).get_handshakes())
    thread->stop();
}

std::unique_ptr<Stream> connect_unix(Reactor& reactor, const std::string& path) {
  absl::StatusOr<FileDescriptor> socket = open_unix_connection(path);
  if (socket.ok())
    return std::make_unique<SocketStream>(reactor, Connection{.socket = *std::move(socket)});
  auto stream = std::make_unique<SocketStream>(reactor);
  reactor.defer([close = stream->make_connect_callback(), error = socket.status()]() mutable {
    close(error);
  });
  return stream;
}

}  // namespace remora
