// The keys of a TLS 1.3 connection with TLS_AES_128_GCM_SHA256, after OpenSSL's handshake.
// Section numbers refer to RFC 8446.
#pragma once

#include "tls/aes_gcm.h"
#include "tls/openssl.h"

namespace remora {

using TrafficSecret = std::array<uint8_t, 32>;

// The key, IV and record number of one direction. It can be moved but not copied, so no nonce is
// used twice. Thread ownership: one thread at a time.
class TrafficKey {
 public:
  TrafficKey(const TrafficSecret& secret, AesGcm::Direction direction);
  TrafficKey(TrafficKey&&) = default;
  TrafficKey& operator=(TrafficKey&&) = default;
  ~TrafficKey();

  // Starts the cipher's message for the next record (5.3).
  AesGcm& start_record(Bytes header);
  uint64_t get_record_count() const { return record_count_; }
  // Changes to the next generation of the secret (7.2).
  void update_secret();

 private:
  void derive_key();

  TrafficSecret secret_;
  AesGcm::Direction direction_;
  AesGcm::Nonce iv_{};
  uint64_t record_count_ = 0;
  std::unique_ptr<AesGcm> cipher_;
};

struct TrafficKeys {
  std::optional<TrafficKey> sending;
  std::optional<TrafficKey> receiving;
};

// Enables capture_traffic_keys() for the connections of `context`.
void enable_key_capture(SSL_CTX* context);
// A successful handshake of `ssl` sets both `keys`, which must outlive it. OpenSSL must not use
// them itself: it may send no session ticket, and `ssl` must not be read or written.
void capture_traffic_keys(SSL* ssl, TrafficKeys& keys);

}  // namespace remora
