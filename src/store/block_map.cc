#include "store/block_map.h"

#include <algorithm>
#include <bit>

#include "base/check.h"

namespace remora::store {
namespace {

constexpr ChunkSummary kEmptySummary;
constexpr Page kEmptyPage;

void merge_delta_entry(BlockEntry& entry, const MapDelta& delta, BlockIndex block) {
  const auto found = delta.blocks.find(block);
  if (found != delta.blocks.end()) merge_entry(entry, found->second);
}

void merge_delta_entries(Page& entries, const MapDelta& delta, PageIndex index) {
  for (auto found = delta.blocks.lower_bound(BlockIndex(index * kBlocksPerPage));
       found != delta.blocks.end() && get_page(found->first) == index; ++found) {
    merge_entry(entries.at(found->first.value() % kBlocksPerPage), found->second);
  }
}

uint32_t get_delta_page_mask(const MapDelta& delta, ChunkIndex chunk) {
  uint32_t mask = 0;
  for (BlockIndex from = get_first_block(chunk);;) {
    const auto found = delta.blocks.lower_bound(from);
    if (found == delta.blocks.end() || get_chunk(found->first) != chunk) return mask;
    mask |= get_page_bit(get_page(found->first));
    from = BlockIndex((get_page(found->first) + 1) * kBlocksPerPage);
  }
}

}  // namespace

BlockMap::BlockMap(ReplicaKey replica_key, PageCache& cache, std::pmr::memory_resource& memory)
    : replica_key_(replica_key),
      cache_(cache),
      active_(std::make_unique<MapDelta>(memory)),
      frozen_(std::make_unique<MapDelta>(memory)) {}

void BlockMap::load_group(GroupIndex index, const ChunkGroup& group) {
  uint64_t written_mask = 0;
  for (uint64_t offset = 0; offset < kChunksPerGroup; ++offset) {
    if (group.at(offset).max_version != Sequence()) written_mask |= 1ULL << offset;
  }
  if (written_mask != 0) groups_[index] = std::make_unique<Group>(Group{written_mask, group});
}

void BlockMap::put_block(BlockIndex block, const BlockEntry& entry) {
  raise_max_version(get_chunk(block), entry.version);
  merge_entry(active_->blocks[block], entry);
}

uint64_t BlockMap::zero_blocks(BlockIndex first_block, BlockIndex end_block, Sequence version) {
  uint64_t change_count = 0;
  for (BlockIndex block = first_block; block < end_block;) {
    const ChunkIndex chunk = get_chunk(block);
    ChunkSummary& summary = raise_max_version(chunk, version);
    const BlockIndex chunk_end = std::min(get_first_block(chunk + 1), end_block);
    if (chunk_end - block == kBlocksPerChunk) {
      change_count += 1 + std::popcount(summary.page_mask);
      summary.zero_version = std::max(summary.zero_version, version);
      active_->chunks[chunk].zero_version = summary.zero_version;
      if (summary.zero_version == summary.max_version) summary.page_mask = 0;
      block = chunk_end;
      continue;
    }
    change_count += chunk_end - block;
    for (auto hint = active_->blocks.lower_bound(block); block < chunk_end; ++block, ++hint) {
      hint = active_->blocks.try_emplace(hint, block);
      merge_entry(hint->second, {.version = version});
    }
  }
  return change_count;
}

void BlockMap::drop_chunk(ChunkIndex chunk) {
  ++drop_count_;
  active_->blocks.erase(active_->blocks.lower_bound(get_first_block(chunk)),
                        active_->blocks.lower_bound(get_first_block(chunk + 1)));
  active_->chunks[chunk] = {.is_dropped = true};
  Group& group = *groups_.at(get_group(chunk));
  group.summaries.at(get_group_offset(chunk)) = {};
  group.written_mask &= ~(1ULL << get_group_offset(chunk));
  if (group.written_mask == 0) groups_.erase(get_group(chunk));
}

ChunkIndex BlockMap::find_written_chunk(ChunkIndex from) const {
  for (auto group = groups_.lower_bound(get_group(from)); group != groups_.end(); ++group) {
    const ChunkIndex first = std::max(from, get_first_chunk(group->first));
    const uint64_t mask = group->second->written_mask >> get_group_offset(first);
    if (mask != 0) return first + std::countr_zero(mask);
  }
  return kNoChunk;
}

ChunkSet BlockMap::get_written_chunks() const {
  ChunkSet chunks;
  for (const auto& [index, group] : groups_) {
    for (uint64_t mask = group->written_mask; mask != 0;) {
      const unsigned offset = std::countr_zero(mask);
      const ChunkIndex first = get_first_chunk(index) + offset;
      chunks.add(first, first + std::countr_one(mask >> offset));
      mask &= mask + (1ULL << offset);  // Clears the lowest run of ones.
    }
  }
  return chunks;
}

const ChunkSummary& BlockMap::get_summary(ChunkIndex chunk) const {
  const auto group = groups_.find(get_group(chunk));
  return group == groups_.end() ? kEmptySummary
                                : group->second->summaries.at(get_group_offset(chunk));
}

uint32_t BlockMap::get_page_mask(ChunkIndex chunk, Sequence min_version) const {
  const ChunkSummary& summary = get_summary(chunk);
  if (summary.zero_version >= min_version) return (1U << kPagesPerChunk) - 1;
  return summary.page_mask | get_delta_page_mask(*frozen_, chunk) |
         get_delta_page_mask(*active_, chunk);
}

std::vector<PageIndex> BlockMap::find_pages_to_load(std::span<const BlockIndex> blocks) const {
  const bool is_cached = std::ranges::all_of(blocks, [&](BlockIndex block) {
    return !has_page(get_page(block)) || cache_.find_page(replica_key_, get_page(block)) != nullptr;
  });
  if (is_cached) return {};
  std::vector<PageIndex> pages;
  for (const BlockIndex block : blocks) {
    const PageIndex page = get_page(block);
    if (has_page(page) && (pages.empty() || pages.back() != page)) pages.push_back(page);
  }
  return pages;
}

BlockEntry BlockMap::get_entry(BlockIndex block) const {
  BlockEntry entry = get_checkpointed_page(get_page(block)).at(block.value() % kBlocksPerPage);
  if (!active_->drops_chunk(get_chunk(block))) merge_delta_entry(entry, *frozen_, block);
  merge_delta_entry(entry, *active_, block);
  merge_entry(entry, {.version = get_summary(get_chunk(block)).zero_version});
  return entry;
}

Page BlockMap::get_page_entries(PageIndex index) const {
  const ChunkIndex chunk(index / kPagesPerChunk);
  Page entries = get_checkpointed_page(index);
  if (!active_->drops_chunk(chunk)) merge_delta_entries(entries, *frozen_, index);
  merge_delta_entries(entries, *active_, index);
  const BlockEntry zero_extent{.version = get_summary(chunk).zero_version};
  for (BlockEntry& entry : entries) merge_entry(entry, zero_extent);
  return entries;
}

const MapDelta& BlockMap::freeze_delta() {
  REMORA_CHECK(frozen_->blocks.empty() && frozen_->chunks.empty());
  std::swap(active_, frozen_);
  return *frozen_;
}

uint64_t BlockMap::retire_frozen_delta(uint64_t max_count) {
  uint64_t count = 0;
  auto block = frozen_->blocks.begin();
  for (; block != frozen_->blocks.end() && count < max_count; ++block, ++count) {
    if (!active_->drops_chunk(get_chunk(block->first))) retire_block(block->first, block->second);
  }
  frozen_->blocks.erase(frozen_->blocks.begin(), block);
  const uint64_t chunk_count = std::min<uint64_t>(max_count - count, frozen_->chunks.size());
  frozen_->chunks.erase(frozen_->chunks.begin(),
                        std::next(frozen_->chunks.begin(), static_cast<int64_t>(chunk_count)));
  cache_.evict_pages();
  return count + chunk_count;
}

ChunkSummary& BlockMap::raise_max_version(ChunkIndex chunk, Sequence version) {
  std::unique_ptr<Group>& group = groups_[get_group(chunk)];
  if (group == nullptr) group = std::make_unique<Group>();
  group->written_mask |= 1ULL << get_group_offset(chunk);
  ChunkSummary& summary = group->summaries.at(get_group_offset(chunk));
  summary.max_version = std::max(summary.max_version, version);
  return summary;
}

bool BlockMap::has_page(PageIndex index) const {
  return (get_summary(ChunkIndex(index / kPagesPerChunk)).page_mask & get_page_bit(index)) != 0;
}

const Page& BlockMap::get_checkpointed_page(PageIndex index) const {
  if (!has_page(index)) return kEmptyPage;
  const Page* page = cache_.find_page(replica_key_, index);
  REMORA_CHECK(page != nullptr);
  return *page;
}

void BlockMap::retire_block(BlockIndex block, const BlockEntry& entry) {
  const PageIndex index = get_page(block);
  uint32_t& page_mask = raise_max_version(get_chunk(block), entry.version).page_mask;
  // A page that was empty is known without a load, which keeps new volumes cached.
  Page* page = (page_mask & get_page_bit(index)) == 0
                   ? &cache_.insert_empty_page(replica_key_, index)
                   : cache_.find_page(replica_key_, index);
  page_mask |= get_page_bit(index);
  if (page != nullptr) merge_entry(page->at(block.value() % kBlocksPerPage), entry);
}

}  // namespace remora::store
