#include "store/map_merger.h"

#include <algorithm>

#include "base/status_macros.h"
#include "store/segment_summary.h"

namespace remora::store {
namespace {

using BlockIterator = decltype(MapDelta::blocks)::const_iterator;
using ChunkIterator = decltype(MapDelta::chunks)::const_iterator;

// About this many pages are read together.
constexpr size_t kMaxPendingPages = 4096;

ChunkIndex find_changed_chunk(const MapDelta& delta, BlockIterator block, ChunkIterator change) {
  return std::min(block == delta.blocks.end() ? kNoChunk : get_chunk(block->first),
                  change == delta.chunks.end() ? kNoChunk : change->first);
}

}  // namespace

// One checkpoint's merge.
class MapMerger::Merge {
 public:
  Merge(MapMerger& merger, MapReader& reader, MapBatch& batch)
      : merger_(merger),
        geometry_(merger.geometry_),
        rows_(merger.rows_),
        reader_(reader),
        batch_(batch) {}

  absl::Status add_delta(ReplicaKey replica_key, const MapDelta& delta) {
    BlockIterator block = delta.blocks.begin();
    ChunkIterator change = delta.chunks.begin();
    for (ChunkIndex chunk; (chunk = find_changed_chunk(delta, block, change)) != kNoChunk;) {
      const bool has_change = change != delta.chunks.end() && change->first == chunk;
      add_chunk(replica_key, chunk, has_change ? &(change++)->second : nullptr, block,
                delta.blocks.end());
      if (pages_.size() < kMaxPendingPages) continue;
      REMORA_RETURN_IF_ERROR(merge_pending_pages());
    }
    return absl::OkStatus();
  }

  absl::Status merge_pending_pages() {
    // Cached pages go first, since storing a page may evict another.
    std::erase_if(pages_, [this](const PendingPage& pending) { return merge_if_known(pending); });
    std::vector<PageId> ids(pages_.size());
    std::ranges::transform(pages_, ids.begin(), &PendingPage::id);
    absl::Status status =
        read_pages(reader_, geometry_, ids, [this](size_t index, const Page& page) {
          merge_page(pages_[index], cache_page(pages_[index].id, page));
        });
    for (const PendingChunk& chunk : chunks_) {
      if (chunk.summary != chunk.old_summary)
        rows_.set_summary(chunk.replica_key, chunk.index, chunk.summary);
    }
    pages_.clear();
    chunks_.clear();
    return status;
  }

  absl::StatusOr<LiveBlockCounts> merge_segments(uint64_t checkpoint_number) {
    LiveBlockCounts counts;
    for (const auto& [segment, difference] : live_block_differences_) {
      const std::vector<uint32_t>& old_counts = rows_.get_segment_blocks();
      const int64_t live_blocks =
          (segment < old_counts.size() ? old_counts[segment] : 0) + difference;
      if (live_blocks < 0 || std::cmp_greater(live_blocks, geometry_.segment_blocks)) {
        return absl::DataLossError(
            fmt::format("segment {} would have {} live blocks", segment, live_blocks));
      }
      counts.emplace_back(segment, live_blocks);
      rows_.set_segment_blocks(segment, live_blocks);
      if (live_blocks > 0) continue;
      REMORA_RETURN_IF_ERROR(delete_summaries(segment));
    }
    for (const auto& [segment, summary] : added_blocks_) {
      put_row(batch_, {Table::kSegmentSummary, segment, checkpoint_number}, summary);
    }
    return counts;
  }

 private:
  struct PendingChunk {
    ReplicaKey replica_key = 0;
    ChunkIndex index;
    ChunkSummary old_summary;
    ChunkSummary summary;
    bool is_dropped = false;
  };
  struct PendingPage {
    PageId id;
    size_t chunk_index = 0;  // In `chunks_`.
    BlockIterator begin;     // Its entries in the delta.
    BlockIterator end;
  };

  // Advances `block` past the chunk. `change` may be null.
  void add_chunk(ReplicaKey replica_key, ChunkIndex index, const ChunkChange* change,
                 BlockIterator& block, BlockIterator end) {
    const ChunkSummary old_summary = rows_.get_summary(replica_key, index);
    const bool is_dropped = change != nullptr && change->is_dropped;
    ChunkSummary summary = is_dropped ? ChunkSummary() : old_summary;
    if (change != nullptr) {
      summary.zero_version = std::max(summary.zero_version, change->zero_version);
      summary.max_version = std::max(summary.max_version, summary.zero_version);
    }
    const PageIndex first_page = get_page(get_first_block(index));
    for (PageIndex page = first_page; page < first_page + kPagesPerChunk; ++page) {
      const BlockIterator begin = block;
      for (; block != end && get_page(block->first) == page; ++block) {
        summary.max_version = std::max(summary.max_version, block->second.version);
      }
      if (begin != block ||
          (change != nullptr && (old_summary.page_mask & get_page_bit(page)) != 0)) {
        pages_.push_back({{replica_key, page}, chunks_.size(), begin, block});
      }
    }
    chunks_.push_back({replica_key, index, old_summary, summary, is_dropped});
  }

