// Byte counts as operators type and read them.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace remora {

// Parses a whole number with an optional binary unit, in any letter case: "4096", "512MiB", "2G".
// Refuses "GB" and the like, which mean a power of 1000 to some tools and of 1024 to others.
absl::StatusOr<uint64_t> parse_size(std::string_view text);

// Formats for people, with at most one decimal: "512 B", "2 GiB", "1.5 TiB".
std::string format_size(uint64_t size_bytes);

// Formats so that parse_size() returns `size_bytes`: "64GiB", "4097B".
std::string format_exact_size(uint64_t size_bytes);

}  // namespace remora
