#pragma once

#include <absl/status/status.h>

#include "network/stream_buffers.h"
#include "tls/openssl.h"

namespace remora {

// The record layer of an established TLS connection. Performs no I/O, so that one system call can
// transfer many records. After an error, the connection must be closed.
// Thread ownership: one thread at a time.
class TlsSession {
 public:
  // RFC 8446, section 5.5, allows 2^24.5 records per AES-GCM key. OpenSSL does not enforce that.
  static constexpr uint64_t kRecordsPerKey = uint64_t{1} << 16;

  // `ssl` has completed its handshake.
  explicit TlsSession(OpenSslPointer<SSL> ssl);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // Appends the records to `output`.
  absl::Status encrypt(std::span<const iovec> plaintext, OutputQueue& output);
  // Consumes all of `ciphertext`; an incomplete record is retained for the next call. May append an
  // alert to `output`.
  absl::Status decrypt(Bytes ciphertext, InputBuffer& plaintext, OutputQueue& output);

 private:
  static const BIO_METHOD* get_bio_method();

  OpenSslPointer<SSL> ssl_;
  OutputQueue* output_ = nullptr;  // Of the running call.
  Bytes input_;                    // The unread part of decrypt()'s argument.
  uint64_t records_since_key_update_ = 0;
};

}  // namespace remora
