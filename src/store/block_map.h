#pragma once

#include <memory>
#include <span>

#include "base/interval_set.h"
#include "store/page_cache.h"

namespace remora::store {

// One replica's block map. A lookup merges, from oldest to newest: the page of the last checkpoint,
// the frozen delta of the running checkpoint, and the active delta. Mutations touch only the
// active delta and the chunk summaries, so they never wait for the database.
class BlockMap {
 public:
  BlockMap(ReplicaKey replica_key, PageCache& cache, std::pmr::memory_resource& memory);

  void load_group(GroupIndex index, const ChunkGroup& group);

  void put_block(BlockIndex block, const BlockEntry& entry);
  // Returns the number of changes that it added to the delta.
  uint64_t zero_blocks(BlockIndex first_block, BlockIndex end_block, Sequence version);
  // Forgets every version in a written chunk.
  void drop_chunk(ChunkIndex chunk);

  // Returns the lowest chunk at or above `from` that has any version, or kNoChunk.
  ChunkIndex find_written_chunk(ChunkIndex from) const;
  ChunkSet get_written_chunks() const;
  const ChunkSummary& get_summary(ChunkIndex chunk) const;
  // Returns the pages of `chunk` that may have a version of at least `min_version`, above zero.
  uint32_t get_page_mask(ChunkIndex chunk, Sequence min_version) const;
  // Exact for the last checkpoint. Every later change of a block counts as one more.
  uint64_t estimate_live_blocks() const {
    return merged_block_count_ + frozen_->blocks.size() + active_->blocks.size();
  }
  void set_merged_block_count(uint64_t count) { merged_block_count_ = count; }
  // Counts calls of drop_chunk(), the only way in which a version can fall.
  uint64_t get_drop_count() const { return drop_count_; }

  // Returns nothing if lookups of `blocks` can proceed. Otherwise returns every page that they
  // need, since the cached ones may be evicted during the load.
  std::vector<PageIndex> find_pages_to_load(std::span<const BlockIndex> blocks) const;
  // These two require that there are no pages to load.
  BlockEntry get_entry(BlockIndex block) const;
  Page get_page_entries(PageIndex index) const;

  // The result stays unchanged until retire_frozen_delta().
  const MapDelta& freeze_delta();
  // Moves up to `max_count` changes of the frozen delta, which the database now has, to the cached
  // pages. Returns their number.
  uint64_t retire_frozen_delta(uint64_t max_count);

 private:
  struct Group {
    uint64_t written_mask = 0;  // Never zero.
    ChunkGroup summaries;
  };

  ChunkSummary& raise_max_version(ChunkIndex chunk, Sequence version);
  bool has_page(PageIndex index) const;
  const Page& get_checkpointed_page(PageIndex index) const;
  void retire_block(BlockIndex block, const BlockEntry& entry);

  ReplicaKey replica_key_;
  PageCache& cache_;
  std::unique_ptr<MapDelta> active_;
  std::unique_ptr<MapDelta> frozen_;
  // A cached page is valid only while its bit of `page_mask` is set.
  absl::btree_map<GroupIndex, std::unique_ptr<Group>> groups_;
  uint64_t drop_count_ = 0;
  uint64_t merged_block_count_ = 0;
};

}  // namespace remora::store
