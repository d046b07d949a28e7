#pragma once

#include <map>

#include "store/map_rows.h"

namespace remora::store {

using LiveBlockCounts = std::vector<std::pair<SegmentIndex, uint32_t>>;

// Merges deltas into the rows of the map database. Runs inside a checkpoint's update job.
class MapMerger {
 public:
  MapMerger(const Geometry& geometry, MapReader& reader, MapBatch& batch)
      : geometry_(geometry), reader_(reader), batch_(batch) {}

  // At most once per replica.
  absl::Status merge_delta(ReplicaKey replica_key, const MapDelta& delta);
  // Writes the usage and summary of each segment that gained or lost blocks.
  absl::StatusOr<LiveBlockCounts> merge_segments(uint64_t checkpoint_number);

 private:
  struct SegmentChange {
    int64_t live_block_difference = 0;
    proto::SegmentSummary added_blocks;
  };

  absl::Status merge_group(ReplicaKey replica_key, const MapDelta& delta, GroupIndex index);
  absl::Status merge_chunk(ReplicaKey replica_key, const MapDelta& delta, ChunkIndex chunk,
                           ChunkSummary& summary);
  void count_replacements(ReplicaKey replica_key, PageIndex index, const Page& old_page,
                          const Page& new_page);
  absl::Status delete_segment_rows(SegmentIndex segment);

  Geometry geometry_;
  MapReader& reader_;
  MapBatch& batch_;
  std::map<SegmentIndex, SegmentChange> segment_changes_;
};

}  // namespace remora::store
