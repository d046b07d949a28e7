// Encrypts each part of the input as a record, so that it passes authentication, and appends the
// rest unencrypted.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.h"
#include "network/tls_records.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size_bytes) {
  using remora::AesGcm;
  using remora::view_text;
  FuzzedDataProvider input(data, size_bytes);
  remora::TrafficKey key({}, AesGcm::Direction::kEncrypt);
  std::string records;
  while (input.ConsumeBool()) {
    std::string text = input.ConsumeRandomLengthString();
    const size_t length = text.size() + sizeof(AesGcm::Tag);
    const std::string header{23, 3, 3, static_cast<char>(length >> 8), static_cast<char>(length)};
    AesGcm& cipher = key.start_record(view_text(header));
    cipher.process_text(view_text(text), reinterpret_cast<std::byte*>(text.data()));
    records += header + text;
    remora::append_bytes(remora::view_struct(cipher.finish_encryption()), records);
    if (input.ConsumeBool()) key.update_secret();
  }
  records += input.ConsumeRemainingBytesAsString();
  remora::RecordDecrypter decrypter(remora::TrafficKey({}, AesGcm::Direction::kDecrypt));
  remora::Bytes ciphertext = view_text(records);
  remora::InputBuffer plaintext;
  decrypter.decrypt_records(ciphertext, plaintext).IgnoreError();
  REMORA_CHECK_LE(plaintext.get_size_bytes() + ciphertext.size(), records.size());
  return 0;
}
