#pragma once

#include "store/map/history_merger.h"
#include "store/page_log/page_storage.h"

namespace remora::store {

struct MergeResult {
  LiveBlockCounts live_counts;  // Of the segments that gained or lost blocks.
  std::vector<std::pair<ReplicaKey, ChunkIndex>> emptied_chunks;
};

// Merges deltas into the pages and the rows of the map. Belongs to the checkpoints' update jobs,
// and must not be used again after an error.
//
// It reads each page in which a block is written, zeroed or moved, counts the blocks that segments
// lose, and writes the page whole. Versions that are not current go to a HistoryMerger, unless the
// chunk can have no history.
class MapMerger {
 public:
  struct ReplicaDelta {
    ReplicaKey key = 0;
    const MapDelta* delta = nullptr;
    ReplicaHistory* history = nullptr;
  };
  using Deltas = std::span<const ReplicaDelta>;

  MapMerger(const Geometry& geometry, PageStorage& storage)
      : geometry_(geometry), storage_(storage) {}

  ResidentRows& get_resident_rows() { return rows_; }
  // `deltas` ascend by key. Records the state of the pages in `checkpoint`.
  absl::StatusOr<MergeResult> merge_deltas(Deltas deltas, proto::StoreCheckpoint& checkpoint,
                                           MapReader& reader, MapBatch& batch);

 private:
  class Merge;

  Geometry geometry_;
  PageStorage& storage_;
  ResidentRows rows_;
};

}  // namespace remora::store
