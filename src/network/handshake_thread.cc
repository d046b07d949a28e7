#include "network/handshake_thread.h"

#include <fmt/core.h>
#include <pthread.h>

#include <csignal>
#include <optional>
#include <system_error>

#include "base/check.h"
#include "io/connection_errors.h"
#include "io/cross_thread.h"
#include "network/sockets.h"
#include "tls/certificates.h"

namespace remora {
namespace {

absl::Status make_certificate_error(std::string_view message) {
  return make_typed_error(absl::StatusCode::kUnavailable, kCertificateRejected, message);
}

// `ssl_error` and `error_number` are the results of SSL_get_error() and errno.
absl::Status make_handshake_error(const SSL* ssl, int ssl_error, int error_number) {
  const std::string openssl_error = consume_openssl_error();
  const auto verify_result = SSL_get_verify_result(ssl);
  switch (verify_result) {
    case X509_V_OK:
      break;
    case X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY:
    case X509_V_ERR_DEPTH_ZERO_SELF_SIGNED_CERT:
    case X509_V_ERR_SELF_SIGNED_CERT_IN_CHAIN:
      return make_certificate_error(
          "the peer's certificate is from another cluster (unknown certificate authority)");
    default:
      return make_certificate_error(fmt::format("the peer's certificate is invalid: {}",
                                                X509_verify_cert_error_string(verify_result)));
  }
  if (ssl_error == SSL_ERROR_SSL)
    return absl::UnavailableError("TLS handshake failed: " + openssl_error);
  if (error_number == 0) return absl::UnavailableError("connection closed by the peer");
  const absl::Status error = absl::UnavailableError(std::generic_category().message(error_number));
  return error_number == ECONNREFUSED ? set_reason(error, kConnectionRefused) : error;
}

// A failure inside the handshake tells the peer its cause, in a TLS alert.
int verify_key_is_not_revoked(int is_verified, X509_STORE_CTX* store) {
  if (is_verified == 0 || X509_STORE_CTX_get_error_depth(store) != 0) return is_verified;
  const auto* ssl = static_cast<const SSL*>(
      X509_STORE_CTX_get_ex_data(store, SSL_get_ex_data_X509_STORE_CTX_idx()));
  const auto* revocations = static_cast<const RevocationList*>(SSL_get_app_data(ssl));
  if (!revocations->is_revoked(get_key_id(X509_STORE_CTX_get0_cert(store)))) return 1;
  X509_STORE_CTX_set_error(store, X509_V_ERR_CERT_REVOKED);
  return 0;
}

}  // namespace

// Thread ownership: the handshake thread. Removes itself from handshakes_ when it finishes.
class HandshakeThread::Handshake final : private Reactor::DescriptorHandler {
 public:
  struct Request {
    std::string error_prefix;
    std::optional<std::string> expected_peer_name;  // Set on the connecting side.
    ResultCallback<Connection> done;
  };

  static void start(HandshakeThread& owner, absl::StatusOr<FileDescriptor> socket,
                    Request request) {
    Handshake& handshake = owner.handshakes_.emplace_front(owner, std::move(request));
    handshake.position_ = owner.handshakes_.begin();
    if (socket.ok()) {
      handshake.attach_socket(*std::move(socket));
    } else {
      handshake.fail(absl::UnavailableError(socket.status().message()));
    }
  }

  Handshake(HandshakeThread& owner, Request request)
      : owner_(owner), request_(std::move(request)), timer_(*owner.reactor_) {}

 private:
  void attach_socket(FileDescriptor socket) {
    connection_.socket = std::move(socket);
    ssl_ = owner_.context_.create_connection();
    SSL* ssl = ssl_.get();
    REMORA_CHECK(ssl != nullptr && SSL_set_fd(ssl, connection_.socket.get()) == 1);
    capture_traffic_keys(ssl, connection_.keys);
    if (owner_.revocations_) {
      SSL_set_app_data(ssl, owner_.revocations_.get());
      SSL_set_verify(ssl, SSL_get_verify_mode(ssl), verify_key_is_not_revoked);
    }
    if (request_.expected_peer_name) {
      SSL_set_connect_state(ssl);
    } else {
      SSL_set_accept_state(ssl);
    }
    owner_.reactor_->add_descriptor(connection_.socket.get(), EPOLLOUT, *this);
    timer_.start(kTimeout, [this] {
      fail(absl::UnavailableError(fmt::format("timed out after {}s", kTimeout / 1s)));
    });
  }

