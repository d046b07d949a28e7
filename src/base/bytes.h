// Views of raw memory, and their checksum. Wire and disk formats are little-endian structs.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>

namespace remora {

static_assert(std::endian::native == std::endian::little);

using Bytes = std::span<const std::byte>;
using MutableBytes = std::span<std::byte>;

template <class T>
concept PackedStruct = std::has_unique_object_representations_v<T>;

template <PackedStruct T>
Bytes view_struct(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

template <PackedStruct T>
MutableBytes view_mutable_struct(T& value) {
  return std::as_writable_bytes(std::span(&value, 1));
}

inline Bytes view_text(std::string_view text) { return std::as_bytes(std::span(text)); }

// Removes a T from the front of `bytes`. Returns nothing if `bytes` is too short.
template <PackedStruct T>
std::optional<T> consume_struct(Bytes& bytes) {
  if (bytes.size() < sizeof(T)) return std::nullopt;
  T value;
  std::memcpy(&value, bytes.data(), sizeof(T));
  bytes = bytes.subspan(sizeof(T));
  return value;
}

// With libstdc++ 12, std::ranges::copy of const bytes is a loop instead of a memmove.
inline void copy_bytes(Bytes source, std::byte* destination) {
  std::copy(source.begin(), source.end(), destination);
}

inline void append_bytes(Bytes source, std::string& destination) {
  destination.append(reinterpret_cast<const char*>(source.data()), source.size());
}

// CRC32C. Pass an earlier result as `previous` to continue it.
uint32_t compute_checksum(Bytes bytes, uint32_t previous = 0);

}  // namespace remora
