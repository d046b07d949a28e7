// Several versions of a range of blocks, and the rule that selects those to keep.
#pragma once

#include <vector>

#include "store/contract/snapshot_set.h"
#include "store/format/map_types.h"

namespace remora::store {

// A run with data has one block.
struct VersionRun {
  BlockIndex begin;
  BlockIndex end;
  BlockEntry entry;

  std::pair<BlockIndex, Sequence> get_key() const { return {begin, entry.version}; }
  bool operator==(const VersionRun&) const = default;
};

// Runs are *resolved* if they ascend by key, and any two have equal or disjoint ranges.
using VersionRuns = std::vector<VersionRun>;

// Returns the block from which the offsets of a page or a zero page count.
constexpr BlockIndex get_page_origin(PageIndex page) {
  return page >= kFirstZeroPage ? get_first_block(ChunkIndex(page - kFirstZeroPage))
                                : BlockIndex(page * kBlocksPerPage);
}

void append_page_runs(VersionRuns& runs, PageIndex index, const RunList& page);
// Appends the zero extent under the whole chunk, unless `zero_version` is zero.
void append_zero_extent(VersionRuns& runs, ChunkIndex chunk, Sequence zero_version);
// Appends the zero runs and the retained zero ranges that `delta` has in `chunk`.
void append_delta_zeros(VersionRuns& runs, ChunkIndex chunk, const MapDelta& delta);

// Sorts by key, and keeps only the last of the runs with equal keys.
VersionRuns sort_runs(const VersionRuns& runs);
// Returns each block's highest version in each interval of `snapshots`, resolved. Of equal versions
// the later in `runs` wins, as in merge_entry().
VersionRuns resolve_runs(const VersionRuns& runs, const SnapshotSet& snapshots);
// Joins adjacent runs with equal entries. The result ascends by key.
VersionRuns coalesce_runs(VersionRuns runs);

// These two require resolved runs.
// Returns the runs that include `block`, by ascending version.
std::span<const VersionRun> find_block_versions(const VersionRuns& runs, BlockIndex block);
// Returns the highest version of `block` up to `max_version`, or an empty entry.
BlockEntry find_entry(const VersionRuns& runs, BlockIndex block, Sequence max_version);

}  // namespace remora::store
