#include "tls/https_probe.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>
#include <openssl/err.h>

#include <array>
#include <csignal>
#include <ctime>

#include "base/status_macros.h"
#include "tls/tls_context.h"

namespace remora {
namespace {

constexpr int kTimeoutSeconds = 5;
constexpr int kPollIntervalMilliseconds = 10;
constexpr size_t kMaxResponseBytes = size_t{16} << 20;

struct Exchange {
  std::string server_key_id;  // Empty if the handshake has failed.
  std::string response;       // Empty if the server has not answered.
};

// Repeats `operation` while the non-blocking `bio` asks for that. Returns whether it succeeded.
template <class Operation>
absl::StatusOr<bool> complete_operation(BIO* bio, const std::string& endpoint,
                                        Operation operation) {
  const std::time_t deadline = std::time(nullptr) + kTimeoutSeconds;
  while (operation() <= 0) {
    if (BIO_should_retry(bio) == 0) return false;
    if (BIO_wait(bio, deadline, kPollIntervalMilliseconds) <= 0) {
      return absl::DeadlineExceededError(
          fmt::format("{} did not answer within {} s", endpoint, kTimeoutSeconds));
    }
  }
  return true;
}

absl::StatusOr<Exchange> probe_server(const std::string& endpoint, const TlsFiles& files,
                                      const std::string& path = "/version") {
  REMORA_ASSIGN_OR_RETURN(TlsContext context, TlsContext::load(files));
  // OpenSSL's socket writes raise SIGPIPE.
  const absl::Cleanup restore_state = [handler = std::signal(SIGPIPE, SIG_IGN)] {
    std::signal(SIGPIPE, handler);
    ERR_clear_error();
  };
  OpenSslPointer<BIO> tcp(BIO_new_connect(endpoint.c_str()));
  if (tcp == nullptr) return absl::InvalidArgumentError("invalid endpoint " + endpoint);
  BIO_set_nbio(tcp.get(), 1);
  const auto connect_socket = [&] { return BIO_do_connect(tcp.get()); };
  REMORA_ASSIGN_OR_RETURN(const bool is_connected,
                          complete_operation(tcp.get(), endpoint, connect_socket));
  if (!is_connected) return absl::UnavailableError("cannot connect to " + endpoint);

  const OpenSslPointer<SSL> connection = context.create_connection();
  SSL_set_fd(connection.get(), static_cast<int>(BIO_get_fd(tcp.get(), nullptr)));
  SSL_set_connect_state(connection.get());
  SSL_set_quiet_shutdown(connection.get(), 1);
  const std::unique_ptr<BIO, decltype(&BIO_free_all)> tls(BIO_new(BIO_f_ssl()), BIO_free_all);
  BIO_set_ssl(tls.get(), connection.get(), BIO_NOCLOSE);
  const std::string request = fmt::format("GET {} HTTP/1.0\r\n\r\n", path);
  const auto send_request = [&] {
    return BIO_write(tls.get(), request.data(), static_cast<int>(request.size()));
  };
  REMORA_ASSIGN_OR_RETURN(const bool is_sent,
                          complete_operation(tls.get(), endpoint, send_request));
  if (!is_sent) return Exchange();
  Exchange exchange{get_key_id(SSL_get0_peer_certificate(connection.get())), ""};
  // In TLS 1.3, the client's handshake ends before the server has checked its certificate.
  const auto read_part = [&] {
    std::array<char, 4096> buffer{};
    const int size_bytes = BIO_read(tls.get(), buffer.data(), buffer.size());
    if (size_bytes > 0) exchange.response.append(buffer.data(), size_bytes);
    return size_bytes;
  };
  while (exchange.response.size() < kMaxResponseBytes) {
    REMORA_ASSIGN_OR_RETURN(const bool has_read,
                            complete_operation(tls.get(), endpoint, read_part));
    if (!has_read) break;
  }
  return exchange;
}

}  // namespace

absl::StatusOr<bool> is_client_accepted(const std::string& endpoint, const TlsFiles& files) {
  REMORA_ASSIGN_OR_RETURN(const Exchange exchange, probe_server(endpoint, files));
  return !exchange.response.empty();
}

absl::StatusOr<std::string> fetch_server_key_id(const std::string& endpoint,
                                                const TlsFiles& files) {
  REMORA_ASSIGN_OR_RETURN(const Exchange exchange, probe_server(endpoint, files));
  if (exchange.server_key_id.empty())
    return absl::UnavailableError(endpoint + " fails the TLS handshake");
  return exchange.server_key_id;
}

absl::StatusOr<std::string> fetch_https_response(const std::string& endpoint, const TlsFiles& files,
                                                 const std::string& path) {
  REMORA_ASSIGN_OR_RETURN(const Exchange exchange, probe_server(endpoint, files, path));
  return exchange.response;
}

}  // namespace remora
