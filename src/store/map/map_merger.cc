#include "store/map/map_merger.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "base/status_macros.h"

namespace remora::store {
namespace {

using Source = HistoryChange::Candidate::Source;
using BlockRange = std::ranges::subrange<decltype(MapDelta::blocks)::const_iterator>;
using MoveRange = std::ranges::subrange<decltype(MapDelta::moves)::const_iterator>;
using ChangeRange = std::ranges::subrange<decltype(MapDelta::chunks)::const_iterator>;

// About this many pages are read together. Their blocks fit in the processor's cache.
constexpr size_t kMaxPendingPages = 256;
// The work of a swept row is known only once it is read, so a sweep overshoots by about this many.
constexpr size_t kMaxPendingSweptRows = 64;
const ChunkChange kNoChange;

BlockIndex get_block(BlockIndex block) { return block; }
BlockIndex get_block(ChunkIndex chunk) { return get_first_block(chunk); }
BlockIndex get_block(const std::pair<BlockIndex, Address>& source) { return source.first; }

template <class Range>
ChunkIndex get_next_chunk(const Range& range) {
  return range.empty() ? kNoChunk : get_chunk(get_block(range.front().first));
}

// Removes the leading elements of `range` that are in `page`, and returns them.
template <class Range>
Range take_page(Range& range, PageIndex page) {
  const auto begin = range.begin();
  while (!range.empty() && get_page(get_block(range.front().first)) == page) range.advance(1);
  return {begin, range.begin()};
}

}  // namespace

// One checkpoint's merge.
class MapMerger::Merge {
 public:
  Merge(MapMerger& merger, MapReader& reader, MapBatch& batch)
      : geometry_(merger.geometry_),
        storage_(merger.storage_),
        rows_(merger.rows_),
        reader_(reader),
        batch_(batch),
        segment_changes_(geometry_),
        history_merger_(geometry_, rows_, segment_changes_, reader, batch) {}

  // A running sweep advances by at least one chunk, until it has done `max_sweep_work`.
  absl::Status add_delta(const ReplicaDelta& replica, uint64_t max_sweep_work) {
    const MapDelta& delta = *replica.delta;
    BlockRange blocks(delta.blocks.begin(), delta.blocks.end());
    MoveRange moves(delta.moves.begin(), delta.moves.end());
    ChangeRange changes(delta.chunks.begin(), delta.chunks.end());
    ChunkIndex& sweep_chunk = replica.history->sweep_chunk;
    if (sweep_chunk != kNoChunk) sweep_chunk = rows_.find_history_chunk(replica.key, sweep_chunk);
    const uint64_t end_sweep_work = sweep_work_ + max_sweep_work;
    while (true) {
      const ChunkIndex swept_chunk = sweep_work_ <= end_sweep_work ? sweep_chunk : kNoChunk;
      const ChunkIndex chunk = std::min(
          {get_next_chunk(blocks), get_next_chunk(moves), get_next_chunk(changes), swept_chunk});
      if (chunk == kNoChunk) return absl::OkStatus();
      const ChangeRange change = take_page(changes, get_page(get_first_block(chunk)));
      add_chunk(replica, chunk, change.empty() ? kNoChange : change.front().second,
                chunk == swept_chunk, blocks, moves);
      if (chunk == swept_chunk) sweep_chunk = rows_.find_history_chunk(replica.key, chunk + 1);
      if (std::max(pages_.size(), chunks_.size()) >= kMaxPendingPages ||
          swept_row_count_ >= kMaxPendingSweptRows) {
        REMORA_RETURN_IF_ERROR(merge_pending_chunks());
      }
    }
  }

  absl::StatusOr<MergeResult> finish(proto::StoreCheckpoint& checkpoint) {
    REMORA_RETURN_IF_ERROR(merge_pending_chunks());
    REMORA_ASSIGN_OR_RETURN(
        result_.live_counts,
        segment_changes_.write_rows(rows_, has_old_summaries(checkpoint), reader_, batch_));
    rows_.write_rows(batch_, checkpoint.number());
    REMORA_RETURN_IF_ERROR(storage_.finish_checkpoint(reader_, rows_, batch_, checkpoint));
    return std::move(result_);
  }

 private:
  struct PendingChunk {
    ReplicaKey replica_key = 0;
    ChunkIndex index;
    const ChunkChange* change = nullptr;
    ChunkSummary old_summary;
    ChunkSummary summary;
    RunList zero_runs;  // Empty if they can hide no entry of the pending pages.
    std::unique_ptr<HistoryChange> history;  // Null if no version can be retained.

    // Returns the address that `entry` frees by leaving its page; zero if the history decides.
    Address displace_entry(BlockIndex block, const BlockEntry& entry) const {
      if (!history) return entry.address;
      history->candidates.push_back({block, entry, Source::kPage});
      return {};
    }

