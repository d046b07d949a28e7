#pragma once

#include <memory>
#include <optional>
#include <span>

#include "base/chunk_bitmap.h"
#include "store/format/chunk_group.h"
#include "store/format/version_runs.h"
#include "store/map/page_cache.h"
#include "store/map/page_versions.h"

namespace remora::store {

// One replica's block map. A lookup merges, from oldest to newest: the pages of the last
// checkpoint, the frozen delta of the running checkpoint, and the active delta. Mutations touch
// only the active delta and the chunk summaries, so they never wait for the database.
// Its lookups return current versions. VersionQuery finds the retained ones.
//
// *Work* is what a change costs a checkpoint, in units of one written block.
class BlockMap {
 public:
  BlockMap(ReplicaKey replica_key, const SnapshotSet& snapshots, PageCache& cache,
           std::pmr::memory_resource& memory);

  void load_group(GroupIndex index, const ChunkGroup& group);

  void put_block(BlockIndex block, const BlockEntry& entry);
  // Takes effect only if the block is at `from`, in a checkpointed segment. Needs no page.
  void move_block(BlockIndex block, Address from, Address to);
  // Returns the work.
  uint64_t zero_blocks(BlockIndex first_block, BlockIndex end_block, Sequence version);
  // Forgets every version in a written chunk. Returns the work.
  uint64_t drop_chunk(ChunkIndex chunk);

  // Returns the lowest chunk at or above `from` that has any version, or kNoChunk.
  ChunkIndex find_written_chunk(ChunkIndex from) const;
  const ChunkBitmap& get_data_chunks() const { return data_chunks_; }
  const ChunkSummary& get_summary(ChunkIndex chunk) const;
  // Returns the pages of `chunk` that may have a version of at least `min_version`, above zero.
  uint32_t get_page_mask(ChunkIndex chunk, Sequence min_version) const;
  // Exact for the last checkpoint. Every later change of a block counts as one more.
  uint64_t estimate_live_blocks() const {
    return merged_block_count_ + frozen_->blocks.size() + active_->blocks.size() +
           frozen_->retained_blocks.size() + active_->retained_blocks.size();
  }
  void set_merged_block_count(uint64_t count) { merged_block_count_ = count; }
  // Counts calls of drop_chunk(), the only way in which a version can fall.
  uint64_t get_drop_count() const { return drop_count_; }

  // True if the block was written since the last retired checkpoint. Needs no page.
  bool has_recent_entry(BlockIndex block) const {
    return active_->blocks.contains(block) || frozen_->blocks.contains(block);
  }
  bool is_loaded(BlockIndex block) const;
  // Returns nothing if all `blocks` are loaded. Otherwise returns every page that they need, since
  // the cached ones may be evicted during the load.
  std::vector<PageId> find_pages_to_load(std::span<const BlockIndex> blocks) const;
  // These three require that the blocks, or one of the page's, are loaded.
  BlockEntry get_entry(BlockIndex block) const;
  // Sets the empty `entries` to those of the ascending `blocks`.
  void look_up_blocks(std::span<const BlockIndex> blocks, std::span<BlockEntry> entries) const;
  Page get_page_entries(PageIndex index) const;

  // Returns the pages of `chunk`, with its zero page, that may have a current or retained version
  // of at least `min_version`.
  uint32_t get_version_page_mask(ChunkIndex chunk, Sequence min_version = {}) const;
  // `runs` has the versions in the database's rows of `chunk`. Applies what those rows may lack, if
  // get_merge_count() has not changed since before they were read. The result is not resolved.
  void apply_unmerged_changes(ChunkIndex chunk, VersionRuns& runs) const;
  uint64_t get_merge_count() const { return merge_count_; }

  // The result stays unchanged until retire_frozen_delta().
  const MapDelta& freeze_delta();
  // The database now has the frozen delta. Precedes the freeing of segments.
  void mark_frozen_delta_merged();
  // Moves up to `max_count` changes of the frozen delta, which the database now has, to the cached
  // pages. Returns their number.
  uint64_t retire_frozen_delta(uint64_t max_count);
  // The running checkpoint has left `chunk` without data.
  void mark_emptied(ChunkIndex chunk);

 private:
  ChunkSummary& raise_max_version(ChunkIndex chunk, Sequence version);
  // These two add the lower of two versions to the active delta, if a snapshot contains it.
  void retain_block(BlockIndex block, const BlockEntry& first, const BlockEntry& second);
  void retain_zeros(BlockIndex first_block, BlockIndex end_block, Sequence first, Sequence second);
  // Retains what a new zero range displaces from the active delta or the summary, or they from it.
  void retain_displaced_zeros(BlockIndex first_block, BlockIndex end_block, Sequence version);
  uint64_t zero_in_chunk(BlockIndex first_block, BlockIndex end_block, Sequence version);
  // Returns those of the database's pages that a lookup of `block` needs.
  absl::InlinedVector<PageId, 2> find_pages(BlockIndex block) const;
  // `entries` are those from `first_offset` of the page `index` on.
  void merge_checkpointed_page(std::span<BlockEntry> entries, uint16_t first_offset,
                               const ChunkSummary& summary, PageIndex index) const;
  // `entries` are empty, and those of one page's blocks from `first_block` on.
  void look_up_entries(BlockIndex first_block, std::span<BlockEntry> entries) const;
  void retire_change(ChunkIndex chunk, PageIndex index, const RunList& runs);
  // Returns the number of retired blocks.
  uint64_t retire_blocks(uint64_t max_count);

  ReplicaKey replica_key_;
  const SnapshotSet& snapshots_;
  PageCache& cache_;
  std::unique_ptr<MapDelta> active_;
  std::unique_ptr<MapDelta> frozen_;
  // The element that put_block() last inserted into `active_->blocks`, unless that has changed.
  std::optional<decltype(MapDelta::blocks)::iterator> last_put_;
  // A cached page is valid only while its bit of `page_mask` is set.
  absl::btree_map<GroupIndex, ChunkGroup> groups_;  // None is empty.
  PageVersions page_versions_;
  ChunkBitmap data_chunks_;
  uint64_t drop_count_ = 0;
  uint64_t merge_count_ = 0;
  bool is_frozen_delta_merged_ = true;
  uint64_t merged_block_count_ = 0;
};

}  // namespace remora::store
