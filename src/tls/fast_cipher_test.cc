#include "tls/fast_cipher.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <array>
#include <memory>
#include <optional>
#include <random>
#include <vector>

namespace remora {
namespace {

using Octets = std::vector<uint8_t>;

struct Record {
  Octets nonce;
  Octets header;
  Octets text;
  Octets tag = Octets(16);
  bool operator==(const Record&) const = default;
};

// One direction of a connection. Makes the calls of OpenSSL's TLS 1.3 record layer.
class RecordCipher {
 public:
  RecordCipher(const char* query, const Octets& key, bool is_encrypting)
      : algorithm_(EVP_CIPHER_fetch(nullptr, "id-aes128-GCM", query), EVP_CIPHER_free),
        is_encrypting_(is_encrypting) {
    EXPECT_EQ(EVP_CipherInit_ex(context_.get(), algorithm_.get(), nullptr, key.data(), nullptr,
                                is_encrypting),
              1);
  }

  std::string get_provider_name() const {
    return OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(algorithm_.get()));
  }

  std::optional<Record> process_record(Record record) {
    EVP_CIPHER_CTX* context = context_.get();
    auto& [nonce, header, text, tag] = record;
    int size = 0;
    const bool is_valid =
        EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, nonce.data(), is_encrypting_) == 1 &&
        (is_encrypting_ ||
         EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, 16, tag.data()) == 1) &&
        EVP_CipherUpdate(context, nullptr, &size, header.data(), std::ssize(header)) == 1 &&
        EVP_CipherUpdate(context, text.data(), &size, text.data(), std::ssize(text)) == 1 &&
        EVP_CipherFinal_ex(context, text.data(), &size) == 1 &&
        (!is_encrypting_ ||
         EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, 16, tag.data()) == 1);
    return is_valid ? std::optional(record) : std::nullopt;
  }

 private:
  std::unique_ptr<EVP_CIPHER, decltype(&EVP_CIPHER_free)> algorithm_;
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
  bool is_encrypting_;
};

class FastCipherTest : public testing::Test {
 protected:
  Octets draw_octets(size_t count) {
    Octets octets(count);
    for (uint8_t& octet : octets) octet = generator();
    return octets;
  }
  Record draw_record(size_t text_bytes) {
    return {draw_octets(12), draw_octets(5), draw_octets(text_bytes)};
  }

  std::mt19937 generator{1};
  const Octets key = draw_octets(16);
  RecordCipher encrypter{get_fast_cipher_query(), key, true};
  RecordCipher decrypter{get_fast_cipher_query(), key, false};
  RecordCipher reference{nullptr, key, true};
};

TEST_F(FastCipherTest, IsChosenOnlyByItsQuery) {
  EXPECT_EQ(reference.get_provider_name(), "default");
  EXPECT_EQ(encrypter.get_provider_name(),
            get_fast_cipher_query() == nullptr ? "default" : "remora");
}

TEST_F(FastCipherTest, AgreesWithOpenSslForEveryRecordSize) {
  for (size_t text_bytes = 1; text_bytes <= 16385; text_bytes += text_bytes < 1100 ? 1 : 15) {
    const Record plain = draw_record(text_bytes);
    const Record sealed = reference.process_record(plain).value_or(Record());
    ASSERT_EQ(encrypter.process_record(plain), sealed) << text_bytes;
    ASSERT_EQ(decrypter.process_record(sealed).value_or(Record()).text, plain.text) << text_bytes;
  }
}

TEST_F(FastCipherTest, RejectsAChangeOfAnyByte) {
  Record sealed = encrypter.process_record(draw_record(300)).value_or(Record());
  for (Octets* field : {&sealed.nonce, &sealed.header, &sealed.text, &sealed.tag}) {
    for (uint8_t& octet : *field) {
      octet ^= 1;
      ASSERT_FALSE(decrypter.process_record(sealed));
      octet ^= 1;
    }
  }
  EXPECT_TRUE(decrypter.process_record(sealed));
}

}  // namespace
}  // namespace remora