    bool hides_entry(BlockIndex block, const BlockEntry& entry) const {
      return entry.version <=
             std::max(summary.zero_version, zero_runs.get_entry(get_chunk_offset(block)).version);
    }
  };
  struct PendingPage {
    PageId id;
    size_t chunk_index = 0;  // In `chunks_`.
    BlockRange blocks;
    MoveRange moves;
  };
  using MergeFunction = void (Merge::*)(const PendingPage&, RunList&);

  // Takes the chunk's elements of `blocks` and `moves`.
  void add_chunk(const ReplicaDelta& replica, ChunkIndex index, const ChunkChange& change,
                 bool is_swept, BlockRange& blocks, MoveRange& moves) {
    const ReplicaKey replica_key = replica.key;
    const ChunkSummary old_summary = rows_.get_summary(replica_key, index);
    ChunkSummary summary = change.is_dropped ? ChunkSummary() : old_summary;
    summary.zero_version = std::max(summary.zero_version, change.zero_version);
    summary.max_version = std::max(summary.max_version, summary.zero_version);
    for (const RunList::Run& run : change.zero_runs.get_runs()) {
      summary.max_version = std::max(summary.max_version, run.entry.version);
    }
    const uint32_t zeroed_pages = change.is_dropped || change.zero_version != Sequence()
                                      ? kAllPages
                                      : get_overlapped_pages(change.zero_runs);
    const uint32_t needed_pages =
        old_summary.page_mask & (zeroed_pages | (is_swept ? old_summary.history_mask : 0));
    bool may_be_hidden = false;
    const PageIndex first_page = get_page(get_first_block(index));
    for (PageIndex page = first_page; page < first_page + kPagesPerChunk; ++page) {
      PendingPage pending{
          {replica_key, page}, chunks_.size(), take_page(blocks, page), take_page(moves, page)};
      for (const auto& [block, entry] : pending.blocks) {
        summary.max_version = std::max(summary.max_version, entry.version);
        may_be_hidden |= entry.version <= old_summary.max_version;
      }
      if (!pending.blocks.empty() || !pending.moves.empty() ||
          (needed_pages & get_page_bit(page)) != 0) {
        pages_.push_back(pending);
      }
    }
    const PageIndex zero_page = get_zero_page(index);
    PendingChunk chunk{replica_key, index, &change, old_summary, summary, {}, {}};
    bool needs_zeros = zeroed_pages != 0 || may_be_hidden;
    if (!replica.history->snapshots.empty() || old_summary.history_mask != 0) {
      add_history_change(replica, chunk, is_swept, needs_zeros);
      needs_zeros = chunk.history->needs_zeros;
    }
    if (!change.zero_runs.empty() || (old_summary.has_page(zero_page) && needs_zeros)) {
      zero_pages_.push_back({.id = {replica_key, zero_page}, .chunk_index = chunks_.size()});
    }
    chunks_.push_back(std::move(chunk));
  }

  void add_history_change(const ReplicaDelta& replica, PendingChunk& chunk, bool is_swept,
                          bool needs_zeros) {
    chunk.history =
        std::make_unique<HistoryChange>(HistoryChange{.replica_key = replica.key,
                                                      .chunk = chunk.index,
                                                      .replica = replica.history,
                                                      .delta = replica.delta,
                                                      .old_summary = chunk.old_summary,
                                                      .is_dropped = chunk.change->is_dropped,
                                                      .is_swept = is_swept});
    HistoryChange& history = *history_changes_.emplace_back(chunk.history.get());
    for (const auto& [key, entry] : find_retained(replica.delta->retained_blocks, chunk.index)) {
      history.candidates.push_back({key.first, entry, Source::kDelta});
    }
    history.needs_zeros = needs_zeros || is_swept || !history.candidates.empty();
    append_zero_extent(history.zeros, chunk.index, chunk.summary.zero_version);
    if (!is_swept) return;
    const int row_count = std::popcount<uint64_t>(chunk.old_summary.history_mask);
    swept_row_count_ += row_count;
    sweep_work_ += kPageWork * row_count;
  }

  absl::Status merge_pending_chunks() {
    REMORA_RETURN_IF_ERROR(merge_pages(zero_pages_, &Merge::merge_zero_page));
    REMORA_RETURN_IF_ERROR(merge_pages(pages_, &Merge::merge_page));
    REMORA_RETURN_IF_ERROR(history_merger_.merge_changes(std::exchange(history_changes_, {})));
    sweep_work_ += history_merger_.take_sweep_work();
    swept_row_count_ = 0;
    for (PendingChunk& chunk : chunks_) {
      ChunkSummary& summary = chunk.summary;
      if (chunk.history) summary.history_mask = chunk.history->history_mask;
      if (summary != chunk.old_summary) rows_.set_summary(chunk.replica_key, chunk.index, summary);
      if (!summary.has_data() && summary.max_version != Sequence()) {
        result_.emptied_chunks.emplace_back(chunk.replica_key, chunk.index);
      }
    }
    chunks_.clear();
    return storage_.flush_pages(reader_);
  }

