#include "network/tls_session.h"

#include <openssl/err.h>

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "network/connection_errors.h"

namespace remora {
namespace {

constexpr size_t kMaxRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;

absl::Status make_tls_error() {
  // In TLS 1.3, a client learns of its certificate's rejection only after its handshake.
  const int reason = ERR_GET_REASON(ERR_peek_error());
  const bool is_rejected =
      reason == SSL_R_TLSV1_ALERT_UNKNOWN_CA || reason == SSL_R_SSLV3_ALERT_CERTIFICATE_REVOKED;
  const absl::Status error =
      absl::UnavailableError("TLS connection failed: " + consume_openssl_error());
  return is_rejected ? set_reason(error, kCertificateRejected) : error;
}

}  // namespace

TlsSession::TlsSession(OpenSslPointer<SSL> ssl) : ssl_(std::move(ssl)) {
  BIO* bio = BIO_new(get_bio_method());
  REMORA_CHECK(bio != nullptr);
  BIO_set_data(bio, this);
  SSL_set_bio(ssl_.get(), bio, bio);
}

absl::Status TlsSession::encrypt(std::span<const iovec> plaintext, OutputQueue& output) {
  output_ = &output;
  for (const iovec& vector : plaintext) {
    records_since_key_update_ += divide_rounding_up(vector.iov_len, kMaxRecordBytes);
    if (records_since_key_update_ > kRecordsPerKey) {
      records_since_key_update_ = 0;
      if (SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) return make_tls_error();
    }
    size_t written_bytes = 0;
    if (SSL_write_ex(ssl_.get(), vector.iov_base, vector.iov_len, &written_bytes) != 1) {
      return make_tls_error();
    }
  }
  return absl::OkStatus();
}

absl::Status TlsSession::decrypt(Bytes ciphertext, InputBuffer& plaintext, OutputQueue& output) {
  output_ = &output;
  input_ = ciphertext;
  while (!input_.empty()) {
    // There is space for every record, so OpenSSL retains no plaintext.
    const MutableBytes space = plaintext.reserve_space(input_.size() + kMaxRecordBytes);
    size_t size_bytes = 0;
    if (SSL_read_ex(ssl_.get(), space.data(), space.size(), &size_bytes) == 1) {
      plaintext.extend_contents(size_bytes);
    } else if ((SSL_get_shutdown(ssl_.get()) & SSL_RECEIVED_SHUTDOWN) != 0 ||
               !SSL_want_read(ssl_.get())) {
      return make_tls_error();
    }
  }
  return absl::OkStatus();
}

const BIO_METHOD* TlsSession::get_bio_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "TlsSession");
    REMORA_CHECK(method != nullptr);
    BIO_meth_set_write_ex(method, [](BIO* bio, const char* data, size_t size, size_t* written) {
      auto* session = static_cast<TlsSession*>(BIO_get_data(bio));
      session->output_->append(std::as_bytes(std::span(data, size)));
      *written = size;
      return 1;
    });
    BIO_meth_set_read_ex(method, [](BIO* bio, char* data, size_t size, size_t* read) {
      Bytes& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
      BIO_set_retry_read(bio);  // Takes effect only if nothing is read.
      *read = std::min(size, input.size());
      if (*read == 0) return 0;
      std::memcpy(data, input.data(), *read);
      input = input.subspan(*read);
      return 1;
    });
    BIO_meth_set_ctrl(
        method, [](BIO*, int command, auto, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  return kMethod;
}

}  // namespace remora
