// The typed parts of an error: its reason and its outcome. Both are payloads of an absl::Status,
// and cross RPC connections (docs/wire-format.md). Code branches on them or on the status code,
// never on the message.
#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <cstdlib>
#include <string>
#include <string_view>

namespace remora {

// Distinguishes errors that share a status code. There is no central list: define each reason in a
// small header beside the code that returns it, so that a new one recompiles only its users.
//
//   inline constexpr ErrorReason kVolumeBusy("volume_busy");
//
// The name identifies the reason on the wire. The `lint` stage checks that it is unique.
class ErrorReason {
 public:
  static constexpr size_t kMaxNameBytes = 64;

  consteval explicit ErrorReason(std::string_view name) : name_(name) {
    if (!is_valid_name(name)) std::abort();  // Fails the compilation.
  }

  static constexpr bool is_valid_name(std::string_view name) {
    return !name.empty() && name.size() <= kMaxNameBytes &&
           name.find_first_not_of("abcdefghijklmnopqrstuvwxyz_") == std::string_view::npos;
  }

  constexpr std::string_view get_name() const { return name_; }

 private:
  std::string_view name_;
};

// What an error proves about the effect of its request. The values are those on the wire.
enum class ErrorOutcome : uint8_t {
  kUnstated = 0,    // Proves nothing.
  kNotApplied = 1,  // The request has had no effect, and never will.
  kUnknown = 2,     // It may have taken effect, or may do so later.
};

absl::Status make_typed_error(absl::StatusCode code, ErrorReason reason, std::string_view message);

// These four return an OK status unchanged, and keep the other parts of an error. In contrast,
// `absl::Status(error.code(), message)` drops the reason and the outcome.
absl::Status set_reason(absl::Status error, ErrorReason reason);
absl::Status set_outcome(absl::Status error, ErrorOutcome outcome);
absl::Status set_code(const absl::Status& error, absl::StatusCode code);
absl::Status set_message(const absl::Status& error, std::string_view message);

bool has_reason(const absl::Status& status, ErrorReason reason);
ErrorOutcome get_outcome(const absl::Status& status);

// Returns "CODE: message", for logs and reports. absl::Status::ToString() also prints the payloads.
std::string format_status(const absl::Status& status);

// Returns the outcome, the reason and the message. A kNotApplied that describes a nested call
// proves nothing about the request that made it, so it is encoded as kUnstated. A handler that has
// done nothing else can state it again with set_outcome().
std::string serialize_error(const absl::Status& error);
// Never returns OK. An undefined `code` becomes kUnknown. A malformed `encoding` yields kInternal
// with an unknown outcome.
absl::Status parse_error(int code, std::string_view encoding);
// Like set_outcome(), for the error of an outgoing call; see serialize_error().
absl::Status set_call_outcome(absl::Status error, ErrorOutcome outcome);

}  // namespace remora
