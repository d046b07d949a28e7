#include "store/map_merger.h"

#include <algorithm>

namespace remora::store {
namespace {

ChunkIndex find_changed_chunk(const MapDelta& delta, ChunkIndex from) {
  const auto block = delta.blocks.lower_bound(get_first_block(from));
  const auto chunk = delta.chunks.lower_bound(from);
  return std::min(block == delta.blocks.end() ? kNoChunk : get_chunk(block->first),
                  chunk == delta.chunks.end() ? kNoChunk : chunk->first);
}

}  // namespace

absl::Status MapMerger::merge_delta(ReplicaKey replica_key, const MapDelta& delta) {
  for (ChunkIndex chunk = find_changed_chunk(delta, ChunkIndex()); chunk != kNoChunk;) {
    const GroupIndex group = get_group(chunk);
    if (absl::Status status = merge_group(replica_key, delta, group); !status.ok()) return status;
    chunk = find_changed_chunk(delta, get_first_chunk(group + 1));
  }
  return absl::OkStatus();
}

absl::Status MapMerger::merge_group(ReplicaKey replica_key, const MapDelta& delta,
                                    GroupIndex index) {
  const RowKey key{Table::kChunkGroup, replica_key, index};
  proto::ChunkGroup message;
  if (absl::Status status = read_row(reader_, key, message); !status.ok()) return status;
  absl::StatusOr<ChunkGroup> group = decode_group(key, message);
  if (!group.ok()) return group.status();
  const ChunkIndex first_chunk = get_first_chunk(index);
  for (ChunkIndex chunk = find_changed_chunk(delta, first_chunk);
       chunk < first_chunk + kChunksPerGroup; chunk = find_changed_chunk(delta, chunk + 1)) {
    absl::Status status = merge_chunk(replica_key, delta, chunk, group->at(chunk - first_chunk));
    if (!status.ok()) return status;
  }
  write_group(batch_, key, *group);
  return absl::OkStatus();
}

absl::Status MapMerger::merge_chunk(ReplicaKey replica_key, const MapDelta& delta, ChunkIndex chunk,
                                    ChunkSummary& summary) {
  const uint32_t old_page_mask = summary.page_mask;
  const auto change = delta.chunks.find(chunk);
  const bool changes_all_pages = change != delta.chunks.end();
  const bool is_dropped = changes_all_pages && change->second.is_dropped;
  if (is_dropped) summary = {};
  if (changes_all_pages) {
    summary.zero_version = std::max(summary.zero_version, change->second.zero_version);
    summary.max_version = std::max(summary.max_version, summary.zero_version);
  }
  auto block = delta.blocks.lower_bound(get_first_block(chunk));
  const PageIndex first_page = get_page(get_first_block(chunk));
  for (PageIndex index = first_page; index < first_page + kPagesPerChunk; ++index) {
    const auto is_in_page = [&] {
      return block != delta.blocks.end() && get_page(block->first) == index;
    };
    const bool has_row = (old_page_mask & get_page_bit(index)) != 0;
    if (!is_in_page() && !(changes_all_pages && has_row)) continue;
    const absl::StatusOr<Page> old_page =
        has_row ? read_page(reader_, geometry_, replica_key, index) : Page();
    if (!old_page.ok()) return old_page.status();
    Page page = is_dropped ? Page() : *old_page;
    for (; is_in_page(); ++block) {
      merge_entry(page.at(block->first.value() % kBlocksPerPage), block->second);
      summary.max_version = std::max(summary.max_version, block->second.version);
    }
    std::ranges::replace_if(
        page, [&](const BlockEntry& entry) { return entry.version <= summary.zero_version; },
        BlockEntry());
    count_replacements(replica_key, index, *old_page, page);
    summary.page_mask &= ~get_page_bit(index);
    if (write_page(batch_, replica_key, index, page)) summary.page_mask |= get_page_bit(index);
  }
  return absl::OkStatus();
}

void MapMerger::count_replacements(ReplicaKey replica_key, PageIndex index, const Page& old_page,
                                   const Page& new_page) {
  for (uint64_t offset = 0; offset < kBlocksPerPage; ++offset) {
    const BlockEntry& old_entry = old_page.at(offset);
    const BlockEntry& new_entry = new_page.at(offset);
    if (old_entry.address == new_entry.address) continue;
    if (old_entry.has_data()) {
      --segment_changes_[geometry_.get_segment(old_entry.address)].live_block_difference;
    }
    if (new_entry.has_data()) {
      SegmentChange& change = segment_changes_[geometry_.get_segment(new_entry.address)];
      ++change.live_block_difference;
      add_to_summary(change.added_blocks,
                     {replica_key, BlockIndex(index * kBlocksPerPage) + offset, new_entry.address});
    }
  }
}

absl::StatusOr<LiveBlockCounts> MapMerger::merge_segments(uint64_t checkpoint_number) {
  LiveBlockCounts counts;
  for (const auto& [segment, change] : segment_changes_) {
    const RowKey key{Table::kSegmentUsage, segment};
    proto::SegmentUsage usage;
    if (absl::Status status = read_row(reader_, key, usage); !status.ok()) return status;
    const int64_t live_blocks = usage.live_blocks() + change.live_block_difference;
    if (live_blocks < 0 || std::cmp_greater(live_blocks, geometry_.segment_blocks)) {
      return absl::DataLossError(
          fmt::format("segment {} would have {} live blocks", segment, live_blocks));
    }
    counts.emplace_back(segment, live_blocks);
    if (live_blocks == 0) {
      if (absl::Status status = delete_segment_rows(segment); !status.ok()) return status;
      continue;
    }
    usage.set_live_blocks(live_blocks);
    put_row(batch_, key, usage);
    if (change.added_blocks.replica_keys_size() > 0) {
      put_row(batch_, {Table::kSegmentSummary, segment, checkpoint_number}, change.added_blocks);
    }
  }
  return counts;
}

absl::Status MapMerger::delete_segment_rows(SegmentIndex segment) {
  delete_row(batch_, {Table::kSegmentUsage, segment});
  proto::SegmentSummary summary;
  return scan_table(reader_, Table::kSegmentSummary, segment, summary, [&](const RowKey& key) {
    delete_row(batch_, key);
    return absl::OkStatus();
  });
}

}  // namespace remora::store
