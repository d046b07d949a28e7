#pragma once

#include <absl/status/status.h>

#include "reactor/openssl.h"
#include "reactor/stream_buffers.h"

namespace remora {

// The record layer of an established TLS connection. Performs no I/O, so that one system call can
// transfer many records. After an error, the connection must be closed.
class TlsSession {
 public:
  // RFC 8446, section 5.5, allows 2^24.5 records per AES-GCM key. OpenSSL does not enforce that.
  static constexpr uint64_t kRecordsPerKey = uint64_t{1} << 16;

  // `ssl` has completed its handshake. Outgoing records are appended to `output`.
  TlsSession(OpenSslPointer<SSL> ssl, OutputQueue& output);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  absl::Status encrypt(Bytes plaintext);
  // Consumes all of `ciphertext`; an incomplete record is retained for the next call.
  absl::Status decrypt(Bytes ciphertext, InputBuffer& plaintext);

 private:
  static const BIO_METHOD* get_bio_method();

  OpenSslPointer<SSL> ssl_;
  OutputQueue& output_;
  Bytes input_;  // The unread part of decrypt()'s argument.
  uint64_t records_since_key_update_ = 0;
};

}  // namespace remora
