#include "metadata/names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <algorithm>
#include <string>

namespace remora::metadata {
namespace {

constexpr size_t kMaxNameLength = 63;

bool is_name_character(char character) {
  return absl::ascii_isalnum(character) || character == '.' || character == '_' || character == '-';
}

absl::Status validate_name(std::string_view kind, std::string_view name) {
  if (name.empty() || name.size() > kMaxNameLength) {
    return absl::InvalidArgumentError(fmt::format(
        "invalid {} name: its length is {}, expected 1 to {}", kind, name.size(), kMaxNameLength));
  }
  if (!absl::ascii_isalnum(name.front()) || !std::ranges::all_of(name, is_name_character)) {
    return absl::InvalidArgumentError(
        fmt::format("invalid {} name '{}': expected only letters, digits, '.', '_' and '-', "
                    "starting with a letter or digit",
                    kind, absl::CHexEscape(std::string(name))));
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status validate_volume_name(std::string_view name) { return validate_name("volume", name); }

absl::Status validate_snapshot_name(std::string_view name) {
  return validate_name("snapshot", name);
}

absl::Status validate_host_name(std::string_view name) { return validate_name("host", name); }

}  // namespace remora::metadata
