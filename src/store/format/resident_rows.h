#pragma once

#include <absl/container/btree_set.h>

#include <bitset>
#include <tuple>

#include "store/format/deletion_markers.h"

namespace remora::store {

// The part of a checkpoint that is small enough for memory: chunk summaries, and the live blocks of
// each segment and replica. Belongs to the map database's jobs, apart from recovery.
//
// Random writes change a few values in nearly every row. So a checkpoint writes its changes as one
// journal row, and only every kJournalSlotCount-th of the changed rows, in rotation. Each row is
// thus rewritten before the journal row with its oldest missing change is overwritten.
class ResidentRows {
 public:
  static constexpr uint32_t kJournalSlotCount = 64;
  using Groups = absl::btree_map<std::pair<ReplicaKey, GroupIndex>, ChunkGroup>;

  // `checkpoint_number` is the last one written. `segment_count` bounds the segments that rows may
  // name.
  absl::Status load_rows(MapReader& reader, uint64_t checkpoint_number, uint64_t segment_count);
  // Adds the changes since the last call. Checkpoint numbers are consecutive, and between two calls
  // the chunks and the segments are set in ascending order.
  void write_rows(MapBatch& batch, uint64_t checkpoint_number);

  const Groups& get_groups() const { return groups_; }  // Some may be empty.
  ChunkSummary get_summary(ReplicaKey replica_key, ChunkIndex chunk) const;
  // Returns the lowest chunk at or above `from` that has a history row, or kNoChunk.
  ChunkIndex find_history_chunk(ReplicaKey replica_key, ChunkIndex from) const;
  void set_summary(ReplicaKey replica_key, ChunkIndex chunk, const ChunkSummary& summary);

  // Segments beyond its end have no live block.
  const std::vector<uint32_t>& get_segment_blocks() const { return segment_blocks_; }
  void set_segment_blocks(SegmentIndex segment, uint32_t live_blocks);

  uint64_t get_replica_blocks(ReplicaKey replica_key) const;
  void add_replica_blocks(ReplicaKey replica_key, int64_t difference);

  DeletionMarkers take_deletion_markers() { return std::move(loaded_deletions_); }

 private:
  using Slots = std::bitset<kJournalSlotCount>;
  using DirtyRow = std::tuple<Table, uint32_t, uint32_t>;

  absl::Status load_journal(MapReader& reader, uint64_t checkpoint_number, uint64_t segment_count);
  absl::Status replay_journal(const RowKey& key, const proto::CheckpointJournal& journal,
                              Slots current_slots, uint64_t segment_count);
  absl::Status load_segments(MapReader& reader, uint64_t segment_count);
  absl::Status load_replicas(MapReader& reader);
  absl::Status count_replica_blocks(MapReader& reader);
  void mark_dirty(Table table, uint32_t owner, uint32_t index);
  proto::CheckpointJournal make_journal(uint64_t checkpoint_number) const;
  void write_dirty_rows(MapBatch& batch, uint32_t slot);
  void write_segment_group(MapBatch& batch, const RowKey& key) const;
  void write_replica_row(MapBatch& batch) const;

  DeletionMarkers loaded_deletions_;
  Groups groups_;
  std::vector<uint32_t> segment_blocks_;
  absl::btree_map<ReplicaKey, uint64_t> replica_blocks_;  // Without zeros.
  bool has_replica_change_ = false;
  // Since the last checkpoint, ascending.
  std::vector<std::pair<ReplicaKey, ChunkIndex>> changed_chunks_;
  std::vector<SegmentIndex> changed_segments_;
  Slots written_slots_;
  std::array<absl::btree_set<DirtyRow>, kJournalSlotCount> dirty_rows_;
  std::vector<SegmentIndex> version_one_segments_;  // Whose rows are to be deleted.
};

}  // namespace remora::store
