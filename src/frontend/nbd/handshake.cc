#include "frontend/nbd/handshake.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <algorithm>
#include <string>
#include <vector>

namespace remora::nbd {
namespace {

// The protocol limits each string to 4 KiB.
constexpr uint32_t kMaxOptionBytes = 64 * kKiB;
constexpr size_t kMaxQuotedNameBytes = 128;
constexpr std::string_view kAllocationContext = "base:allocation";

std::string_view view_as_text(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// Removes a string with a 32-bit length prefix from the front of `data`.
std::optional<std::string_view> consume_string(Bytes& data) {
  const auto length_bytes = consume_struct<BigEndian<uint32_t>>(data);
  if (!length_bytes || data.size() < *length_bytes) return std::nullopt;
  const std::string_view text = view_as_text(data.first(*length_bytes));
  data = data.subspan(text.size());
  return text;
}

// Returns nothing unless `data` is exactly a count followed by that many strings.
std::optional<std::vector<std::string_view>> parse_queries(Bytes data) {
  const auto query_count = consume_struct<BigEndian<uint32_t>>(data);
  if (!query_count) return std::nullopt;
  std::vector<std::string_view> queries;
  while (!data.empty()) {
    const std::optional<std::string_view> query = consume_string(data);
    if (!query) return std::nullopt;
    queries.push_back(*query);
  }
  if (queries.size() != *query_count) return std::nullopt;
  return queries;
}

}  // namespace

Handshake::Handshake(Stream& stream, std::string_view export_name, uint64_t size_bytes,
                     const std::optional<Features>& features)
    : stream_(stream),
      export_name_(export_name),
      size_bytes_(size_bytes),
      features_(features.value_or(Features())) {
  if (!features) stream_.write(view_struct(Greeting()));
}

absl::StatusOr<Handshake::Progress> Handshake::consume_message(Bytes& input) {
  return features_.client_flags ? consume_option(input) : consume_client_flags(input);
}

absl::StatusOr<Handshake::Progress> Handshake::consume_client_flags(Bytes& input) {
  features_.client_flags = consume_struct<BigEndian<uint32_t>>(input);
  if (!features_.client_flags) return Progress::kNeedsInput;
  if ((*features_.client_flags & ~uint32_t{kFlagFixedNewstyle | kFlagNoZeroes}) != 0) {
    return absl::InvalidArgumentError(
        fmt::format("unknown client_flags={:#x}", *features_.client_flags));
  }
  return Progress::kContinues;
}

absl::StatusOr<Handshake::Progress> Handshake::consume_option(Bytes& input) {
  Bytes remaining = input;
  const auto header = consume_struct<OptionHeader>(remaining);
  if (!header) return Progress::kNeedsInput;
  if (header->magic != kOptionMagic) {
    return absl::InvalidArgumentError(fmt::format("option has magic={:#x}, expected {:#x}",
                                                  uint64_t{header->magic}, kOptionMagic));
  }
  option_ = header->option;
  const uint32_t length_bytes = header->length_bytes;
  if (length_bytes > kMaxOptionBytes) {
    const std::string message =
        fmt::format("option length_bytes={} exceeds {}", length_bytes, kMaxOptionBytes);
    if (option_ != Option::kExportName) send_error(OptionReply::kErrorTooBig, message);
    return absl::InvalidArgumentError(message);
  }
  if (remaining.size() < length_bytes) return Progress::kNeedsInput;
  input = remaining.subspan(length_bytes);
  return answer_option(remaining.first(length_bytes));
}

absl::StatusOr<Handshake::Progress> Handshake::answer_option(Bytes data) {
  switch (option_) {
    case Option::kExportName:
      return answer_export_name(data);
    case Option::kAbort:
      send_reply(OptionReply::kAck);
      return Progress::kAborted;
    case Option::kList:
      answer_list(data);
      break;
    case Option::kInfo:
    case Option::kGo:
      if (answer_info(data) && option_ == Option::kGo) return Progress::kFinished;
      break;
    case Option::kStructuredReply:
      answer_structured_reply(data);
      break;
    case Option::kListMetaContext:
    case Option::kSetMetaContext:
      answer_meta_context(data);
      break;
    default:
      send_error(OptionReply::kErrorUnsupported,
                 fmt::format("option={} is not supported", static_cast<uint32_t>(option_)));
  }
  return Progress::kContinues;
}

// This option has no error reply.
absl::StatusOr<Handshake::Progress> Handshake::answer_export_name(Bytes data) {
  if (absl::Status status = check_export_name(view_as_text(data)); !status.ok()) return status;
  stream_.write(view_struct(get_export_info()));
  if ((features_.client_flags.value_or(0) & kFlagNoZeroes) == 0) stream_.write(kExportPadding);
  return Progress::kFinished;
}

void Handshake::answer_list(Bytes data) {
  if (!require_no_data(data)) return;
  send_reply(OptionReply::kServer, view_struct(BigEndian<uint32_t>(export_name_.size())),
             view_text(export_name_));
  send_reply(OptionReply::kAck);
}

void Handshake::answer_structured_reply(Bytes data) {
  if (!require_no_data(data)) return;
  features_.has_structured_replies = true;
  send_reply(OptionReply::kAck);
}

// Sends all information, whatever was requested: clients must ignore types that they do not know.
bool Handshake::answer_info(Bytes data) {
  const std::optional<std::string_view> name = consume_string(data);
  const auto request_count = consume_struct<BigEndian<uint16_t>>(data);
  if (!name || !request_count || data.size() != *request_count * sizeof(InfoType)) {
    send_error(OptionReply::kErrorInvalid,
               "the name length and request count do not match the option's length");
    return false;
  }
  if (!require_export_name(*name)) return false;
  const auto send_info = [this](BigEndian<InfoType> type, Bytes info) {
    send_reply(OptionReply::kInfo, view_struct(type), info);
  };
  send_info(InfoType::kExport, view_struct(get_export_info()));
  send_info(InfoType::kName, view_text(export_name_));
  send_info(InfoType::kBlockSize, view_struct(BlockSizeInfo()));
  send_reply(OptionReply::kAck);
  return true;
}

void Handshake::answer_meta_context(Bytes data) {
  const bool is_selection = option_ == Option::kSetMetaContext;
  if (is_selection) features_.has_allocation_context = false;
  if (is_selection && !features_.has_structured_replies) {
    send_error(OptionReply::kErrorInvalid, "metadata contexts require structured replies");
    return;
  }
  const std::optional<std::string_view> name = consume_string(data);
  const std::optional<std::vector<std::string_view>> queries = parse_queries(data);
  if (!name || !queries) {
    send_error(OptionReply::kErrorInvalid,
               "the name length and queries do not match the option's length");
    return;
  }
  if (!require_export_name(*name)) return;
  const bool has_wildcard = queries->empty() || std::ranges::count(*queries, "base:") > 0;
  if (std::ranges::count(*queries, kAllocationContext) > 0 || (has_wildcard && !is_selection)) {
    const BigEndian<uint32_t> context_id = is_selection ? kAllocationContextId : 0;
    send_reply(OptionReply::kMetaContext, view_struct(context_id), view_text(kAllocationContext));
    if (is_selection) features_.has_allocation_context = true;
  }
  send_reply(OptionReply::kAck);
}

absl::Status Handshake::check_export_name(std::string_view name) const {
  if (name.empty() || name == export_name_) return absl::OkStatus();
  return absl::NotFoundError(fmt::format(
      R"(unknown export "{}"; this socket exports "{}")",
      absl::CHexEscape(std::string(name.substr(0, kMaxQuotedNameBytes))), export_name_));
}

bool Handshake::require_export_name(std::string_view name) {
  const absl::Status status = check_export_name(name);
  if (!status.ok()) send_error(OptionReply::kErrorUnknown, std::string(status.message()));
  return status.ok();
}

bool Handshake::require_no_data(Bytes data) {
  if (data.empty()) return true;
  send_error(OptionReply::kErrorInvalid,
             fmt::format("option has length_bytes={}, expected 0", data.size()));
  return false;
}

ExportInfo Handshake::get_export_info() const {
  // Every completed write is durable and visible on all connections, hence kFlagCanMultiConn.
  constexpr uint16_t kFlags = kFlagHasFlags | kFlagSendFlush | kFlagSendFua | kFlagSendTrim |
                              kFlagSendWriteZeroes | kFlagCanMultiConn | kFlagSendFastZero;
  return {size_bytes_,
          static_cast<uint16_t>(kFlags | (features_.has_structured_replies ? kFlagSendDf : 0) |
                                (is_read_only_ ? kFlagReadOnly : 0))};
}

void Handshake::send_reply(OptionReply type, Bytes prefix, Bytes suffix) {
  const auto length_bytes = static_cast<uint32_t>(prefix.size() + suffix.size());
  stream_.write(view_struct(
      OptionReplyHeader{.option = option_, .type = type, .length_bytes = length_bytes}));
  stream_.write(prefix);
  stream_.write(suffix);
}

void Handshake::send_error(OptionReply type, std::string_view message) {
  send_reply(type, view_text(message));
}

}  // namespace remora::nbd
