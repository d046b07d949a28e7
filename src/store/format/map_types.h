// The elements of a replica's block map, and the rules that merge them.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <bit>
#include <limits>
#include <memory_resource>
#include <ranges>

#include "store/format/run_list.h"

namespace remora::store {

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
constexpr uint16_t get_page_offset(BlockIndex block) { return block.value() % kBlocksPerPage; }
constexpr uint16_t get_chunk_offset(BlockIndex block) { return block.value() % kBlocksPerChunk; }

// Each chunk has one more page, with the runs of its zeroed ranges. They hide older entries.
inline constexpr PageIndex kFirstZeroPage = 1U << 31U;
static_assert(kMaxVolumeBytes / kBlockBytes / kBlocksPerPage <= kFirstZeroPage);
constexpr PageIndex get_zero_page(ChunkIndex chunk) { return kFirstZeroPage + chunk.value(); }
constexpr bool is_zero_page(PageIndex page) { return page >= kFirstZeroPage; }

// The work (block_map.h) of reading a page and freeing its blocks.
inline constexpr uint64_t kPageWork = 8;

// Masks of a chunk's pages. The zero page has the bit above these.
inline constexpr uint32_t kAllPages = (1U << kPagesPerChunk) - 1;
inline constexpr uint32_t kZeroPageBit = 1U << kPagesPerChunk;
constexpr uint32_t get_page_bit(PageIndex page) {
  return 1U << (page >= kFirstZeroPage ? kPagesPerChunk : page % kPagesPerChunk);
}
// Returns the page of `chunk` with the lowest bit in the non-zero `mask`.
constexpr PageIndex get_lowest_page(ChunkIndex chunk, uint32_t mask) {
  return (mask & kAllPages) == 0 ? get_zero_page(chunk)
                                 : get_page(get_first_block(chunk)) + std::countr_zero(mask);
}
constexpr uint32_t get_overlapped_pages(uint64_t begin_offset, uint64_t end_offset) {
  return (2U << ((end_offset - 1) / kBlocksPerPage)) - (1U << (begin_offset / kBlocksPerPage));
}
inline uint32_t get_overlapped_pages(const RunList& zero_runs) {
  uint32_t mask = 0;
  for (const RunList::Run& run : zero_runs.get_runs())
    mask |= get_overlapped_pages(run.begin, run.end);
  return mask;
}

struct ChunkSummary {
  Sequence max_version;
  Sequence zero_version;        // Of a zero extent under the whole chunk. It hides older entries.
  uint64_t page_mask : 24 = 0;  // The pages that the database may have.
  uint64_t dataless_mask : 16 = 0;  // Those of them that a checkpoint left with zeroed blocks only.
  // In a checkpoint, the pages with a history row. In a BlockMap, only its union with `page_mask`
  // counts: the pages that may have a row of either kind.
  uint64_t history_mask : 24 = 0;

  bool has_page(PageIndex index) const { return (page_mask & get_page_bit(index)) != 0; }
  bool has_history(PageIndex index) const { return (history_mask & get_page_bit(index)) != 0; }
  bool has_data() const { return (page_mask & kAllPages & ~dataless_mask) != 0; }
  void set_page(PageIndex index, const RunList& page) {
    const uint32_t bit = get_page_bit(index);
    page_mask &= ~bit;
    dataless_mask &= ~bit;
    if (page.empty()) return;
    page_mask |= bit;
    if (std::ranges::none_of(page.get_runs(), &BlockEntry::has_data, &RunList::Run::entry)) {
      dataless_mask |= bit & kAllPages;
    }
  }
  bool operator==(const ChunkSummary&) const = default;
};
static_assert(sizeof(ChunkSummary) == 24 && kPagesPerChunk == 16);

// The unit in which summaries are stored. All of them stay in memory.
inline constexpr uint64_t kChunksPerGroup = 64;
using GroupIndex = uint32_t;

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
  RunList zero_runs;
};

// The changes to a block map between two checkpoints.
struct MapDelta {
  explicit MapDelta(std::pmr::memory_resource& memory)
      : blocks(&memory),
        moves(&memory),
        chunks(&memory),
        retained_blocks(&memory),
        retained_zeros(&memory) {}

  const ChunkChange* find_change(ChunkIndex chunk) const {
    const auto change = chunks.find(chunk);
    return change == chunks.end() ? nullptr : &change->second;
  }

  PooledBtreeMap<BlockIndex, BlockEntry> blocks;
  // The new address of a block, which it gets if it still has the old one.
  PooledBtreeMap<std::pair<BlockIndex, Address>, Address> moves;
  PooledBtreeMap<ChunkIndex, ChunkChange> chunks;
  // Versions that a snapshot contains, and that lost to a higher one in `blocks`.
  PooledBtreeMap<std::pair<BlockIndex, Sequence>, BlockEntry> retained_blocks;
  // The same for zero ranges that lost in `chunks` or in ChunkSummary::zero_version. The value is
  // the end block, in the same chunk.
  PooledBtreeMap<std::pair<BlockIndex, Sequence>, BlockIndex> retained_zeros;
};

// Returns the elements of MapDelta::retained_blocks or MapDelta::retained_zeros in `chunk`.
template <class Map>
auto find_retained(Map& retained, ChunkIndex chunk) {
  return std::ranges::subrange(retained.lower_bound({get_first_block(chunk), Sequence()}),
                               retained.lower_bound({get_first_block(chunk + 1), Sequence()}));
}

}  // namespace remora::store
