#include "network/tls_records.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include "base/status_macros.h"
#include "io/connection_errors.h"

namespace remora {
namespace {

enum class ContentType : uint8_t { kAlert = 21, kHandshake = 22, kApplicationData = 23 };

struct RecordHeader {
  ContentType type = ContentType::kApplicationData;
  std::array<uint8_t, 2> version{3, 3};
  std::array<uint8_t, 2> length{};
};

struct HandshakeHeader {
  uint8_t type = 0;
  std::array<uint8_t, 3> length{};
};

constexpr size_t kMaxContentBytes = 16 * kKiB;
constexpr size_t kTrailerBytes = sizeof(ContentType) + sizeof(AesGcm::Tag);
constexpr size_t kOverheadBytes = sizeof(RecordHeader) + kTrailerBytes;
constexpr size_t kMaxTicketBytes = 129 * kKiB;
constexpr std::array<uint8_t, 5> kKeyUpdate{SSL3_MT_KEY_UPDATE, 0, 0, 1,
                                            SSL_KEY_UPDATE_NOT_REQUESTED};

size_t decode_length(std::span<const uint8_t> octets) {
  size_t length = 0;
  for (const uint8_t octet : octets) length = (length << 8) | octet;
  return length;
}

// Consumes `size_bytes` of `content`. Returns the end of the record.
std::byte* write_record(TrafficKey& key, ContentType type, OutputQueue& content, size_t size_bytes,
                        std::byte* output) {
  const size_t length = size_bytes + kTrailerBytes;
  const RecordHeader header{
      .length = {static_cast<uint8_t>(length >> 8), static_cast<uint8_t>(length)}};
  const auto allocate_bytes = [&output](size_t count) {
    return std::exchange(output, output + count);
  };
  copy_bytes(view_struct(header), allocate_bytes(sizeof header));
  AesGcm& cipher = key.start_record(view_struct(header));
  while (size_bytes > 0) {
    const Bytes part = content.get_first_bytes(size_bytes);
    cipher.process_text(part, allocate_bytes(part.size()));
    size_bytes -= part.size();
    content.consume(part.size());
  }
  cipher.process_text(view_struct(type), allocate_bytes(sizeof type));
  copy_bytes(view_struct(cipher.finish_encryption()), allocate_bytes(sizeof(AesGcm::Tag)));
  return output;
}

absl::Status make_tls_error(const std::string& cause) {
  return absl::UnavailableError("TLS connection failed: " + cause);
}

absl::Status make_alert_error(Bytes content) {
  if (content.size() != 2)
    return make_tls_error(fmt::format("alert has length={}", content.size()));
  const int code = std::to_integer<int>(content[1]);
  const absl::Status error = make_tls_error(
      "the peer sent the alert " + absl::AsciiStrToLower(SSL_alert_desc_string_long(code)));
  // A client learns of its certificate's rejection only after its handshake.
  const bool is_rejected = code == SSL_AD_UNKNOWN_CA || code == SSL_AD_CERTIFICATE_REVOKED;
  return is_rejected ? set_reason(error, kCertificateRejected) : error;
}

}  // namespace

Buffer RecordEncrypter::encrypt_records(OutputQueue& plaintext, size_t max_bytes) {
  size_t remaining_bytes = std::min(plaintext.get_size_bytes(), max_bytes);
  const size_t max_record_count = divide_rounding_up(remaining_bytes, kMaxContentBytes) + 1;
  const Buffer records(remaining_bytes + sizeof kKeyUpdate + (max_record_count * kOverheadBytes));
  std::byte* end = records.data();
  if (std::exchange(is_update_requested_, false) || key_.get_record_count() >= kRecordsPerKey) {
    OutputQueue message;
    message.append(view_struct(kKeyUpdate));
    end = write_record(key_, ContentType::kHandshake, message, sizeof kKeyUpdate, end);
    key_.update_secret();
  }
  while (remaining_bytes > 0) {
    const size_t size_bytes = std::min(remaining_bytes, kMaxContentBytes);
    end = write_record(key_, ContentType::kApplicationData, plaintext, size_bytes, end);
    remaining_bytes -= size_bytes;
  }
  return records.slice(0, end - records.data());
}

absl::Status RecordDecrypter::decrypt_records(Bytes& ciphertext, InputBuffer& plaintext) {
  while (true) {
    Bytes body = ciphertext;
    const std::optional<RecordHeader> header = consume_struct<RecordHeader>(body);
    if (!header) return absl::OkStatus();
    const size_t length = decode_length(header->length);
    if (header->type != ContentType::kApplicationData || length < kTrailerBytes ||
        length > kMaxContentBytes + kTrailerBytes) {
      return make_tls_error(fmt::format("record has invalid type={} or length={}",
                                        static_cast<int>(header->type), length));
    }
    if (body.size() < length) return absl::OkStatus();

    const size_t text_bytes = length - sizeof(AesGcm::Tag);
    MutableBytes content = plaintext.reserve_space(body.size()).first(text_bytes);
    AesGcm::Tag tag;
    copy_bytes(body.subspan(text_bytes, sizeof tag), view_mutable_struct(tag).data());
    AesGcm& cipher = key_.start_record(view_struct(*header));
    cipher.process_text(body.first(text_bytes), content.data());
    if (!cipher.finish_decryption(tag))
      return make_tls_error("record has a wrong authentication tag");
    ciphertext = body.subspan(length);

    ContentType type{};  // The last byte before the padding, which is zeros.
    for (; type == ContentType{} && !content.empty(); content = content.first(content.size() - 1)) {
      type = static_cast<ContentType>(content.back());
    }
    if (type == ContentType::kApplicationData && handshake_input_.empty()) {
      plaintext.extend_contents(content.size());
    } else if (type == ContentType::kHandshake && !content.empty()) {
      REMORA_RETURN_IF_ERROR(handle_handshake_record(content));
    } else if (type == ContentType::kAlert) {
      return make_alert_error(content);
    } else {
      return make_tls_error(
          fmt::format("record has unexpected content_type={}", static_cast<int>(type)));
    }
  }
}

// Session tickets are ignored. A key update must end its record.
absl::Status RecordDecrypter::handle_handshake_record(Bytes content) {
  append_bytes(content, handshake_input_);
  while (true) {
    Bytes body = view_text(handshake_input_);
    const std::optional<HandshakeHeader> header = consume_struct<HandshakeHeader>(body);
    if (!header) return absl::OkStatus();
    const size_t length = decode_length(header->length);
    if (body.size() < length && length <= kMaxTicketBytes) return absl::OkStatus();
    if (header->type == SSL3_MT_KEY_UPDATE && length == 1 && body.size() == 1 &&
        body[0] <= std::byte{SSL_KEY_UPDATE_REQUESTED}) {
      has_update_request_ |= body[0] == std::byte{SSL_KEY_UPDATE_REQUESTED};
      key_.update_secret();
    } else if (header->type != SSL3_MT_NEWSESSION_TICKET || length > kMaxTicketBytes) {
      return make_tls_error(fmt::format("unexpected handshake message with type={} and length={}",
                                        header->type, length));
    }
    handshake_input_.erase(0, sizeof(HandshakeHeader) + length);
  }
}

}  // namespace remora
