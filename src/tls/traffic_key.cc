#include "tls/traffic_key.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>

#include "base/check.h"

namespace remora {
namespace {

// HKDF-Expand-Label with an empty context (7.1).
void expand_label(TrafficSecret& secret, std::string label, std::span<uint8_t> output) {
  static EVP_KDF* const kFunction = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
  const std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> context(
      EVP_KDF_CTX_new(kFunction), EVP_KDF_CTX_free);
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  std::string digest = "SHA256";
  std::string prefix = "tls13 ";
  const std::array parameters{
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), digest.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, secret.data(), secret.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_PREFIX, prefix.data(), prefix.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
      OSSL_PARAM_construct_end()};
  REMORA_CHECK(EVP_KDF_derive(context.get(), output.data(), output.size(), parameters.data()) == 1);
}

int get_keys_index() {
  static const int kIndex = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
  return kIndex;
}

// `text` is "LABEL CLIENT_RANDOM SECRET", the only form in which OpenSSL 3.0 reveals a secret.
void handle_key_log_line(const SSL* ssl, const char* text) {
  auto* keys = static_cast<TrafficKeys*>(SSL_get_ex_data(ssl, get_keys_index()));
  const std::string_view line(text);
  const bool is_server_secret = line.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  if (keys == nullptr || !(is_server_secret || line.starts_with("CLIENT_TRAFFIC_SECRET_0 ")))
    return;
  TrafficSecret secret{};
  size_t size_bytes = 0;
  REMORA_CHECK(OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &size_bytes,
                                     text + line.rfind(' ') + 1, '\0') == 1);
  REMORA_CHECK_EQ(size_bytes, secret.size());
  if (is_server_secret == (SSL_is_server(ssl) == 1)) {
    keys->sending.emplace(secret, AesGcm::Direction::kEncrypt);
  } else {
    keys->receiving.emplace(secret, AesGcm::Direction::kDecrypt);
  }
  OPENSSL_cleanse(secret.data(), secret.size());
}

}  // namespace

TrafficKey::TrafficKey(const TrafficSecret& secret, AesGcm::Direction direction)
    : secret_(secret), direction_(direction) {
  derive_key();
}

TrafficKey::~TrafficKey() { OPENSSL_cleanse(secret_.data(), secret_.size()); }

AesGcm& TrafficKey::start_record(Bytes header) {
  AesGcm::Nonce nonce = iv_;
  for (size_t index = 0; index < sizeof record_count_; ++index) {
    nonce[nonce.size() - 1 - index] ^= static_cast<uint8_t>(record_count_ >> (8 * index));
  }
  ++record_count_;
  cipher_->start_message(nonce, header);
  return *cipher_;
}

void TrafficKey::update_secret() {
  expand_label(secret_, "traffic upd", secret_);  // OpenSSL copies the parameters first.
  derive_key();
}

// See 7.3.
void TrafficKey::derive_key() {
  AesGcm::Key key{};
  expand_label(secret_, "key", key);
  expand_label(secret_, "iv", iv_);
  cipher_ = AesGcm::create_fastest(key, direction_);
  OPENSSL_cleanse(key.data(), key.size());
  record_count_ = 0;
}

void enable_key_capture(SSL_CTX* context) {
  SSL_CTX_set_keylog_callback(context, handle_key_log_line);
}

void capture_traffic_keys(SSL* ssl, TrafficKeys& keys) {
  REMORA_CHECK_EQ(SSL_get_num_tickets(ssl), size_t{0});
  REMORA_CHECK((SSL_get_options(ssl) & SSL_OP_ENABLE_KTLS) == 0);
  REMORA_CHECK(SSL_set_ex_data(ssl, get_keys_index(), &keys) == 1);
}

}  // namespace remora
