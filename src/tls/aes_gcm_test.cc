#include "tls/aes_gcm.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace remora {
namespace {

using enum AesGcm::Direction;
using Text = std::vector<std::byte>;

// Passes `input` in two parts.
Text process_message(AesGcm& cipher, const AesGcm::Nonce& nonce, Bytes input, size_t split_offset) {
  Text output(input.size());
  cipher.start_message(nonce, view_text("header"));
  cipher.process_text(input.first(split_offset), output.data());
  cipher.process_text(input.subspan(split_offset), output.data() + split_offset);
  return output;
}

TEST(AesGcmTest, BothCiphersAgreeForEveryRecordSize) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  AesGcm::Key key{};
  std::ranges::generate(key, std::ref(random));
  const auto fastest = AesGcm::create_fastest(key, kEncrypt);
  const auto portable = AesGcm::create_portable(key, kEncrypt);
  const std::array decrypters{AesGcm::create_fastest(key, kDecrypt),
                              AesGcm::create_portable(key, kDecrypt)};
  for (size_t size_bytes = 1; size_bytes <= 16385; size_bytes += size_bytes < 1100 ? 1 : 15) {
    AesGcm::Nonce nonce{};
    std::ranges::generate(nonce, std::ref(random));
    Text plaintext(size_bytes);
    std::ranges::generate(plaintext, [&] { return static_cast<std::byte>(random()); });
    const Text ciphertext = process_message(*portable, nonce, plaintext, 0);
    const AesGcm::Tag tag = portable->finish_encryption();
    ASSERT_EQ(process_message(*fastest, nonce, plaintext, random() % size_bytes), ciphertext);
    ASSERT_EQ(fastest->finish_encryption(), tag);
    AesGcm::Tag wrong_tag = tag;
    wrong_tag.at(size_bytes % tag.size()) ^= 1;
    for (const auto& decrypter : decrypters) {
      ASSERT_EQ(process_message(*decrypter, nonce, ciphertext, random() % size_bytes), plaintext);
      ASSERT_TRUE(decrypter->finish_decryption(tag));
      process_message(*decrypter, nonce, ciphertext, 0);
      ASSERT_FALSE(decrypter->finish_decryption(wrong_tag));
    }
  }
}

}  // namespace
}  // namespace remora
