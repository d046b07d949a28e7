#include "store/map/version_query.h"

#include "base/status_macros.h"
#include "store/format/history_rows.h"

namespace remora::store {
namespace {

// A prefix ends at this cost, of which a chunk summary has one, or after kMaxRunCount stored runs.
constexpr uint64_t kMaxCost = 1024;
constexpr uint64_t kPageCost = 31;
// It mostly has one run, of a discard that spans many chunks.
constexpr uint64_t kZeroPageCost = 3;
constexpr size_t kMaxRunCount = kBlocksPerChunk;
// The rows of consecutive chunks are read together, until they are this many.
constexpr size_t kMinBatchPageCount = kPagesPerChunk;

}  // namespace

VersionQuery::VersionQuery(ReplicaKey replica_key, const BlockMap& map, SnapshotSet snapshots,
                           VersionFilter filter)
    : replica_key_(replica_key),
      merge_count_(map.get_merge_count()),
      initial_snapshots_(std::move(snapshots)),
      filter_(std::move(filter)),
      end_block_(filter_.blocks.get_end()) {
  select_chunks(map);
}

void VersionQuery::select_chunks(const BlockMap& map) {
  uint64_t cost = 0;
  for (const auto& [begin, end] : filter_.blocks.intervals()) {
    for (ChunkIndex chunk = map.find_written_chunk(get_chunk(begin)); chunk <= get_chunk(end - 1);
         chunk = map.find_written_chunk(chunk + 1)) {
      const BlockIndex origin = get_first_block(chunk);
      const BlockIndex first_block = std::max(begin, origin);
      if (filter_.accepts_prefix && ++cost > kMaxCost) {
        end_block_ = first_block;
        return;
      }
      if (map.get_summary(chunk).max_version < filter_.min_version) continue;
      const uint32_t requested_pages =
          kZeroPageBit |
          get_overlapped_pages(first_block - origin, std::min(end - origin, kBlocksPerChunk));
      const uint32_t page_mask =
          map.get_version_page_mask(chunk, filter_.min_version) & requested_pages;
      if (chunks_.empty() || chunks_.back().index != chunk) chunks_.push_back({.index = chunk});
      chunks_.back().page_mask |= page_mask;
      cost += page_mask == kZeroPageBit ? kZeroPageCost : kPageCost * std::popcount(page_mask);
    }
  }
}

absl::Status VersionQuery::read_rows(MapReader& reader, const PageStorage& pages,
                                     const Geometry& geometry) {
  size_t remaining_count = filter_.accepts_prefix ? kMaxRunCount : SIZE_MAX;
  for (std::span<Chunk> unread = chunks_; !unread.empty();) {
    std::vector<PageId> ids;
    std::vector<size_t> chunk_indexes;  // In `unread`, for each of `ids`.
    size_t count = 0;
    for (; count < unread.size() && ids.size() < kMinBatchPageCount; ++count) {
      for (uint32_t mask = unread[count].page_mask; mask != 0; mask &= mask - 1) {
        ids.push_back({replica_key_, get_lowest_page(unread[count].index, mask)});
        chunk_indexes.push_back(count);
      }
    }
    const auto add_page = [&](size_t index, const RunList& page) {
      append_page_runs(unread[chunk_indexes[index]].runs, ids[index].index, page);
    };
    REMORA_RETURN_IF_ERROR(pages.read_pages(reader, ids, add_page));
    REMORA_ASSIGN_OR_RETURN(const auto rows, read_history_rows(reader, geometry, ids));
    for (size_t index = 0; index < ids.size(); ++index)
      std::ranges::copy(rows[index], std::back_inserter(unread[chunk_indexes[index]].runs));
    for (Chunk& chunk : unread.first(count)) {
      chunk.runs = filter_runs(chunk.runs);
      if (chunk.runs.size() >= remaining_count) {
        end_block_ = chunk.runs[remaining_count - 1].end;
        std::erase_if(chunk.runs, [&](const VersionRun& run) { return run.begin >= end_block_; });
        return absl::OkStatus();
      }
      remaining_count -= chunk.runs.size();
    }
    unread = unread.subspan(count);
  }
  return absl::OkStatus();
}

std::optional<FoundVersions> VersionQuery::take_result(const BlockMap& map,
                                                       const SnapshotSet& snapshots) {
  if (map.get_merge_count() != merge_count_ || snapshots != initial_snapshots_) return std::nullopt;
  FoundVersions found{.end_block = end_block_};
  for (Chunk& chunk : chunks_) {
    if (get_first_block(chunk.index) >= end_block_) break;
    map.apply_unmerged_changes(chunk.index, chunk.runs);
    std::ranges::copy(filter_runs(chunk.runs), std::back_inserter(found.runs));
  }
  return found;
}

VersionRuns VersionQuery::filter_runs(const VersionRuns& runs) const {
  const auto intervals = filter_.blocks.intervals();
  VersionRuns selected;
  for (const auto& [begin, run_end, entry] : runs) {
    const BlockIndex end = std::min(run_end, end_block_);
    if (begin >= end || entry.version < filter_.min_version ||
        entry.version > filter_.snapshot.value_or(kEndOfStream)) {
      continue;
    }
    for (auto interval = std::ranges::upper_bound(intervals, begin, {}, &BlockSet::Interval::end);
         interval != intervals.end() && interval->begin < end; ++interval) {
      selected.push_back({std::max(begin, interval->begin), std::min(end, interval->end), entry});
    }
  }
  return filter_.snapshot ? resolve_runs(selected, {}) : resolve_runs(selected, initial_snapshots_);
}

}  // namespace remora::store
