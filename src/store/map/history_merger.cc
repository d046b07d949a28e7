#include "store/map/history_merger.h"

#include <algorithm>

#include "base/status_macros.h"
#include "store/format/history_rows.h"

namespace remora::store {
namespace {

// About this many rows are read together. One may have a version of each block for each snapshot.
constexpr size_t kMaxPendingRows = 256;
// Examining this many entries is one unit of work, and so is freeing one.
constexpr uint64_t kEntriesPerWork = 8;
const VersionRuns kEmptyRow;

// Returns the pages in which the delta may supersede or replace a version of the history.
uint32_t find_late_pages(const HistoryChange& change) {
  const ChunkSummary& old_summary = change.old_summary;
  uint32_t mask = 0;
  for (const auto& [block, entry, source] : change.candidates) {
    if (source == HistoryChange::Candidate::Source::kDelta &&
        entry.version <= old_summary.max_version) {
      mask |= get_page_bit(get_page(block));
    }
  }
  const ChunkChange* chunk_change = change.delta->find_change(change.chunk);
  if (chunk_change == nullptr) return mask;
  VersionRuns zeros;
  append_delta_zeros(zeros, change.chunk, *change.delta);
  append_zero_extent(zeros, change.chunk, chunk_change->zero_version);
  const BlockIndex origin = get_first_block(change.chunk);
  for (const auto& [begin, end, entry] : zeros) {
    if (entry.version <= old_summary.max_version && entry.version != old_summary.zero_version) {
      mask |= get_overlapped_pages(begin - origin, end - origin);
    }
  }
  return mask;
}

uint32_t get_read_mask(const HistoryChange& change) {
  const uint32_t existing_mask = change.old_summary.history_mask;
  if (change.is_dropped || change.is_swept) return existing_mask;
  return existing_mask &
         (find_late_pages(change) | change.moved_pages | (change.needs_zeros ? kZeroPageBit : 0));
}

void set_history_bit(HistoryChange& change, PageIndex page, bool has_row) {
  change.history_mask &= ~get_page_bit(page);
  if (has_row) change.history_mask |= get_page_bit(page);
}

}  // namespace

void ReplicaHistory::add_retained_block(Sequence version) {
  ++retained_block_count;
  ++interval_block_counts[snapshots.get_interval_end(version)];
}

// A snapshot that the replica has learned late may have split the interval that counts the block.
void ReplicaHistory::remove_retained_block(Sequence version) {
  --retained_block_count;
  const auto has_blocks = [](const auto& interval) { return interval.second != 0; };
  auto interval = std::find_if(interval_block_counts.lower_bound(version),
                               interval_block_counts.end(), has_blocks);
  if (interval != interval_block_counts.end()) --interval->second;
}

absl::Status HistoryMerger::merge_changes(std::span<HistoryChange* const> changes) {
  while (!changes.empty()) {
    std::vector<PageId> ids;
    std::vector<uint32_t> read_masks;
    while (read_masks.size() < changes.size() && ids.size() < kMaxPendingRows) {
      const HistoryChange& change = *changes[read_masks.size()];
      for (uint32_t mask = read_masks.emplace_back(get_read_mask(change)); mask != 0;
           mask &= mask - 1) {
        ids.push_back({change.replica_key, get_lowest_page(change.chunk, mask)});
      }
    }
    REMORA_ASSIGN_OR_RETURN(const auto rows, read_history_rows(reader_, geometry_, ids));
    std::span<const VersionRuns> remaining_rows = rows;
    for (const uint32_t read_mask : read_masks) {
      merge_chunk(*changes.front(), read_mask, remaining_rows.first(std::popcount(read_mask)));
      remaining_rows = remaining_rows.subspan(std::popcount(read_mask));
      changes = changes.subspan(1);
    }
  }
  return absl::OkStatus();
}

void HistoryMerger::merge_chunk(HistoryChange& change, uint32_t read_mask,
                                std::span<const VersionRuns> rows) {
  const auto find_old_row = [&](PageIndex page) -> const VersionRuns* {
    const uint32_t bit = get_page_bit(page);
    if ((read_mask & bit) != 0) return &rows[std::popcount(read_mask & (bit - 1))];
    return change.old_summary.has_history(page) ? nullptr : &kEmptyRow;
  };
  change.history_mask = change.old_summary.history_mask;
  if (change.needs_zeros) merge_zeros(change, *find_old_row(get_zero_page(change.chunk)));
  std::array<std::vector<Candidate>, kPagesPerChunk> candidates;
  uint32_t mask = read_mask & kAllPages;
  for (const Candidate& candidate : change.candidates) {
    candidates.at(get_page(candidate.block) % kPagesPerChunk).push_back(candidate);
    mask |= get_page_bit(get_page(candidate.block));
  }
  for (; mask != 0; mask &= mask - 1) {
    const PageIndex page = get_lowest_page(change.chunk, mask);
    merge_page(change, page, std::move(candidates.at(page % kPagesPerChunk)), find_old_row(page));
  }
}

// A zero range that only data supersedes stays, as it does in a zero page. It occupies no block.
void HistoryMerger::merge_zeros(HistoryChange& change, const VersionRuns& old_row) {
  VersionRuns& zeros = change.zeros;
  if (!change.is_dropped) zeros.insert(zeros.end(), old_row.begin(), old_row.end());
  append_delta_zeros(zeros, change.chunk, *change.delta);
  zeros = resolve_runs(zeros, change.replica->snapshots);
  VersionRuns row;
  for (size_t index = 0; index + 1 < zeros.size(); ++index) {
    if (zeros[index].begin == zeros[index + 1].begin) row.push_back(zeros[index]);
  }
  row = coalesce_runs(std::move(row));
  const PageIndex page = get_zero_page(change.chunk);
  if (row != old_row) write_history_row(batch_, {change.replica_key, page}, row);
  set_history_bit(change, page, !row.empty());
  if (change.is_swept) sweep_work_ += zeros.size() / kEntriesPerWork;
}

void HistoryMerger::merge_page(HistoryChange& change, PageIndex page,
                               std::vector<Candidate> candidates, const VersionRuns* old_row) {
  for (const VersionRun& run : old_row == nullptr ? kEmptyRow : *old_row) {
    candidates.push_back({run.begin, run.entry, Source::kHistory});
  }
  // Descending, so that the next higher version of a block precedes each candidate.
  std::ranges::sort(candidates, std::greater(), [](const Candidate& candidate) {
    return std::tuple(candidate.block, candidate.entry.version, candidate.source);
  });
  const SnapshotSet& snapshots = change.replica->snapshots;
  VersionRuns row;
  VersionRuns patch;
  uint64_t removed_count = 0;
  for (const Candidate& candidate : candidates) {
    auto [block, entry, source] = candidate;
    const Sequence next_version =
        !row.empty() && row.back().begin == block
            ? row.back().entry.version
            : change.pages.at(page % kPagesPerChunk).get_entry(get_page_offset(block)).version;
    const Sequence interval_end = snapshots.get_interval_end(entry.version);
    const bool is_superseded =
        (next_version != Sequence() && next_version <= interval_end) ||
        find_entry(change.zeros, block, interval_end).version >= entry.version;
    if (is_superseded || (change.is_dropped && source != Source::kDelta)) {
      count_candidate(change, candidate, Address());
      if (source == Source::kHistory) ++removed_count;
      continue;
    }
    const auto move = change.delta->moves.find({block, entry.address});
    if (move != change.delta->moves.end()) entry.address = move->second;
    count_candidate(change, candidate, entry.address);
    row.push_back({block, block + 1, entry});
    if (source != Source::kHistory || entry != candidate.entry) patch.push_back(row.back());
  }
  if (old_row == &kEmptyRow ? !row.empty() : removed_count > 0) {
    write_history_row(batch_, {change.replica_key, page}, row);
    set_history_bit(change, page, !row.empty());
  } else if (!patch.empty()) {
    add_history_patch(batch_, {change.replica_key, page}, patch);
  }
  if (change.is_swept) sweep_work_ += removed_count + (candidates.size() / kEntriesPerWork);
}

void HistoryMerger::count_candidate(const HistoryChange& change, const Candidate& candidate,
                                    Address new_address) {
  const Address old_address =
      candidate.source == Source::kDelta ? Address() : candidate.entry.address;
  const int old_count = old_address == Address() ? 0 : 1;
  const int new_count = new_address == Address() ? 0 : 1;
  const int old_retained_count = candidate.source == Source::kHistory ? old_count : 0;
  if (new_count > old_retained_count) change.replica->add_retained_block(candidate.entry.version);
  if (new_count < old_retained_count)
    change.replica->remove_retained_block(candidate.entry.version);
  rows_.add_replica_blocks(change.replica_key, new_count - old_count);
  if (old_address == new_address) return;
  if (old_count > 0) segment_changes_.free_block(old_address);
  if (new_count > 0) {
    segment_changes_.add_block(
        {change.replica_key, candidate.block, new_address, candidate.entry.checksum});
  }
}

}  // namespace remora::store
