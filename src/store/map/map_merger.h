#pragma once

#include "store/format/segment_summary.h"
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
// block is still live. It writes only the changed entries.
class MapMerger {
 public:
  using Deltas = std::span<const std::pair<ReplicaKey, const MapDelta*>>;

  MapMerger(const Geometry& geometry, uint64_t cache_bytes)
      : geometry_(geometry), cache_(cache_bytes) {}

  ResidentRows& get_resident_rows() { return rows_; }
  // `deltas` ascend by key.
  absl::StatusOr<MergeResult> merge_deltas(Deltas deltas, const proto::StoreCheckpoint& checkpoint,
                                           MapReader& reader, MapBatch& batch);

 private:
  class Merge;

  Geometry geometry_;
  ResidentRows rows_;
  PageLru cache_;  // Write-through, so that a working set that fits needs no reads.
};

}  // namespace remora::store
