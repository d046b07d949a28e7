// The record protocol of an established TLS 1.3 connection (RFC 8446, section 5). Unlike OpenSSL's,
// it copies nothing: the cipher reads the stream's buffers, and writes those of the system call.
// Performs no I/O. Thread ownership: one thread at a time for each object.
#pragma once

#include <absl/status/status.h>

#include <string>

#include "network/stream_buffers.h"
#include "tls/traffic_key.h"

namespace remora {

class RecordEncrypter {
 public:
  // Section 5.5 allows 2^24.5 records per AES-GCM key.
  static constexpr uint64_t kRecordsPerKey = uint64_t{1} << 16;

  explicit RecordEncrypter(TrafficKey key) : key_(std::move(key)) {}

  // Consumes up to `max_bytes` of `plaintext`, and returns their records.
  Buffer encrypt_records(OutputQueue& plaintext, size_t max_bytes);
  // The next records begin with a key update.
  void request_key_update() { is_update_requested_ = true; }

 private:
  TrafficKey key_;
  bool is_update_requested_ = false;
};

class RecordDecrypter {
 public:
  explicit RecordDecrypter(TrafficKey key) : key_(std::move(key)) {}

  // Removes the complete records from `ciphertext`, and appends their authenticated data to
  // `plaintext`. After an error, the connection must be closed.
  absl::Status decrypt_records(Bytes& ciphertext, InputBuffer& plaintext);
  // Returns whether the peer has asked for an update of this side's key since the last call.
  bool take_update_request() { return std::exchange(has_update_request_, false); }

 private:
  absl::Status handle_handshake_record(Bytes content);

  TrafficKey key_;
  std::string handshake_input_;  // A message may span records.
  bool has_update_request_ = false;
};

}  // namespace remora
