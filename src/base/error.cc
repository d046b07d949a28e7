#include "base/error.h"

#include <absl/strings/cord.h>
#include <fmt/core.h>

namespace remora {
namespace {

constexpr const char* kReasonKey = "reason";
constexpr const char* kOutcomeKey = "outcome";

// The values of kOutcomeKey are text, because absl::Status::ToString() prints them.
constexpr const char* kUnknownValue = "unknown";
constexpr const char* kNotAppliedValue = "not_applied";
constexpr const char* kCallNotAppliedValue = "call_not_applied";

constexpr size_t kHeaderBytes = 2;  // The outcome, and the size of the reason's name.

std::string get_payload(const absl::Status& status, const char* key) {
  return std::string(status.GetPayload(key).value_or(absl::Cord()));
}

absl::Status set_payload(absl::Status status, const char* key, std::string_view value) {
  if (value.empty()) {
    status.ErasePayload(key);
  } else {
    status.SetPayload(key, absl::Cord(absl::string_view(value.data(), value.size())));
  }
  return status;
}

absl::Status copy_payloads(const absl::Status& source, absl::Status destination) {
  source.ForEachPayload(
      [&](absl::string_view key, const absl::Cord& value) { destination.SetPayload(key, value); });
  return destination;
}

absl::Status make_parse_error(const std::string& cause) {
  return set_outcome(absl::InternalError("the peer sent a malformed error: " + cause),
                     ErrorOutcome::kUnknown);
}

}  // namespace

absl::Status make_typed_error(absl::StatusCode code, ErrorReason reason, std::string_view message) {
  return set_reason({code, std::string(message)}, reason);
}

absl::Status set_reason(absl::Status error, ErrorReason reason) {
  return set_payload(std::move(error), kReasonKey, reason.get_name());
}

absl::Status set_outcome(absl::Status error, ErrorOutcome outcome) {
  const char* value = "";
  if (outcome == ErrorOutcome::kNotApplied) value = kNotAppliedValue;
  if (outcome == ErrorOutcome::kUnknown) value = kUnknownValue;
  return set_payload(std::move(error), kOutcomeKey, value);
}

absl::Status set_call_outcome(absl::Status error, ErrorOutcome outcome) {
  if (outcome != ErrorOutcome::kNotApplied) return set_outcome(std::move(error), outcome);
  return set_payload(std::move(error), kOutcomeKey, kCallNotAppliedValue);
}

absl::Status set_code(const absl::Status& error, absl::StatusCode code) {
  return error.ok() ? error : copy_payloads(error, {code, error.message()});
}

absl::Status set_message(const absl::Status& error, std::string_view message) {
  return copy_payloads(error, {error.code(), std::string(message)});
}

bool has_reason(const absl::Status& status, ErrorReason reason) {
  return get_payload(status, kReasonKey) == reason.get_name();
}

ErrorOutcome get_outcome(const absl::Status& status) {
  const std::string value = get_payload(status, kOutcomeKey);
  if (value.empty()) return ErrorOutcome::kUnstated;
  return value == kUnknownValue ? ErrorOutcome::kUnknown : ErrorOutcome::kNotApplied;
}

std::string format_status(const absl::Status& status) {
  return status.ToString(absl::StatusToStringMode::kWithNoExtraData);
}

std::string serialize_error(const absl::Status& error) {
  const bool is_nested = get_payload(error, kOutcomeKey) == kCallNotAppliedValue;
  const ErrorOutcome outcome = is_nested ? ErrorOutcome::kUnstated : get_outcome(error);
  const std::string reason = get_payload(error, kReasonKey);
  return std::string{static_cast<char>(outcome), static_cast<char>(reason.size())} + reason +
         std::string(error.message());
}

absl::Status parse_error(int code, std::string_view encoding) {
  if (encoding.size() < kHeaderBytes) {
    return make_parse_error(
        fmt::format("body_bytes={} is less than {}", encoding.size(), kHeaderBytes));
  }
  const auto outcome = static_cast<uint8_t>(encoding[0]);
  const auto reason_bytes = static_cast<uint8_t>(encoding[1]);
  encoding.remove_prefix(kHeaderBytes);
  if (outcome > static_cast<uint8_t>(ErrorOutcome::kUnknown))
    return make_parse_error(fmt::format("outcome={} is undefined", outcome));
  const std::string_view reason = encoding.substr(0, reason_bytes);
  if (reason.size() != reason_bytes || (!reason.empty() && !ErrorReason::is_valid_name(reason)))
    return make_parse_error(fmt::format("no valid name follows reason_bytes={}", reason_bytes));

  const bool is_defined = code > 0 && code <= static_cast<int>(absl::StatusCode::kUnauthenticated);
  absl::Status error(is_defined ? static_cast<absl::StatusCode>(code) : absl::StatusCode::kUnknown,
                     std::string(encoding.substr(reason_bytes)));
  return set_call_outcome(set_payload(std::move(error), kReasonKey, reason),
                          static_cast<ErrorOutcome>(outcome));
}

}  // namespace remora
