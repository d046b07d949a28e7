#include "metadata/encoding.h"

#include <fmt/core.h>

#include "base/bytes.h"

namespace remora::metadata {
namespace {

constexpr uint32_t kFormatVersion = 1;

struct ValueHeader {
  uint32_t format_version;
  uint32_t checksum;  // Of the message.
};

absl::Status make_malformed_error(const KeyValue& entry, std::string_view cause) {
  return absl::DataLossError(fmt::format("etcd key {} is malformed: {}", entry.key, cause));
}

}  // namespace

std::string encode_value(const google::protobuf::MessageLite& message) {
  const std::string body = message.SerializeAsString();
  const ValueHeader header{kFormatVersion, compute_checksum(view_text(body))};
  std::string value(sizeof(header), '\0');
  std::memcpy(value.data(), &header, sizeof(header));
  return value + body;
}

absl::Status decode_value_into(const KeyValue& entry, google::protobuf::MessageLite& message) {
  if (entry.revision == 0) {
    return absl::NotFoundError(fmt::format("etcd key {} does not exist", entry.key));
  }
  Bytes bytes = view_text(entry.value);
  const auto header = consume_struct<ValueHeader>(bytes);
  if (!header) return make_malformed_error(entry, "the value is shorter than its header");
  if (header->format_version != kFormatVersion) {
    return make_malformed_error(entry, fmt::format("the format version is {}, expected {}",
                                                   header->format_version, kFormatVersion));
  }
  if (header->checksum != compute_checksum(bytes)) {
    return make_malformed_error(entry, "checksum mismatch");
  }
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_malformed_error(entry, "the value is not a " + message.GetTypeName());
  }
  return absl::OkStatus();
}

}  // namespace remora::metadata
