#include "tls/https_probe.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>
#include <openssl/err.h>

#include <csignal>
#include <ctime>
#include <string_view>

#include "base/status_macros.h"
#include "tls/tls_context.h"

namespace remora {
namespace {

constexpr int kTimeoutSeconds = 5;
constexpr int kPollIntervalMilliseconds = 10;
constexpr std::string_view kRequest = "GET /version HTTP/1.0\r\n\r\n";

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

// Returns whether the server has answered. Sets `server_key_id` after the handshake.
absl::StatusOr<bool> probe_server(const std::string& endpoint, const TlsFiles& files,
                                  std::string& server_key_id) {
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
  const auto send_request = [&] {
    return BIO_write(tls.get(), kRequest.data(), static_cast<int>(kRequest.size()));
  };
  REMORA_ASSIGN_OR_RETURN(const bool is_sent,
                          complete_operation(tls.get(), endpoint, send_request));
  if (!is_sent) return false;
  server_key_id = get_key_id(SSL_get0_peer_certificate(connection.get()));
  // In TLS 1.3, the client's handshake ends before the server has checked its certificate.
  char first_byte = 0;
  return complete_operation(tls.get(), endpoint,
                            [&] { return BIO_read(tls.get(), &first_byte, 1); });
}

}  // namespace

absl::StatusOr<bool> is_client_accepted(const std::string& endpoint, const TlsFiles& files) {
  std::string server_key_id;
  return probe_server(endpoint, files, server_key_id);
}

absl::StatusOr<std::string> fetch_server_key_id(const std::string& endpoint,
                                                const TlsFiles& files) {
  std::string server_key_id;
  REMORA_RETURN_IF_ERROR(probe_server(endpoint, files, server_key_id).status());
  if (server_key_id.empty()) return absl::UnavailableError(endpoint + " fails the TLS handshake");
  return server_key_id;
}

}  // namespace remora
