#include "config/sizes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/core.h>

#include <array>
#include <charconv>
#include <limits>

#include "base/types.h"

namespace remora {
namespace {

// The unit at index i is 1024^i bytes.
constexpr std::array<const char*, 7> kUnits{"B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
constexpr size_t kBitsPerUnit = 10;

absl::Status make_size_error(std::string_view text, std::string_view cause) {
  return absl::InvalidArgumentError(fmt::format("invalid size '{}': {}", text, cause));
}

}  // namespace

absl::StatusOr<uint64_t> parse_size(std::string_view text) {
  const std::string trimmed(absl::StripAsciiWhitespace(std::string(text)));
  uint64_t count = 0;
  const auto [count_end, error] =
      std::from_chars(trimmed.data(), trimmed.data() + trimmed.size(), count);
  if (trimmed.starts_with('-')) return make_size_error(text, "a size cannot be negative");
  if (error == std::errc::result_out_of_range) return make_size_error(text, "exceeds 64 bits");
  if (error != std::errc()) {
    return make_size_error(text, "expected a whole number with an optional unit, such as 2GiB");
  }

  const auto suffix = absl::StripLeadingAsciiWhitespace(
      absl::string_view(trimmed).substr(count_end - trimmed.data()));
  if (suffix.empty()) return count;
  if (suffix[0] == '.' || suffix[0] == ',') {
    return make_size_error(text,
                           "expected a whole number without separators; use a smaller unit "
                           "for a fraction, such as 1536MiB");
  }
  for (size_t index = 0; index < kUnits.size(); ++index) {
    const std::string unit = kUnits[index];
    if (absl::EqualsIgnoreCase(suffix, unit) || absl::EqualsIgnoreCase(suffix, unit.substr(0, 1))) {
      const size_t shift = index * kBitsPerUnit;
      if (count > std::numeric_limits<uint64_t>::max() >> shift) {
        return make_size_error(text, "exceeds 64 bits");
      }
      return count << shift;
    }
    if (index > 0 && absl::EqualsIgnoreCase(suffix, unit.substr(0, 1) + "B")) {
      return make_size_error(
          text, fmt::format("the unit is ambiguous; write {}{} or plain bytes", count, unit));
    }
  }
  return make_size_error(text, "unknown unit; expected KiB, MiB, GiB, TiB, or K, M, G, T");
}

std::string format_size(uint64_t size_bytes) {
  auto value = static_cast<double>(size_bytes);
  size_t index = 0;
  for (; value >= kKiB; ++index) value /= kKiB;
  std::string number = fmt::format("{:.1f}", value);
  if (number.ends_with(".0")) number.resize(number.size() - 2);
  return fmt::format("{} {}", number, kUnits[index]);
}

std::string format_exact_size(uint64_t size_bytes) {
  uint64_t count = size_bytes;
  size_t index = 0;
  for (; count != 0 && count % kKiB == 0; ++index) count /= kKiB;
  return fmt::format("{}{}", count, kUnits[index]);
}

}  // namespace remora
