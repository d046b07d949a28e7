#pragma once

#include "store/format/page_storage.h"
#include "store/map/history_merger.h"
#include "store/map/page_lru.h"

namespace remora::store {

struct MergeResult {
  LiveBlockCounts live_counts;  // Of the segments that gained or lost blocks.
  std::vector<std::pair<ReplicaKey, ChunkIndex>> emptied_chunks;
};

// Merges deltas into the rows of the map database. Belongs to the checkpoints' update jobs, and
// must not be used again after an error.
//
// It reads each page in which a block is written or zeroed, because the segment of the old version
// loses a live block. A move needs no page: the summary of the cleaned segment tells whether the
// block is still live. It writes only the changed entries. Versions that are not current go to a
// HistoryMerger, unless the chunk can have no history.
class MapMerger {
 public:
  struct ReplicaDelta {
    ReplicaKey key = 0;
    const MapDelta* delta = nullptr;
    ReplicaHistory* history = nullptr;
  };
  using Deltas = std::span<const ReplicaDelta>;

  MapMerger(const Geometry& geometry, PageStorage& storage, uint64_t cache_bytes)
      : geometry_(geometry), storage_(storage), cache_(cache_bytes) {}

  ResidentRows& get_resident_rows() { return rows_; }
  // `deltas` ascend by key.
  absl::StatusOr<MergeResult> merge_deltas(Deltas deltas, const proto::StoreCheckpoint& checkpoint,
                                           MapReader& reader, MapBatch& batch);

 private:
  class Merge;

  Geometry geometry_;
  PageStorage& storage_;
  ResidentRows rows_;
  PageLru cache_;  // Write-through, so that a working set that fits needs no reads.
};

}  // namespace remora::store