  // A failed TCP connection surfaces as the error of the first write.
  void handle_events(uint32_t /*events*/) override {
    SSL* ssl = ssl_.get();
    errno = 0;
    const int result = SSL_do_handshake(ssl);
    const int error_number = errno;
    const int ssl_error = SSL_get_error(ssl, result);
    if (ssl_error == SSL_ERROR_NONE) {
      verify_peer();
    } else if (ssl_error == SSL_ERROR_WANT_READ || ssl_error == SSL_ERROR_WANT_WRITE) {
      owner_.reactor_->modify_descriptor(
          connection_.socket.get(), ssl_error == SSL_ERROR_WANT_READ ? EPOLLIN : EPOLLOUT, *this);
    } else {
      fail(make_handshake_error(ssl, ssl_error, error_number));
    }
  }

  void verify_peer() {
    // A stream without keys would not encrypt.
    REMORA_CHECK(connection_.keys.sending && connection_.keys.receiving);
    const X509* certificate = SSL_get0_peer_certificate(ssl_.get());
    connection_.peer = get_certificate_identity(certificate);
    if (request_.expected_peer_name && *request_.expected_peer_name != connection_.peer.name) {
      fail(make_typed_error(
          absl::StatusCode::kUnavailable, kUnexpectedPeer,
          fmt::format(R"(the peer's certificate names "{}", but "{}" was expected)",
                      connection_.peer.name, *request_.expected_peer_name)));
      return;
    }
    if (owner_.revocations_) {
      auto registration =
          owner_.revocations_->register_socket(get_key_id(certificate), connection_.socket.get());
      if (!registration.ok())
        return fail(make_certificate_error(std::string(registration.status().message())));
      connection_.registration = *std::move(registration);
    }
    stop_watching_socket();
    finish(std::move(connection_));
  }

  void fail(const absl::Status& cause) {
    stop_watching_socket();
    finish(set_message(cause, request_.error_prefix + ": " + std::string(cause.message())));
  }

  void stop_watching_socket() {
    if (connection_.socket.is_open()) {
      owner_.reactor_->remove_descriptor(connection_.socket.get(), *this);
    }
  }

  void finish(absl::StatusOr<Connection> result) {
    request_.done(std::move(result));
    owner_.handshakes_.erase(position_);
  }

  HandshakeThread& owner_;
  std::list<Handshake>::iterator position_;
  Request request_;
  Connection connection_;
  OpenSslPointer<SSL> ssl_;
  Timer timer_;
};

HandshakeThread::HandshakeThread(std::unique_ptr<Reactor> reactor, TlsContext context,
                                 std::shared_ptr<RevocationList> revocations)
    : reactor_(std::move(reactor)),
      context_(std::move(context)),
      revocations_(std::move(revocations)) {
  // The thread inherits a full signal mask: it must not take the process's signals, and OpenSSL's
  // socket writes raise SIGPIPE.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  thread_ = std::thread([this] { reactor_->run(); });
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  pthread_setname_np(thread_.native_handle(), "tls-handshake");
}

HandshakeThread::~HandshakeThread() { stop(); }

void HandshakeThread::stop() {
  if (!thread_.joinable()) return;
  reactor_->stop();
  thread_.join();
  handshakes_.clear();
  reactor_->drop_callbacks();
}

void HandshakeThread::connect(EventLoop& caller, std::string address, std::string peer_name,
                              ResultCallback<Connection> done) {
  Handshake::Request request{
      .error_prefix = fmt::format("cannot connect to {} at {}", peer_name, address),
      .expected_peer_name = std::move(peer_name),
      .done = bind_to_loop(caller, std::move(done))};
  reactor_->post([this, address = std::move(address), request = std::move(request)]() mutable {
    Handshake::start(*this, start_tcp_connection(address), std::move(request));
  });
}

void HandshakeThread::accept(EventLoop& caller, FileDescriptor socket,
                             ResultCallback<Connection> done) {
  reactor_->post(
      [this, socket = std::move(socket), done = bind_to_loop(caller, std::move(done))]() mutable {
        Handshake::Request request{
            .error_prefix = "rejected a connection from " + get_peer_address(socket.get()),
            .done = std::move(done)};
        absl::StatusOr<FileDescriptor> admitted = std::move(socket);
        if (handshakes_.size() >= kMaxPendingHandshakes) {
          admitted = absl::UnavailableError(
              fmt::format("{} TLS handshakes are already pending", handshakes_.size()));
        } else if (revocations_ && !revocations_->is_loaded()) {
          admitted = absl::UnavailableError("the revoked keys have not been read from etcd yet");
        }
        Handshake::start(*this, std::move(admitted), std::move(request));
      });
}

}  // namespace remora
