#pragma once

#include <array>
#include <memory>

#include "base/bytes.h"

namespace remora {

// AES-128-GCM with one key, in one direction. Thread ownership: one thread at a time.
class AesGcm {
 public:
  enum class Direction : uint8_t { kDecrypt, kEncrypt };
  using Key = std::array<uint8_t, 16>;
  using Nonce = std::array<uint8_t, 12>;
  using Tag = std::array<uint8_t, 16>;

  // OpenSSL 3.0 does not use the VAES instructions, which are over three times as fast. On a
  // processor that has them, this returns intel-ipsec-mb's cipher.
  static std::unique_ptr<AesGcm> create_fastest(const Key& key, Direction direction);
  // OpenSSL's cipher.
  static std::unique_ptr<AesGcm> create_portable(const Key& key, Direction direction);
  virtual ~AesGcm() = default;

  virtual void start_message(const Nonce& nonce, Bytes associated_data) = 0;
  // Continues the message. Writes input.size() bytes to `output`.
  virtual void process_text(Bytes input, std::byte* output) = 0;
  virtual Tag finish_encryption() = 0;
  // The output must be discarded unless this returns true.
  [[nodiscard]] virtual bool finish_decryption(Tag tag) = 0;
};

}  // namespace remora
