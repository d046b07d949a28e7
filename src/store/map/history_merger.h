#pragma once

#include <map>

#include "store/format/segment_summary.h"
#include "store/format/version_runs.h"

namespace remora::store {

// What a checkpoint needs to merge one replica's history. It updates all fields but the first.
struct ReplicaHistory {
  SnapshotSet snapshots;
  // The *sweep* visits each history row, to free the versions of deleted snapshots. It continues at
  // this chunk. kNoChunk if none is running.
  ChunkIndex sweep_chunk = kNoChunk;
  uint64_t retained_block_count = 0;  // The entries with data in the history rows.
  // Divides that count by version. A key is the end of a snapshot interval, present or former.
  std::map<Sequence, uint64_t> interval_block_counts;

  // These two count an entry with data and that version.
  void add_retained_block(Sequence version);
  void remove_retained_block(Sequence version);
};

// What the merge of one chunk's pages leaves to its history.
struct HistoryChange {
  // A version that is not current.
  struct Candidate {
    BlockIndex block;
    BlockEntry entry;
    // Of equal versions, the one with the later source wins. All but kDelta count as live.
    enum class Source : uint8_t { kHistory, kPage, kDelta } source = Source::kHistory;
  };

  ReplicaKey replica_key = 0;
  ChunkIndex chunk;
  ReplicaHistory* replica = nullptr;
  const MapDelta* delta = nullptr;
  ChunkSummary old_summary;
  bool is_dropped = false;
  bool is_swept = false;
  // False if the delta only adds entries above all versions of the chunk. No zero range can then
  // supersede a candidate, and `zeros` is incomplete.
  bool needs_zeros = false;
  VersionRuns zeros;  // The old zero page and the new zero extent.
  std::vector<Candidate> candidates;
  // The new content of the merged pages, which include each one whose history can change.
  std::array<RunList, kPagesPerChunk> pages;
  uint32_t moved_pages = 0;   // Those with a move that matched no current entry.
  uint32_t history_mask = 0;  // The result.
};

// Decides, in one checkpoint, which versions the history rows keep, and frees the others. Each live
// address belongs to exactly one entry, in a page or in a history row.
//
// A write in stream order only appends to a row. The row is read if a version in it may be
// replaced, superseded, moved or freed.
class HistoryMerger {
 public:
  HistoryMerger(const Geometry& geometry, ResidentRows& rows, SegmentChanges& segment_changes,
                MapReader& reader, MapBatch& batch)
      : geometry_(geometry),
        rows_(rows),
        segment_changes_(segment_changes),
        reader_(reader),
        batch_(batch) {}

  absl::Status merge_changes(std::span<HistoryChange* const> changes);
  // Returns the work (block_map.h) of the entries in swept rows since the last call.
  uint64_t take_sweep_work() { return std::exchange(sweep_work_, 0); }

 private:
  using Candidate = HistoryChange::Candidate;
  using Source = Candidate::Source;

  // `rows` are those of the pages in `read_mask`, in the order of their bits.
  void merge_chunk(HistoryChange& change, uint32_t read_mask, std::span<const VersionRuns> rows);
  // Leaves all zero ranges of the chunk in `change.zeros`, resolved.
  void merge_zeros(HistoryChange& change, const VersionRuns& old_row);
  // `old_row` is null if it exists but was not read.
  void merge_page(HistoryChange& change, PageIndex page, std::vector<Candidate> candidates,
                  const VersionRuns* old_row);
  // Accounts for a candidate that now has `new_address`, which is zero if it is not kept.
  void count_candidate(const HistoryChange& change, const Candidate& candidate,
                       Address new_address);

  const Geometry& geometry_;
  ResidentRows& rows_;
  SegmentChanges& segment_changes_;
  MapReader& reader_;
  MapBatch& batch_;
  uint64_t sweep_work_ = 0;
};

}  // namespace remora::store