  bool merge_if_known(const PendingPage& pending) {
    if ((chunks_[pending.chunk_index].old_summary.page_mask & get_page_bit(pending.id.index)) ==
        0) {
      merge_page(pending, cache_page(pending.id, Page()));
      return true;
    }
    const std::unique_ptr<CachedPage>& cached = merger_.get_cache_slot(pending.id);
    if (cached == nullptr || cached->id != pending.id) return false;
    merge_page(pending, cached->page);
    return true;
  }

  Page& cache_page(const PageId& id, const Page& page) {
    std::unique_ptr<CachedPage>& cached = merger_.get_cache_slot(id);
    if (cached == nullptr) cached = std::make_unique<CachedPage>();
    cached->id = id;
    return cached->page = page;
  }

  // Changes `page` from its old content to its new one.
  void merge_page(const PendingPage& pending, Page& page) {
    PendingChunk& chunk = chunks_[pending.chunk_index];
    const Sequence zero_version = chunk.summary.zero_version;
    uint64_t changed_mask = 0;
    const auto replace_entry = [&](uint64_t offset, const BlockEntry& entry) {
      if (entry == page.at(offset)) return;
      count_replacement(pending.id, offset, page.at(offset).address, entry.address);
      page.at(offset) = entry;
      changed_mask |= 1ULL << offset;
    };
    if (chunk.is_dropped || zero_version != chunk.old_summary.zero_version) {
      for (uint64_t offset = 0; offset < kBlocksPerPage; ++offset) {
        if (chunk.is_dropped || page.at(offset).version <= zero_version) replace_entry(offset, {});
      }
    }
    for (const auto& [block, newer] : std::ranges::subrange(pending.begin, pending.end)) {
      const uint64_t offset = block.value() % kBlocksPerPage;
      BlockEntry entry = page.at(offset);
      merge_entry(entry, newer);
      if (entry.version > zero_version) replace_entry(offset, entry);
    }
    chunk.summary.page_mask &= ~get_page_bit(pending.id.index);
    if (write_page(batch_, pending.id, page, changed_mask))
      chunk.summary.page_mask |= get_page_bit(pending.id.index);
  }

  void count_replacement(const PageId& id, uint64_t offset, Address old_address,
                         Address new_address) {
    if (old_address == new_address) return;
    if (old_address != Address()) --live_block_differences_[geometry_.get_segment(old_address)];
    if (new_address != Address()) {
      const SegmentIndex segment = geometry_.get_segment(new_address);
      ++live_block_differences_[segment];
      add_to_summary(added_blocks_[segment], geometry_,
                     {id.replica_key, BlockIndex(id.index * kBlocksPerPage) + offset, new_address});
    }
    rows_.add_replica_blocks(
        id.replica_key, (new_address != Address() ? 1 : 0) - (old_address != Address() ? 1 : 0));
  }

  absl::Status delete_summaries(SegmentIndex segment) {
    proto::SegmentSummary summary;
    return scan_table(reader_, Table::kSegmentSummary, segment, summary, [&](const RowKey& key) {
      delete_row(batch_, key);
      return absl::OkStatus();
    });
  }

  MapMerger& merger_;
  const Geometry& geometry_;
  ResidentRows& rows_;
  MapReader& reader_;
  MapBatch& batch_;
  std::vector<PendingChunk> chunks_;
  std::vector<PendingPage> pages_;
  absl::btree_map<SegmentIndex, int64_t> live_block_differences_;
  std::map<SegmentIndex, proto::SegmentSummary> added_blocks_;
};

MapMerger::MapMerger(const Geometry& geometry, uint64_t cache_bytes)
    : geometry_(geometry), cache_(std::max<uint64_t>(cache_bytes / sizeof(CachedPage), 1)) {}

absl::StatusOr<LiveBlockCounts> MapMerger::merge_deltas(Deltas deltas, uint64_t checkpoint_number,
                                                        MapReader& reader, MapBatch& batch) {
  Merge merge(*this, reader, batch);
  for (const auto& [replica_key, delta] : deltas) {
    REMORA_RETURN_IF_ERROR(merge.add_delta(replica_key, *delta));
  }
  REMORA_RETURN_IF_ERROR(merge.merge_pending_pages());
  absl::StatusOr<LiveBlockCounts> counts = merge.merge_segments(checkpoint_number);
  if (counts.ok()) rows_.write_rows(batch, checkpoint_number);
  return counts;
}

std::unique_ptr<MapMerger::CachedPage>& MapMerger::get_cache_slot(const PageId& id) {
  constexpr uint64_t kReplicaStride = 0x9e3779b97f4a7c15;
  return cache_[((id.replica_key * kReplicaStride) + id.index) % cache_.size()];
}

}  // namespace remora::store
