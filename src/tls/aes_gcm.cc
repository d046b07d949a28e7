#include "tls/aes_gcm.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#ifdef __x86_64__
#include <intel-ipsec-mb.h>
#endif

#include "base/check.h"

namespace remora {
namespace {

const uint8_t* get_octets(Bytes bytes) { return reinterpret_cast<const uint8_t*>(bytes.data()); }

class OpenSslCipher final : public AesGcm {
 public:
  OpenSslCipher(const Key& key, Direction direction) {
    REMORA_CHECK(context_ != nullptr &&
                 EVP_CipherInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, key.data(), nullptr,
                                   direction == Direction::kEncrypt) == 1);
  }

  void start_message(const Nonce& nonce, Bytes associated_data) override {
    REMORA_CHECK(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data(), -1) ==
                 1);
    process_text(associated_data, nullptr);
  }

  void process_text(Bytes input, std::byte* output) override {
    int size_bytes = 0;
    REMORA_CHECK(EVP_CipherUpdate(context_.get(), reinterpret_cast<uint8_t*>(output), &size_bytes,
                                  get_octets(input), static_cast<int>(input.size())) == 1);
  }

  Tag finish_encryption() override {
    Tag tag{};
    int size_bytes = 0;
    REMORA_CHECK(
        EVP_CipherFinal_ex(context_.get(), tag.data(), &size_bytes) == 1 &&
        EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, sizeof tag, tag.data()) == 1);
    return tag;
  }

  bool finish_decryption(Tag tag) override {
    int size_bytes = 0;
    return EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, sizeof tag, tag.data()) ==
               1 &&
           EVP_CipherFinal_ex(context_.get(), tag.data(), &size_bytes) == 1;
  }

 private:
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
};

#ifdef __x86_64__

// Only its table of functions is used, so threads can share it.
IMB_MGR* get_manager() {
  static IMB_MGR* const kManager = [] {
    IMB_MGR* manager = alloc_mb_mgr(0);
    REMORA_CHECK(manager != nullptr);
    init_mb_mgr_auto(manager, nullptr);
    return manager;
  }();
  return kManager;
}

class VaesCipher final : public AesGcm {
 public:
  VaesCipher(const Key& key, Direction direction) : direction_(direction) {
    IMB_AES128_GCM_PRE(manager_, key.data(), &key_);
  }
  VaesCipher(const VaesCipher&) = delete;
  VaesCipher& operator=(const VaesCipher&) = delete;
  ~VaesCipher() override {
    OPENSSL_cleanse(&key_, sizeof key_);
    OPENSSL_cleanse(&context_, sizeof context_);
  }

  void start_message(const Nonce& nonce, Bytes associated_data) override {
    IMB_AES128_GCM_INIT(manager_, &key_, &context_, nonce.data(), get_octets(associated_data),
                        associated_data.size());
  }

  void process_text(Bytes input, std::byte* output) override {
    auto* octets = reinterpret_cast<uint8_t*>(output);
    if (direction_ == Direction::kEncrypt) {
      IMB_AES128_GCM_ENC_UPDATE(manager_, &key_, &context_, octets, get_octets(input),
                                input.size());
    } else {
      IMB_AES128_GCM_DEC_UPDATE(manager_, &key_, &context_, octets, get_octets(input),
                                input.size());
    }
  }

  Tag finish_encryption() override {
    Tag tag{};
    IMB_AES128_GCM_ENC_FINALIZE(manager_, &key_, &context_, tag.data(), tag.size());
    return tag;
  }

  bool finish_decryption(Tag tag) override {
    Tag computed_tag{};
    IMB_AES128_GCM_DEC_FINALIZE(manager_, &key_, &context_, computed_tag.data(),
                                computed_tag.size());
    return CRYPTO_memcmp(computed_tag.data(), tag.data(), tag.size()) == 0;
  }

 private:
  IMB_MGR* const manager_ = get_manager();
  const Direction direction_;
  gcm_context_data context_{};
  alignas(64) gcm_key_data key_{};
};

#endif

}  // namespace

std::unique_ptr<AesGcm> AesGcm::create_fastest(const Key& key, Direction direction) {
#ifdef __x86_64__
  if ((get_manager()->features & IMB_FEATURE_VAES) != 0)
    return std::make_unique<VaesCipher>(key, direction);
#endif
  return create_portable(key, direction);
}

std::unique_ptr<AesGcm> AesGcm::create_portable(const Key& key, Direction direction) {
  return std::make_unique<OpenSslCipher>(key, direction);
}

}  // namespace remora
