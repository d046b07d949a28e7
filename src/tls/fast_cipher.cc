#include "tls/fast_cipher.h"

#ifdef __x86_64__

#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <utility>

#include "base/check.h"

namespace remora {
namespace {

constexpr size_t kKeyBytes = 16;
constexpr size_t kNonceBytes = 12;
constexpr size_t kTagBytes = 16;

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

// The functions below have the contracts of provider-cipher(7), and return 1 for success.
struct Cipher {
  // A call out of this order fails, so a nonce is never used twice.
  enum class Step : uint8_t { kNonce, kAssociatedData, kText };

  alignas(64) gcm_key_data key{};
  gcm_context_data context{};
  std::array<uint8_t, kNonceBytes> nonce{};
  std::array<uint8_t, kTagBytes> tag{};
  Step next_step = Step::kNonce;
  bool is_encrypting = false;
  bool has_key = false;
  bool has_tag = false;
};

Cipher* create_cipher(void* /*provider*/) { return new Cipher; }

void destroy_cipher(Cipher* cipher) {
  OPENSSL_cleanse(cipher, sizeof *cipher);
  delete cipher;
}

int set_parameters(Cipher* cipher, const OSSL_PARAM* parameters) {
  if (const OSSL_PARAM* tag = OSSL_PARAM_locate_const(parameters, OSSL_CIPHER_PARAM_AEAD_TAG)) {
    if (cipher->is_encrypting || tag->data == nullptr || tag->data_size != kTagBytes) return 0;
    std::copy_n(static_cast<const uint8_t*>(tag->data), kTagBytes, cipher->tag.begin());
    cipher->has_tag = true;
  }
  return 1;
}

int get_algorithm_parameters(OSSL_PARAM* parameters) {
  constexpr std::array<std::pair<const char*, size_t>, 5> kValues{
      {{OSSL_CIPHER_PARAM_IVLEN, kNonceBytes},
       {OSSL_CIPHER_PARAM_KEYLEN, kKeyBytes},
       {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
       {OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
       {OSSL_CIPHER_PARAM_AEAD, 1}}};
  return std::ranges::all_of(kValues, [&](const auto& entry) {
    OSSL_PARAM* parameter = OSSL_PARAM_locate(parameters, entry.first);
    return parameter == nullptr || OSSL_PARAM_set_size_t(parameter, entry.second) == 1;
  });
}

int get_parameters(Cipher* cipher, OSSL_PARAM* parameters) {
  OSSL_PARAM* tag = OSSL_PARAM_locate(parameters, OSSL_CIPHER_PARAM_AEAD_TAG);
  if (tag == nullptr) return get_algorithm_parameters(parameters);
  return cipher->is_encrypting && cipher->has_tag &&
         OSSL_PARAM_set_octet_string(tag, cipher->tag.data(), kTagBytes) == 1;
}

template <bool kIsEncrypting>
int start_record(Cipher* cipher, const uint8_t* key, size_t key_bytes, const uint8_t* nonce,
                 size_t nonce_bytes, const OSSL_PARAM* parameters) {
  if ((key != nullptr && key_bytes != kKeyBytes) ||
      (nonce != nullptr && nonce_bytes != kNonceBytes))
    return 0;
  if (key != nullptr) IMB_AES128_GCM_PRE(get_manager(), key, &cipher->key);
  if (nonce != nullptr) std::copy_n(nonce, kNonceBytes, cipher->nonce.begin());
  cipher->has_key |= key != nullptr;
  cipher->has_tag = false;
  cipher->is_encrypting = kIsEncrypting;
  cipher->next_step =
      cipher->has_key && nonce != nullptr ? Cipher::Step::kAssociatedData : Cipher::Step::kNonce;
  return set_parameters(cipher, parameters);
}

// Without `output`, the input is the associated data.
int process_input(Cipher* cipher, uint8_t* output, size_t* output_bytes, size_t capacity_bytes,
                  const uint8_t* input, size_t input_bytes) {
  auto& [key, context, nonce, tag, next_step, is_encrypting, has_key, has_tag] = *cipher;
  if (output == nullptr && next_step == Cipher::Step::kAssociatedData) {
    IMB_AES128_GCM_INIT(get_manager(), &key, &context, nonce.data(), input, input_bytes);
    next_step = Cipher::Step::kText;
  } else if (output == nullptr || next_step != Cipher::Step::kText ||
             capacity_bytes < input_bytes) {
    return 0;
  } else if (is_encrypting) {
    IMB_AES128_GCM_ENC_UPDATE(get_manager(), &key, &context, output, input, input_bytes);
  } else {
    IMB_AES128_GCM_DEC_UPDATE(get_manager(), &key, &context, output, input, input_bytes);
  }
  *output_bytes = input_bytes;
  return 1;
}

int finish_record(Cipher* cipher, uint8_t* /*output*/, size_t* output_bytes,
                  size_t /*capacity_bytes*/) {
  auto& [key, context, nonce, tag, next_step, is_encrypting, has_key, has_tag] = *cipher;
  if (std::exchange(next_step, Cipher::Step::kNonce) != Cipher::Step::kText) return 0;
  *output_bytes = 0;
  if (is_encrypting) {
    IMB_AES128_GCM_ENC_FINALIZE(get_manager(), &key, &context, tag.data(), kTagBytes);
    has_tag = true;
    return 1;
  }
  std::array<uint8_t, kTagBytes> computed_tag{};
  IMB_AES128_GCM_DEC_FINALIZE(get_manager(), &key, &context, computed_tag.data(), kTagBytes);
  return has_tag && CRYPTO_memcmp(computed_tag.data(), tag.data(), kTagBytes) == 0;
}

template <class Function>
OSSL_DISPATCH make_entry(int id, Function* function) {
  return {id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* list_algorithms(void* /*provider*/, int operation, int* is_uncacheable) {
  static const std::array kFunctions{
      make_entry(OSSL_FUNC_CIPHER_NEWCTX, create_cipher),
      make_entry(OSSL_FUNC_CIPHER_FREECTX, destroy_cipher),
      make_entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, start_record<true>),
      make_entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, start_record<false>),
      make_entry(OSSL_FUNC_CIPHER_UPDATE, process_input),
      make_entry(OSSL_FUNC_CIPHER_FINAL, finish_record),
      make_entry(OSSL_FUNC_CIPHER_GET_PARAMS, get_algorithm_parameters),
      make_entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_parameters),
      make_entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_parameters),
      OSSL_DISPATCH{}};
  static const std::array kAlgorithms{
      OSSL_ALGORITHM{"AES-128-GCM:id-aes128-GCM", "provider=remora", kFunctions.data(), nullptr},
      OSSL_ALGORITHM{}};
  *is_uncacheable = 0;
  return operation == OSSL_OP_CIPHER ? kAlgorithms.data() : nullptr;
}

int initialize_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** functions, void** provider) {
  static const std::array kFunctions{
      make_entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, list_algorithms), OSSL_DISPATCH{}};
  *functions = kFunctions.data();
  *provider = nullptr;
  return 1;
}

bool load_provider() {
  if ((get_manager()->features & IMB_FEATURE_VAES) == 0) return false;
  // Activates the default provider first, so that fetches without the query keep choosing it.
  OSSL_PROVIDER_available(nullptr, "default");
  REMORA_CHECK(OSSL_PROVIDER_add_builtin(nullptr, "remora", initialize_provider) == 1);
  static OSSL_PROVIDER* const kProvider =
      OSSL_PROVIDER_try_load(nullptr, "remora", /*retain_fallbacks=*/1);
  return kProvider != nullptr;
}

}  // namespace

const char* get_fast_cipher_query() {
  static const bool kIsLoaded = load_provider();
  return kIsLoaded ? "?provider=remora" : nullptr;
}

}  // namespace remora

#else

const char* remora::get_fast_cipher_query() { return nullptr; }

#endif
