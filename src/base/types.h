// Distinct integer types and the geometry of a volume.
#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstdint>
#include <utility>

namespace remora {

// A 64-bit value that converts to nothing implicitly. Zero is the default and means "none" for
// identifiers, epochs and sequences.
template <class Tag>
class StrongInteger {
 public:
  constexpr StrongInteger() = default;
  constexpr explicit StrongInteger(uint64_t value) : value_(value) {}

  constexpr uint64_t value() const { return value_; }

  constexpr auto operator<=>(const StrongInteger&) const = default;
  constexpr StrongInteger operator+(uint64_t count) const { return StrongInteger(value_ + count); }
  constexpr StrongInteger operator-(uint64_t count) const { return StrongInteger(value_ - count); }
  constexpr uint64_t operator-(StrongInteger other) const { return value_ - other.value_; }
  constexpr StrongInteger& operator++() { return *this = *this + 1; }

  template <class Hash>
  friend Hash AbslHashValue(Hash hash, StrongInteger integer) {
    return Hash::combine(std::move(hash), integer.value_);
  }

 private:
  uint64_t value_ = 0;
};

using VolumeId = StrongInteger<struct VolumeIdTag>;
using ReplicaId = StrongInteger<struct ReplicaIdTag>;
using StoreId = StrongInteger<struct StoreIdTag>;
using AttachmentId = StrongInteger<struct AttachmentIdTag>;
using Epoch = StrongInteger<struct EpochTag>;
// Position in a volume's write stream, from 1. A block's version is the sequence that wrote it.
using Sequence = StrongInteger<struct SequenceTag>;
using BlockIndex = StrongInteger<struct BlockIndexTag>;
using ChunkIndex = StrongInteger<struct ChunkIndexTag>;

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;

inline constexpr uint64_t kSectorBytes = 512;
inline constexpr uint64_t kBlockBytes = 4 * kKiB;
inline constexpr uint64_t kChunkBytes = 4 * kMiB;
inline constexpr uint64_t kBlocksPerChunk = kChunkBytes / kBlockBytes;
inline constexpr uint64_t kMaxVolumeBytes = 16384 * kGiB;
// The most data blocks in one stream record, one replica read or one fill slice.
inline constexpr uint64_t kMaxTransferBlocks = 32;
// Every committed write is durable on this many hosts.
inline constexpr int kCopyCount = 3;

constexpr uint64_t divide_rounding_up(uint64_t value, uint64_t divisor) {
  return (value + divisor - 1) / divisor;
}
constexpr ChunkIndex get_chunk(BlockIndex block) {
  return ChunkIndex(block.value() / kBlocksPerChunk);
}
constexpr BlockIndex get_first_block(ChunkIndex chunk) {
  return BlockIndex(chunk.value() * kBlocksPerChunk);
}
// A volume's last chunk may extend past its size. Replicas treat it as a whole chunk.
constexpr uint64_t get_chunk_count(uint64_t size_bytes) {
  return divide_rounding_up(size_bytes, kChunkBytes);
}

}  // namespace remora

template <class Tag>
struct fmt::formatter<remora::StrongInteger<Tag>> : fmt::formatter<uint64_t> {
  auto format(remora::StrongInteger<Tag> integer, fmt::format_context& context) const {
    return fmt::formatter<uint64_t>::format(integer.value(), context);
  }
};
