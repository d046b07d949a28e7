// The first byte is a status code, and the rest is an error's encoding. The result must be an
// error, and must survive a relay unchanged.
#include "base/check.h"
#include "base/error.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  const std::string_view encoding(reinterpret_cast<const char*>(data) + 1, size - 1);
  const absl::Status error = remora::parse_error(data[0], encoding);
  REMORA_CHECK(!error.ok());
  const remora::ErrorOutcome outcome = remora::get_outcome(error);
  const std::string relayed = remora::serialize_error(remora::set_outcome(error, outcome));
  REMORA_CHECK(remora::parse_error(error.raw_code(), relayed) == error);
  const bool is_rejected = absl::IsInternal(error) && outcome == remora::ErrorOutcome::kUnknown;
  REMORA_CHECK(relayed == encoding || is_rejected);
  return 0;
}