  // Calls `merge` to change each page from its old content to its new one, and clears `pages`.
  absl::Status merge_pages(std::vector<PendingPage>& pages, MergeFunction merge) {
    std::erase_if(pages, [&](const PendingPage& pending) {
      if (chunks_[pending.chunk_index].old_summary.has_page(pending.id.index)) return false;
      RunList page;
      (this->*merge)(pending, page);
      return true;
    });
    std::vector<PageId> ids(pages.size());
    std::ranges::transform(pages, ids.begin(), &PendingPage::id);
    absl::Status status = storage_.read_pages(
        reader_, ids, [&](size_t index, RunList page) { (this->*merge)(pages[index], page); });
    pages.clear();
    return status;
  }

  void merge_zero_page(const PendingPage& pending, RunList& page) {
    PendingChunk& chunk = chunks_[pending.chunk_index];
    if (!chunk.change->is_dropped) chunk.zero_runs = page;
    if (chunk.history) append_page_runs(chunk.history->zeros, pending.id.index, chunk.zero_runs);
    chunk.zero_runs.merge_runs(chunk.change->zero_runs);
    chunk.zero_runs.erase_runs(
        [&](const RunList::Run& run) { return run.entry.version <= chunk.summary.zero_version; });
    if (page != chunk.zero_runs) storage_.write_page(batch_, pending.id, page = chunk.zero_runs);
    chunk.summary.set_page(pending.id.index, page);
  }

  void merge_page(const PendingPage& pending, RunList& page) {
    PendingChunk& chunk = chunks_[pending.chunk_index];
    bool is_changed = false;
    const auto record_change = [&](BlockIndex block, Address old_address, const BlockEntry& entry) {
      count_replacement(chunk.replica_key, block, old_address, entry);
      is_changed = true;
    };
    if (chunk.change != &kNoChange) {
      page.erase_runs([&](const RunList::Run& run) {
        const BlockIndex block((pending.id.index * kBlocksPerPage) + run.begin);
        if (!chunk.change->is_dropped && !chunk.hides_entry(block, run.entry)) return false;
        record_change(block, chunk.displace_entry(block, run.entry), {});
        return true;
      });
    }
    for (const auto& [block, entry] : pending.blocks) {
      const BlockEntry old = page.get_entry(get_page_offset(block));
      if (entry == old) continue;
      if (entry.version < old.version || chunk.hides_entry(block, entry)) {
        if (chunk.history) chunk.history->candidates.push_back({block, entry, Source::kDelta});
        continue;
      }
      record_change(block, chunk.displace_entry(block, old), entry);
      page.set_entry(get_page_offset(block), entry);
    }
    for (const auto& [source, to] : pending.moves) {
      const auto [block, from] = source;
      if (page.move_block(get_page_offset(block), from, to)) {
        record_change(block, from, page.get_entry(get_page_offset(block)));
      } else if (chunk.history) {
        chunk.history->moved_pages |= get_page_bit(pending.id.index);
      }
    }
    if (chunk.history) chunk.history->pages.at(pending.id.index % kPagesPerChunk) = page;
    if (is_changed) storage_.write_page(batch_, pending.id, page);
    chunk.summary.set_page(pending.id.index, page);
  }

  void count_replacement(ReplicaKey replica_key, BlockIndex block, Address old_address,
                         const BlockEntry& entry) {
    if (old_address == entry.address) return;
    const bool had_data = old_address != Address();
    if (had_data) segment_changes_.free_block(old_address);
    if (entry.has_data()) {
      segment_changes_.add_block({replica_key, block, entry.address, entry.checksum});
    }
    if (had_data != entry.has_data()) rows_.add_replica_blocks(replica_key, had_data ? -1 : 1);
  }

  const Geometry& geometry_;
  PageStorage& storage_;
  ResidentRows& rows_;
  MapReader& reader_;
  MapBatch& batch_;
  std::vector<PendingChunk> chunks_;
  std::vector<PendingPage> pages_;
  std::vector<PendingPage> zero_pages_;
  SegmentChanges segment_changes_;
  HistoryMerger history_merger_;
  std::vector<HistoryChange*> history_changes_;  // Of `chunks_`, as is the next.
  size_t swept_row_count_ = 0;
  uint64_t sweep_work_ = 0;
  MergeResult result_;
};

absl::StatusOr<MergeResult> MapMerger::merge_deltas(Deltas deltas,
                                                    proto::StoreCheckpoint& checkpoint,
                                                    MapReader& reader, MapBatch& batch) {
  storage_.begin_checkpoint(checkpoint.number());
  Merge merge(*this, reader, batch);
  const uint64_t sweep_count = std::ranges::count_if(
      deltas, [](const ReplicaDelta& replica) { return replica.history->sweep_chunk != kNoChunk; });
  const uint64_t max_sweep_work = geometry_.max_delta_work / 4 / std::max<uint64_t>(sweep_count, 1);
  for (const ReplicaDelta& replica : deltas) {
    REMORA_RETURN_IF_ERROR(merge.add_delta(replica, max_sweep_work));
  }
  return merge.finish(checkpoint);
}

}  // namespace remora::store
