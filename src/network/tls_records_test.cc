// The peer is OpenSSL's record layer.
#include "network/tls_records.h"

#include <gmock/gmock.h>

#include <random>

#include "tls/test_authority.h"
#include "tls/tls_context.h"

namespace remora {
namespace {

// The parameter says whether this side is the server.
class TlsRecordsTest : public testing::TestWithParam<bool> {
 protected:
  TrafficKeys run_handshake() {
    const OpenSslPointer<SSL> ssl = context.create_connection();
    TrafficKeys captured;
    capture_traffic_keys(ssl.get(), captured);
    for (BIO* bio : {to_peer, from_peer}) BIO_up_ref(bio);
    SSL_set_bio(ssl.get(), from_peer, to_peer);
    SSL_set_bio(peer.get(), to_peer, from_peer);
    SSL_set_accept_state(GetParam() ? ssl.get() : peer.get());
    SSL_set_connect_state(GetParam() ? peer.get() : ssl.get());
    const uint8_t session_context = 0;
    SSL_set_session_id_context(peer.get(), &session_context, 1);
    SSL_set_num_tickets(peer.get(), 2);
    for (int round = 0; round < 3; ++round) {
      SSL_do_handshake(ssl.get());
      SSL_do_handshake(peer.get());
    }
    return captured;
  }

  std::string encrypt_at_peer(const std::string& text) {
    if (!text.empty()) SSL_write(peer.get(), text.data(), static_cast<int>(text.size()));
    std::string records(BIO_ctrl_pending(from_peer), '\0');
    BIO_read(from_peer, records.data(), static_cast<int>(records.size()));
    return records;
  }

  std::string decrypt_at_peer(const Buffer& records) {
    BIO_write(to_peer, records.data(), static_cast<int>(records.size()));
    std::string text;
    std::array<char, 4096> part{};
    for (size_t size_bytes = 0;
         SSL_read_ex(peer.get(), part.data(), part.size(), &size_bytes) == 1;) {
      text.append(part.data(), size_bytes);
    }
    return text;
  }

  // Returns the plaintext, followed by the error's message. Presents a prefix first.
  std::string decrypt_text(const std::string& records) {
    InputBuffer plaintext;
    const size_t prefix_bytes = random() % records.size();
    Bytes input = view_text(records).first(prefix_bytes);
    absl::Status status = decrypter.decrypt_records(input, plaintext);
    input = view_text(records).subspan(prefix_bytes - input.size());
    if (status.ok()) status = decrypter.decrypt_records(input, plaintext);
    std::string text;
    append_bytes(plaintext.get_contents(), text);
    return text + std::string(status.message());
  }

  std::mt19937 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  TestAuthority authority;
  TlsContext context = TlsContext::load(authority.issue({.name = "host0"})).value();
  OpenSslPointer<SSL> peer = context.create_connection();
  BIO* to_peer = BIO_new(BIO_s_mem());
  BIO* from_peer = BIO_new(BIO_s_mem());
  TrafficKeys keys = run_handshake();
  // NOLINTBEGIN(bugprone-unchecked-optional-access): an exception fails the test.
  RecordEncrypter encrypter{std::move(keys.sending).value()};
  RecordDecrypter decrypter{std::move(keys.receiving).value()};
  // NOLINTEND(bugprone-unchecked-optional-access)
};

TEST_P(TlsRecordsTest, ExchangesDataWithPaddingTicketsAndKeyUpdates) {
  for (int step = 0; step < 200; ++step) {
    std::string text(1 + (random() % (step % 2 == 0 ? 100 : 50000)), '\0');
    std::ranges::generate(text, [&] { return static_cast<char>(random() % 3); });
    const bool requests_update = step % 7 == 3;
    if (requests_update) SSL_key_update(peer.get(), SSL_KEY_UPDATE_REQUESTED);
    SSL_set_block_padding(peer.get(), step % 3 == 0 ? 512 : 0);
    ASSERT_EQ(decrypt_text(encrypt_at_peer(text)), text);
    ASSERT_EQ(decrypter.take_update_request(), requests_update);

    if (requests_update) encrypter.request_key_update();
    OutputQueue queue;
    queue.append(view_text("header"));
    queue.append_buffer(Buffer::copy_from(view_text(text)));
    std::string received;
    while (queue.get_size_bytes() > 0)
      received += decrypt_at_peer(encrypter.encrypt_records(queue, 40000));
    ASSERT_EQ(received, "header" + text);
  }
}

TEST_P(TlsRecordsTest, UpdatesItsKeyAtTheRecordLimit) {
  OutputQueue queue;
  for (uint64_t index = 0; index < RecordEncrypter::kRecordsPerKey + 2; ++index) {
    queue.append(view_text("a"));
    const Buffer records = encrypter.encrypt_records(queue, 1);
    ASSERT_EQ(records.size(), index == RecordEncrypter::kRecordsPerKey ? 27 + 23 : 23);
    ASSERT_EQ(decrypt_at_peer(records), "a");
  }
}

TEST_P(TlsRecordsTest, RejectsARepeatedRecord) {
  const std::string record = encrypt_at_peer("once;");
  EXPECT_EQ(decrypt_text(record + record),
            "once;TLS connection failed: record has a wrong authentication tag");
}

TEST_P(TlsRecordsTest, ReportsAnAlert) {
  SSL_shutdown(peer.get());
  EXPECT_THAT(decrypt_text(encrypt_at_peer("")), testing::HasSubstr("alert close notify"));
}

INSTANTIATE_TEST_SUITE_P(BothRoles, TlsRecordsTest, testing::Bool());

TEST(RecordDecrypterTest, DeliversNothingOfARecordWithAnyChangedBit) {
  OutputQueue queue;
  queue.append(view_text("contents"));
  const Buffer record =
      RecordEncrypter(TrafficKey({}, AesGcm::Direction::kEncrypt)).encrypt_records(queue, SIZE_MAX);
  for (size_t bit_index = 0; bit_index < 8 * record.size(); ++bit_index) {
    std::vector<std::byte> changed(64 * kKiB + 64);  // Completes a record of any length.
    copy_bytes(record.bytes(), changed.data());
    changed[bit_index / 8] ^= std::byte{1} << (bit_index % 8);
    RecordDecrypter decrypter(TrafficKey({}, AesGcm::Direction::kDecrypt));
    Bytes input = changed;
    InputBuffer plaintext;
    ASSERT_FALSE(decrypter.decrypt_records(input, plaintext).ok()) << bit_index;
    ASSERT_EQ(plaintext.get_size_bytes(), 0) << bit_index;
  }
}

}  // namespace
}  // namespace remora
