#pragma once

#include <map>

#include "store/resident_rows.h"

namespace remora::store {

using LiveBlockCounts = std::vector<std::pair<SegmentIndex, uint32_t>>;

// Merges deltas into the rows of the map database. Belongs to the checkpoints' update jobs, and
// must not be used again after an error.
//
// It reads each page that it changes, because the segment of an overwritten block loses a live
// block. It writes only the changed entries.
class MapMerger {
 public:
  using Deltas = std::span<const std::pair<ReplicaKey, const MapDelta*>>;

  MapMerger(const Geometry& geometry, uint64_t cache_bytes);

  ResidentRows& get_resident_rows() { return rows_; }
  // `deltas` ascend by key. Returns the counts of the segments that gained or lost blocks.
  absl::StatusOr<LiveBlockCounts> merge_deltas(Deltas deltas, uint64_t checkpoint_number,
                                               MapReader& reader, MapBatch& batch);

 private:
  class Merge;
  struct CachedPage {
    PageId id;
    Page page;
  };

  std::unique_ptr<CachedPage>& get_cache_slot(const PageId& id);

  Geometry geometry_;
  ResidentRows rows_;
  // Direct-mapped and write-through, so that a working set that fits needs no reads.
  std::vector<std::unique_ptr<CachedPage>> cache_;
};

}  // namespace remora::store
