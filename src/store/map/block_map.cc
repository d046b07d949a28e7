#include "store/map/block_map.h"

#include <algorithm>
#include <bit>

#include "base/check.h"

namespace remora::store {
namespace {

// A shorter zero range becomes one entry per block, which keeps a chunk's zero page small.
constexpr uint64_t kMinZeroRunBlocks = 8;

// `entries` are those from `first_offset` on.
void merge_runs(std::span<BlockEntry> entries, uint64_t first_offset, const RunList& list) {
  if (entries.size() == 1) return merge_entry(entries[0], list.get_entry(first_offset));
  for (const RunList::Run& run : list.get_runs()) {
    const uint64_t end = std::min<uint64_t>(run.end, first_offset + entries.size());
    for (uint64_t offset = std::max<uint64_t>(run.begin, first_offset); offset < end; ++offset) {
      merge_entry(entries[offset - first_offset], run.entry);
    }
  }
}

void apply_delta(std::span<BlockEntry> entries, BlockIndex first_block, const MapDelta& delta) {
  const BlockIndex end_block = first_block + entries.size();
  if (const ChunkChange* change = delta.find_change(get_chunk(first_block))) {
    if (change->is_dropped) std::ranges::fill(entries, BlockEntry());
    merge_runs(entries, get_chunk_offset(first_block), change->zero_runs);
  }
  for (auto move = delta.moves.lower_bound({first_block, Address()});
       move != delta.moves.end() && move->first.first < end_block; ++move) {
    Address& address = entries[move->first.first - first_block].address;
    if (address == move->first.second) address = move->second;
  }
  for (auto block = delta.blocks.lower_bound(first_block);
       block != delta.blocks.end() && block->first < end_block; ++block) {
    merge_entry(entries[block->first - first_block], block->second);
  }
}

void apply_delta(VersionRuns& runs, ChunkIndex chunk, const MapDelta& delta) {
  const ChunkChange* change = delta.find_change(chunk);
  if (change != nullptr && change->is_dropped) runs.clear();
  for (VersionRun& run : runs) {
    const auto move = delta.moves.find({run.begin, run.entry.address});
    if (move != delta.moves.end()) run.entry.address = move->second;
  }
  append_delta_zeros(runs, chunk, delta);
  for (const auto& [key, entry] : find_retained(delta.retained_blocks, chunk)) {
    runs.push_back({key.first, key.first + 1, entry});
  }
  for (auto block = delta.blocks.lower_bound(get_first_block(chunk));
       block != delta.blocks.end() && get_chunk(block->first) == chunk; ++block) {
    runs.push_back({block->first, block->first + 1, block->second});
  }
}

uint32_t get_delta_page_mask(const MapDelta& delta, ChunkIndex chunk) {
  const ChunkChange* change = delta.find_change(chunk);
  uint32_t mask = change == nullptr ? 0 : get_overlapped_pages(change->zero_runs);
  for (BlockIndex from = get_first_block(chunk);;) {
    const auto found = delta.blocks.lower_bound(from);
    if (found == delta.blocks.end() || get_chunk(found->first) != chunk) return mask;
    mask |= get_page_bit(get_page(found->first));
    from = BlockIndex((get_page(found->first) + 1) * kBlocksPerPage);
  }
}

// Passes up to `max_count` leading elements to `consume` and erases them. Returns their number.
template <class Map, class Function>
uint64_t consume_prefix(Map& map, uint64_t max_count, Function consume) {
  const uint64_t count = std::min<uint64_t>(max_count, map.size());
  map.erase(map.begin(), std::for_each_n(map.begin(), count, [&](const auto& element) {
              consume(element.first, element.second);
            }));
  return count;
}

}  // namespace

BlockMap::BlockMap(ReplicaKey replica_key, const SnapshotSet& snapshots, PageCache& cache,
                   std::pmr::memory_resource& memory)
    : replica_key_(replica_key),
      snapshots_(snapshots),
      cache_(cache),
      active_(std::make_unique<MapDelta>(memory)),
      frozen_(std::make_unique<MapDelta>(memory)) {}

void BlockMap::load_group(GroupIndex index, const ChunkGroup& group) {
  ChunkGroup& copy = groups_.try_emplace(groups_.end(), index, group.get_mask())->second;
  const ChunkIndex first_chunk = get_first_chunk(index);
  ChunkIndex data_begin = first_chunk;
  for (uint64_t offset = 0; offset < kChunksPerGroup; ++offset) {
    const ChunkSummary& summary = group.get_summary(offset);
    if (summary != kEmptySummary) copy.find_or_add_summary(offset) = summary;
    if (summary.has_data()) continue;
    data_chunks_.add(std::exchange(data_begin, first_chunk + offset + 1), first_chunk + offset);
  }
  data_chunks_.add(data_begin, first_chunk + kChunksPerGroup);
}

void BlockMap::put_block(BlockIndex block, const BlockEntry& entry) {
  const ChunkIndex chunk = get_chunk(block);
  ChunkGroup& group = groups_[get_group(chunk)];
  page_versions_.raise_bounds(group, chunk, get_page_bit(get_page(block)), entry.version);
  Sequence& max_version = group.find_or_add_summary(get_group_offset(chunk)).max_version;
  max_version = std::max(max_version, entry.version);
  // Fills and large writes put ascending blocks, for which the hint saves the search.
  last_put_ =
      active_->blocks.try_emplace(last_put_ ? std::next(*last_put_) : active_->blocks.end(), block);
  BlockEntry& current = (*last_put_)->second;
  if (!snapshots_.empty()) retain_block(block, current, entry);
  merge_entry(current, entry);
  if (entry.has_data()) data_chunks_.add(get_chunk(block));
}

void BlockMap::retain_block(BlockIndex block, const BlockEntry& first, const BlockEntry& second) {
  const auto& [lower, higher] = std::ranges::minmax(first, second, {}, &BlockEntry::version);
  if (lower.version != Sequence() && snapshots_.retains_version(lower.version, higher.version)) {
    active_->retained_blocks[{block, lower.version}] = lower;
  }
}

void BlockMap::retain_zeros(BlockIndex first_block, BlockIndex end_block, Sequence first,
                            Sequence second) {
  const auto [lower, higher] = std::minmax(first, second);
  if (first_block >= end_block || lower == Sequence() || !snapshots_.retains_version(lower, higher))
    return;
  BlockIndex& retained_end = active_->retained_zeros[{first_block, lower}];
  retained_end = std::max(retained_end, end_block);
  raise_max_version(get_chunk(first_block), higher).history_mask |= kZeroPageBit;
}

void BlockMap::retain_displaced_zeros(BlockIndex first_block, BlockIndex end_block,
                                      Sequence version) {
  const ChunkIndex chunk = get_chunk(first_block);
  if (end_block - first_block == kBlocksPerChunk) {
    retain_zeros(first_block, end_block, get_summary(chunk).zero_version, version);
    return;
  }
  const BlockIndex origin = get_first_block(chunk);
  for (const RunList::Run& run : active_->chunks.at(chunk).zero_runs.get_runs()) {
    retain_zeros(std::max(first_block, origin + run.begin), std::min(end_block, origin + run.end),
                 run.entry.version, version);
  }
}

void BlockMap::move_block(BlockIndex block, Address from, Address to) {
  REMORA_CHECK(active_->moves.try_emplace({block, from}, to).second);
}

uint64_t BlockMap::zero_blocks(BlockIndex first_block, BlockIndex end_block, Sequence version) {
  uint64_t work = 0;
  for (BlockIndex block = first_block; block < end_block;) {
    const BlockIndex chunk_end = std::min(get_first_block(get_chunk(block) + 1), end_block);
    work += zero_in_chunk(std::exchange(block, chunk_end), chunk_end, version);
  }
  return work;
}

uint64_t BlockMap::zero_in_chunk(BlockIndex first_block, BlockIndex end_block, Sequence version) {
  const uint64_t block_count = end_block - first_block;
  if (block_count < kMinZeroRunBlocks) {
    for (; first_block < end_block; ++first_block) put_block(first_block, {.version = version});
    return block_count;
  }
  const ChunkIndex chunk = get_chunk(first_block);
  const uint16_t begin = get_chunk_offset(first_block);
  page_versions_.raise_bounds(groups_[get_group(chunk)], chunk,
                              get_overlapped_pages(begin, begin + block_count), version);
  ChunkSummary& summary = raise_max_version(chunk, version);
  ChunkChange& change = active_->chunks.try_emplace(active_->chunks.end(), chunk)->second;
  const uint32_t page_mask = summary.page_mask & get_overlapped_pages(begin, begin + block_count);
  if (!snapshots_.empty()) retain_displaced_zeros(first_block, end_block, version);
  if (block_count < kBlocksPerChunk) {
    change.zero_runs.merge_run(begin, begin + block_count, {.version = version});
  } else {
    change.zero_version = summary.zero_version = std::max(summary.zero_version, version);
    if (summary.zero_version == summary.max_version) {
      if (!snapshots_.empty()) summary.history_mask |= summary.page_mask;
      summary.page_mask = 0;
      data_chunks_.remove(chunk);
    }
  }
  return 1 + (kPageWork * std::popcount(page_mask));
}

uint64_t BlockMap::drop_chunk(ChunkIndex chunk) {
  ++drop_count_;
  last_put_.reset();
  const uint64_t block_count = active_->blocks.size();
  active_->blocks.erase(active_->blocks.lower_bound(get_first_block(chunk)),
                        active_->blocks.lower_bound(get_first_block(chunk + 1)));
  const auto retained_blocks = find_retained(active_->retained_blocks, chunk);
  active_->retained_blocks.erase(retained_blocks.begin(), retained_blocks.end());
  const auto retained_zeros = find_retained(active_->retained_zeros, chunk);
  active_->retained_zeros.erase(retained_zeros.begin(), retained_zeros.end());
  active_->chunks[chunk] = {.is_dropped = true};
  data_chunks_.remove(chunk);
  ChunkGroup& group = groups_.at(get_group(chunk));
  const ChunkSummary summary = group.get_summary(get_group_offset(chunk));
  group.erase_summary(get_group_offset(chunk));
  if (group.empty()) groups_.erase(get_group(chunk));
  const uint64_t page_count = std::popcount<uint64_t>(summary.page_mask | summary.history_mask);
  return 1 + (kPageWork * page_count) + block_count - active_->blocks.size();
}

ChunkIndex BlockMap::find_written_chunk(ChunkIndex from) const {
  for (auto group = groups_.lower_bound(get_group(from)); group != groups_.end(); ++group) {
    const ChunkIndex first = std::max(from, get_first_chunk(group->first));
    const uint64_t mask = group->second.get_mask() >> get_group_offset(first);
    if (mask != 0) return first + std::countr_zero(mask);
  }
  return kNoChunk;
}

const ChunkSummary& BlockMap::get_summary(ChunkIndex chunk) const {
  const auto group = groups_.find(get_group(chunk));
  return group == groups_.end() ? kEmptySummary
                                : group->second.get_summary(get_group_offset(chunk));
}

uint32_t BlockMap::get_page_mask(ChunkIndex chunk, Sequence min_version) const {
  const ChunkSummary& summary = get_summary(chunk);
  const uint32_t changed_pages = page_versions_.get_page_mask(chunk, min_version);
  if (summary.zero_version >= min_version || summary.has_page(get_zero_page(chunk)) ||
      (changed_pages & ~summary.page_mask) == 0) {
    return changed_pages;
  }
  return changed_pages & (summary.page_mask | get_delta_page_mask(*frozen_, chunk) |
                          get_delta_page_mask(*active_, chunk));
}

bool BlockMap::is_loaded(BlockIndex block) const {
  return std::ranges::all_of(find_pages(block),
                             [&](const PageId& id) { return cache_.find_page(id) != nullptr; });
}

std::vector<PageId> BlockMap::find_pages_to_load(std::span<const BlockIndex> blocks) const {
  const auto is_first_in_page = [&](const BlockIndex& block) {
    return &block == blocks.data() || get_page(block) != get_page(*std::prev(&block));
  };
  if (std::ranges::all_of(blocks, [&](const BlockIndex& block) {
        return !is_first_in_page(block) || is_loaded(block);
      }))
    return {};
  std::vector<PageId> ids;
  for (const BlockIndex& block : blocks) {
    if (is_first_in_page(block)) std::ranges::copy(find_pages(block), back_inserter(ids));
  }
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  return ids;
}

BlockEntry BlockMap::get_entry(BlockIndex block) const {
  BlockEntry entry;
  look_up_entries(block, std::span(&entry, 1));
  return entry;
}

void BlockMap::look_up_blocks(std::span<const BlockIndex> blocks,
                              std::span<BlockEntry> entries) const {
  for (size_t begin = 0, end = 1; begin < blocks.size(); ++end) {
    if (end < blocks.size() && blocks[end] == blocks[end - 1] + 1 &&
        get_page_offset(blocks[end]) != 0)
      continue;
    look_up_entries(blocks[begin], entries.subspan(begin, end - begin));
    begin = end;
  }
}

Page BlockMap::get_page_entries(PageIndex index) const {
  Page entries;
  look_up_entries(BlockIndex(index * kBlocksPerPage), entries);
  return entries;
}

uint32_t BlockMap::get_version_page_mask(ChunkIndex chunk, Sequence min_version) const {
  const ChunkSummary& summary = get_summary(chunk);
  uint32_t mask = summary.page_mask | summary.history_mask;
  for (const MapDelta* delta : {frozen_.get(), active_.get()}) {
    const ChunkChange* change = delta->find_change(chunk);
    if (change != nullptr && !change->zero_runs.empty()) mask |= kZeroPageBit;
    mask |= get_delta_page_mask(*delta, chunk);
  }
  return mask & (kZeroPageBit | page_versions_.get_page_mask(chunk, min_version));
}

void BlockMap::apply_unmerged_changes(ChunkIndex chunk, VersionRuns& runs) const {
  if (!is_frozen_delta_merged_) apply_delta(runs, chunk, *frozen_);
  apply_delta(runs, chunk, *active_);
  append_zero_extent(runs, chunk, get_summary(chunk).zero_version);
}

const MapDelta& BlockMap::freeze_delta() {
  REMORA_CHECK(frozen_->blocks.empty() && frozen_->moves.empty() && frozen_->chunks.empty());
  std::swap(active_, frozen_);
  last_put_.reset();
  is_frozen_delta_merged_ = false;
  return *frozen_;
}

void BlockMap::mark_frozen_delta_merged() {
  is_frozen_delta_merged_ = true;
  ++merge_count_;
}

uint64_t BlockMap::retire_frozen_delta(uint64_t max_count) {
  uint64_t count = consume_prefix(frozen_->moves, max_count, [&](const auto& source, Address to) {
    cache_.modify_page({replica_key_, get_page(source.first)}, [&](PackedPage& page) {
      page.move_block(get_page_offset(source.first), source.second, to);
    });
  });
  // A drop would hide the later blocks of its own delta once they are in a page, so it goes first.
  count += consume_prefix(frozen_->chunks, max_count - count,
                          [&](ChunkIndex chunk, const ChunkChange& change) {
                            if (!change.zero_runs.empty())
                              retire_change(chunk, get_zero_page(chunk), change.zero_runs);
                          });
  count += retire_blocks(max_count - count);
  const auto ignore_element = [](const auto&, const auto&) {};  // History is not cached.
  count += consume_prefix(frozen_->retained_blocks, max_count - count, ignore_element);
  count += consume_prefix(frozen_->retained_zeros, max_count - count, ignore_element);
  cache_.evict_pages();
  return count;
}

uint64_t BlockMap::retire_blocks(uint64_t max_count) {
  uint64_t count = 0;
  auto next = frozen_->blocks.begin();
  const auto has_next = [&] { return count < max_count && next != frozen_->blocks.end(); };
  while (has_next()) {
    const BlockIndex first_block = next->first;
    RunList runs;
    for (; has_next() && get_page(next->first) == get_page(first_block); ++next, ++count)
      runs.set_entry(get_page_offset(next->first), next->second);
    retire_change(get_chunk(first_block), get_page(first_block), runs);
  }
  frozen_->blocks.erase(frozen_->blocks.begin(), next);
  return count;
}

void BlockMap::mark_emptied(ChunkIndex chunk) {
  // Otherwise the next checkpoint decides.
  if (get_delta_page_mask(*active_, chunk) == 0) data_chunks_.remove(chunk);
}

ChunkSummary& BlockMap::raise_max_version(ChunkIndex chunk, Sequence version) {
  ChunkSummary& summary = groups_[get_group(chunk)].find_or_add_summary(get_group_offset(chunk));
  summary.max_version = std::max(summary.max_version, version);
  return summary;
}

absl::InlinedVector<PageId, 2> BlockMap::find_pages(BlockIndex block) const {
  const ChunkSummary& summary = get_summary(get_chunk(block));
  absl::InlinedVector<PageId, 2> ids;
  for (const PageIndex index : {get_page(block), get_zero_page(get_chunk(block))}) {
    if (summary.has_page(index)) ids.push_back({replica_key_, index});
  }
  return ids;
}

void BlockMap::merge_checkpointed_page(std::span<BlockEntry> entries, uint16_t first_offset,
                                       const ChunkSummary& summary, PageIndex index) const {
  if (!summary.has_page(index)) return;
  const PackedPage* page = cache_.find_page({replica_key_, index});
  REMORA_CHECK(page != nullptr);
  for (BlockEntry& entry : entries) merge_entry(entry, page->get_entry(first_offset++));
}

void BlockMap::look_up_entries(BlockIndex first_block, std::span<BlockEntry> entries) const {
  const ChunkIndex chunk = get_chunk(first_block);
  const ChunkSummary& summary = get_summary(chunk);
  merge_checkpointed_page(entries, get_page_offset(first_block), summary, get_page(first_block));
  merge_checkpointed_page(entries, get_chunk_offset(first_block), summary, get_zero_page(chunk));
  apply_delta(entries, first_block, *frozen_);
  apply_delta(entries, first_block, *active_);
  if (summary.zero_version == Sequence()) return;
  for (BlockEntry& entry : entries) merge_entry(entry, {.version = summary.zero_version});
}

void BlockMap::retire_change(ChunkIndex chunk, PageIndex index, const RunList& runs) {
  const ChunkChange* later_change = active_->find_change(chunk);
  if (later_change != nullptr && later_change->is_dropped) return;
  ChunkSummary& summary = raise_max_version(chunk, Sequence());
  // A page that was empty is known without a load, which keeps new volumes cached.
  if (!summary.has_page(index)) cache_.put_page({replica_key_, index}, {{}, is_zero_page(index)});
  summary.page_mask |= get_page_bit(index);
  cache_.modify_page({replica_key_, index}, [&](PackedPage& page) { page.merge_runs(runs); });
}

}  // namespace remora::store
