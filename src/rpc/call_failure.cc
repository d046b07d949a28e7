#include "rpc/call_failure.h"

#include <absl/strings/cord.h>
#include <fmt/core.h>

namespace remora::rpc {
namespace {

constexpr const char* kCauseKey = "call_failure";  // Its value is the message of the cause.

}  // namespace

absl::Status make_call_failure(const absl::Status& cause, std::string_view method_name,
                               std::string_view peer_name) {
  absl::Status failure = set_message(cause, fmt::format("\"{}\" call to {} failed: {}", method_name,
                                                        peer_name, std::string(cause.message())));
  failure.SetPayload(kCauseKey, absl::Cord(cause.message()));
  return set_call_outcome(std::move(failure), get_outcome(cause));
}

bool is_call_failure(const absl::Status& status) {
  return status.GetPayload(kCauseKey).has_value();
}

absl::Status get_call_failure_cause(absl::Status status) {
  const auto message = status.GetPayload(kCauseKey);
  if (!message) return status;
  status.ErasePayload(kCauseKey);
  return set_message(status, std::string(*message));
}

}  // namespace remora::rpc
