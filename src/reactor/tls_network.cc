#include "reactor/tls_network.h"

#include "base/check.h"
#include "reactor/handshake_thread.h"
#include "reactor/openssl.h"
#include "reactor/socket_listener.h"
#include "reactor/socket_stream.h"
#include "reactor/sockets.h"

namespace remora {
namespace {

absl::StatusOr<OpenSslPointer<SSL_CTX>> create_tls_context(const TlsFiles& files) {
  OpenSslPointer<SSL_CTX> owner(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = owner.get();
  REMORA_CHECK(context != nullptr);
  REMORA_CHECK(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1);
  REMORA_CHECK(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  // Every peer has the authority's certificate, and parsing it again would slow each handshake.
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);

  if (SSL_CTX_load_verify_file(context, files.ca_path.c_str()) != 1) {
    return make_load_error("certificate authority", files.ca_path);
  }
  if (SSL_CTX_use_certificate_chain_file(context, files.certificate_path.c_str()) != 1) {
    return make_load_error("certificate", files.certificate_path);
  }
  if (SSL_CTX_use_PrivateKey_file(context, files.key_path.c_str(), SSL_FILETYPE_PEM) != 1) {
    return make_load_error("private key", files.key_path);
  }
  return owner;
}

class TlsNetwork final : public Network {
 public:
  TlsNetwork(Reactor& reactor, std::shared_ptr<HandshakeThread> handshakes)
      : reactor_(reactor), handshakes_(std::move(handshakes)) {}

  absl::StatusOr<std::unique_ptr<Listener>> listen(const std::string& address,
                                                   AcceptCallback on_accept) override {
    absl::StatusOr<FileDescriptor> socket = open_tcp_listener(address);
    if (!socket.ok()) return socket.status();
    std::string bound_address = get_local_address(socket->get());
    return std::make_unique<SocketListener>(reactor_, *std::move(socket), std::move(bound_address),
                                            handshakes_, wrap_in_stream(std::move(on_accept)));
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
    handshakes_->connect(address, peer_name, stream->make_connect_callback());
    return stream;
  }

 private:
  SocketListener::AcceptCallback wrap_in_stream(AcceptCallback on_accept) {
    return [&reactor = reactor_, on_accept = std::move(on_accept)](Connection connection) mutable {
      on_accept(std::make_unique<SocketStream>(reactor, std::move(connection)));
    };
  }

  Reactor& reactor_;
  std::shared_ptr<HandshakeThread> handshakes_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Network>> create_network(Reactor& reactor, const TlsFiles& files) {
  absl::StatusOr<OpenSslPointer<SSL_CTX>> context = create_tls_context(files);
  if (!context.ok()) return context.status();
  absl::StatusOr<std::unique_ptr<Reactor>> handshake_reactor =
      Reactor::create({.poll_duration = Duration::zero()});
  if (!handshake_reactor.ok()) return handshake_reactor.status();
  return std::make_unique<TlsNetwork>(
      reactor, std::make_shared<HandshakeThread>(reactor, *std::move(handshake_reactor),
                                                 *std::move(context)));
}

}  // namespace remora
