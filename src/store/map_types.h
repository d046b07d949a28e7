// The elements of a replica's block map, and the rules that merge them.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <limits>
#include <memory_resource>

#include "store/geometry.h"

namespace remora::store {

struct BlockEntry {
  Sequence version;  // Zero if the block was never written.
  Address address;   // Zero if it has no stored data.
  uint32_t checksum = 0;

  bool has_data() const { return address != Address(); }
  bool operator==(const BlockEntry&) const = default;
};

// The higher version wins. Equal versions have equal data, and `newer` is a relocated or repaired
// copy of it.
inline void merge_entry(BlockEntry& entry, const BlockEntry& newer) {
  if (newer.version >= entry.version) entry = newer;
}

// The unit in which the map is stored and cached.
inline constexpr uint64_t kBlocksPerPage = 64;
inline constexpr uint64_t kPagesPerChunk = kBlocksPerChunk / kBlocksPerPage;
using PageIndex = uint32_t;  // Within a replica.
using Page = std::array<BlockEntry, kBlocksPerPage>;

struct PageId {
  ReplicaKey replica_key = 0;
  PageIndex index = 0;

  auto operator<=>(const PageId&) const = default;
};

constexpr PageIndex get_page(BlockIndex block) { return block.value() / kBlocksPerPage; }
constexpr uint32_t get_page_bit(PageIndex page) { return 1U << (page % kPagesPerChunk); }

struct ChunkSummary {
  Sequence max_version;
  Sequence zero_version;   // Of a zero extent under the whole chunk. It hides older entries.
  uint32_t page_mask = 0;  // The pages that the database may have.

  bool operator==(const ChunkSummary&) const = default;
};

// The unit in which summaries are stored. All of them stay in memory.
inline constexpr uint64_t kChunksPerGroup = 64;
using GroupIndex = uint32_t;
using ChunkGroup = std::array<ChunkSummary, kChunksPerGroup>;

constexpr GroupIndex get_group(ChunkIndex chunk) { return chunk.value() / kChunksPerGroup; }
constexpr uint64_t get_group_offset(ChunkIndex chunk) { return chunk.value() % kChunksPerGroup; }
constexpr ChunkIndex get_first_chunk(GroupIndex group) {
  return ChunkIndex(group * kChunksPerGroup);
}

inline constexpr ChunkIndex kNoChunk(std::numeric_limits<uint64_t>::max());

template <class Key, class Value>
using PooledBtreeMap =
    absl::btree_map<Key, Value, std::less<Key>,
                    std::pmr::polymorphic_allocator<std::pair<const Key, Value>>>;

struct ChunkChange {
  bool is_dropped = false;  // Applies to older layers only.
  Sequence zero_version;
};

// The changes to a block map between two checkpoints.
struct MapDelta {
  explicit MapDelta(std::pmr::memory_resource& memory) : blocks(&memory), chunks(&memory) {}

  bool drops_chunk(ChunkIndex chunk) const {
    const auto change = chunks.find(chunk);
    return change != chunks.end() && change->second.is_dropped;
  }

  PooledBtreeMap<BlockIndex, BlockEntry> blocks;
  PooledBtreeMap<ChunkIndex, ChunkChange> chunks;
};

}  // namespace remora::store
