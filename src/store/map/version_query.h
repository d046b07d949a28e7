#pragma once

#include "store/map/block_map.h"

namespace remora::store {

struct VersionFilter {
  BlockSet blocks;  // Not empty.
  Sequence min_version;
  // If set, selects only each block's highest version up to it. Otherwise, that of each interval.
  std::optional<Sequence> snapshot;
  bool accepts_prefix = false;  // The work is then bounded.
};

struct FoundVersions {
  VersionRuns runs;      // Resolved.
  BlockIndex end_block;  // Of the prefix; above the first block.
};

// One lookup of current and retained versions, in three steps.
//
// A checkpoint moves a version from a page to a history row at an instant that the event loop
// learns only later. A new page with an old history row would lack that version. So a query uses no
// cached page, and reads each page before its history: it may find a version twice, but never
// misses it.
class VersionQuery {
 public:
  // Selects the rows, on the event loop.
  VersionQuery(ReplicaKey replica_key, const BlockMap& map, SnapshotSet snapshots,
               VersionFilter filter);

  // Runs as a job of the map database.
  absl::Status read_rows(MapReader& reader, const PageStorage& pages, const Geometry& geometry);
  // Returns the versions that `map` has now, on the event loop. Returns nothing if a checkpoint has
  // ended since the construction, because it may have freed the addresses in the rows, or if the
  // snapshots by which they were filtered have changed.
  std::optional<FoundVersions> take_result(const BlockMap& map, const SnapshotSet& snapshots);

  const VersionFilter& get_filter() const { return filter_; }

 private:
  struct Chunk {
    ChunkIndex index;
    uint32_t page_mask = 0;
    VersionRuns runs;
  };

  void select_chunks(const BlockMap& map);
  // Returns the parts of `runs` that pass the filter and lie below `end_block_`, resolved.
  VersionRuns filter_runs(const VersionRuns& runs) const;

  ReplicaKey replica_key_;
  uint64_t merge_count_;
  SnapshotSet initial_snapshots_;
  VersionFilter filter_;
  BlockIndex end_block_;
  std::vector<Chunk> chunks_;  // Ascending.
};

}  // namespace remora::store
