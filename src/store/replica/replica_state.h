#pragma once

#include <map>

#include "proto/store.pb.h"
#include "store/format/deletion_markers.h"
#include "store/format/log_format.h"
#include "store/map/block_map.h"
#include "store/map/chunk_sweep.h"
#include "store/replica/damage_marks.h"
#include "store/replica/snapshot_state.h"
#include "store/space/checkpoint_trigger.h"
#include "store/space/delta_budget.h"
#include "store/space/segment_table.h"

namespace remora::store {

// Holds the segment of its data.
struct TailRecord {
  RecordHeader header;
  Address address;
  BlockChecksums checksums;
  // The promised epoch at the last write or successful read of the data in this boot. Not stored.
  std::optional<Epoch> verified_epoch;

  BlockEntry get_entry(uint64_t offset) const {
    return {header.sequence, address + offset, checksums.at(offset)};
  }
};

// A changed replica at the log position of a checkpoint.
struct FrozenReplica {
  ReplicaKey key = 0;
  const MapDelta* delta = nullptr;
  bool is_purged = false;  // It is deleted and has no chunk left.
  ReplicaHistory history;
  std::unique_ptr<proto::ReplicaCheckpoint> state;  // Without `history`, which the merge changes.
};

// The state of one replica as a function of its log records. The running store and recovery apply
// the same records with the same code. Performs no I/O.
class ReplicaState {
 public:
  // Shared by the replicas of a store.
  struct Context {
    Geometry geometry;
    SegmentTable& segments;
    CheckpointTrigger& trigger;
    PageCache& cache;
    DeletionMarkers& deletions;
    std::pmr::memory_resource& memory;
    DeltaBudget budget{geometry.max_delta_work};
    uint64_t checkpoint_count = 0;  // Of those that have begun.
    std::vector<FrozenReplica> frozen_replicas;
    absl::btree_set<ReplicaKey> unswept_keys;  // Of the replicas that need sweep_chunks().
    uint64_t retained_block_count = 0;         // Of all replicas.
  };

  // How much of this state is in the log. Not stored; MutationLog maintains it.
  struct LogProgress {
    uint64_t end_position = 0;
    std::optional<CommitEntry> unlogged_commit;
    uint64_t fill_number = 0;
    uint64_t synced_fill_number = 0;
    uint64_t margin_block_count = 0;  // Appended since the file system became full.
  };

  ReplicaState(Context& context, ReplicaKey key, const ReplicaInfo& info);

  static bool is_valid(const ReplicaInfo& info);
  bool is_valid(const LogRecord& record) const;
  void apply(const LogRecord& record);
  bool is_changed_by(const CommitEntry& entry) const;
  bool is_changed_by(const EndEpochEntry& entry) const;

  // Does nothing unless `entry` is still the block's. Its page must be loaded.
  void mark_damaged(BlockIndex block, const BlockEntry& entry);
  // Marks the one of `versions` that is stored at `address`, if any. They are all that one block
  // has now, ascending.
  void mark_damaged(std::span<const VersionRun> versions, Address address);
  // As in BlockMap.
  void move_block(BlockIndex block, Address from, Address to);
  // Drops a few of the chunks that a trim or the deletion has left. Returns the work. This is not
  // logged: no coverage refers to such a chunk, so it does no harm if a crash restores it.
  uint64_t sweep_chunks();
  // See Replica. The allowance is not logged, but the next checkpoint stores it.
  bool exceeds_allowance(const StoreUsage& usage);
  bool is_over_budget() const { return context_.budget.is_exhausted(account_); }

  // Adds this replica to the context's frozen ones, once per checkpoint and if it has changed.
  // Returns the size of what it encoded.
  size_t freeze_if_due();
  // Called as soon as the checkpoint with `frozen` is durable.
  void confirm_checkpoint(const FrozenReplica& frozen);
  // Initializes a new state. Returns false if `message` is malformed.
  [[nodiscard]] bool decode(const proto::ReplicaCheckpoint& message);

  ReplicaKey get_key() const { return key_; }
  const ReplicaInfo& get_info() const { return info_; }
  Epoch get_promised_epoch() const { return promised_epoch_; }
  Sequence get_commit_point() const { return commit_point_; }
  const Coverage& get_coverage() const { return coverage_; }
  const Release& get_release() const { return release_; }
  bool is_promoted() const { return is_promoted_; }
  bool is_deleted() const { return is_deleted_; }
  const std::string& get_label() const { return label_; }
  const DamageMarks& get_damage() const { return damage_; }
  const SnapshotSet& get_snapshots() const { return snapshots_.get_set(); }
  std::map<Sequence, uint64_t> estimate_snapshot_bytes() const {
    return snapshots_.estimate_snapshot_bytes();
  }
  uint64_t get_retained_block_count() const { return snapshots_.get_retained_block_count(); }
  const TailRecord* find_tail_record(Epoch epoch, Sequence sequence) const;
  // Sets TailRecord::verified_epoch, unless the record with `header` has left the tail.
  void set_verified_epoch(const RecordHeader& header, std::optional<Epoch> epoch);
  std::vector<EpochTail> get_tails() const;
  BlockMap& get_map() { return map_; }
  LogProgress& get_log_progress() { return log_progress_; }

 private:
  using Tail = std::pmr::map<std::pair<Epoch, Sequence>, TailRecord>;

  // Precedes every change.
  void prepare_mutation();
  void set_allowance(uint64_t allowance_bytes);
  proto::ReplicaCheckpoint encode() const;
  bool is_valid_range(BlockIndex first_block, uint64_t block_count, uint64_t max_count) const;
  bool is_valid_append(const RecordHeader& header, size_t checksum_count) const;
  bool is_valid_fill_run(const FillRunEntry& run, size_t checksum_count) const;
  bool has_tail_record(Epoch epoch, Sequence through) const;
  void merge_release(const Release& release);
  void append(const RecordHeader& header, std::span<const uint32_t> checksums, Address address);
  void commit(Epoch epoch, Sequence through);
  void trim(Sequence through);
  void grow(uint64_t chunk_count);
  void add_label_part(const LabelEntry& entry);
  void add_snapshot_set_part(const SnapshotSetEntry& entry);
  void add_damage(const BlockVersion& version, Sequence next_version);
  // Returns the factor by which retained versions multiply the work of dropping an average page.
  uint64_t estimate_versions_per_block() const;
  void update_unswept_keys();
  void rename_replica(const RenameEntry& entry);
  void mark_deleted(int64_t revision);
  // `address` is zero for zeros.
  void write_run(BlockIndex first_block, uint64_t block_count, Sequence version, Address address,
                 std::span<const uint32_t> checksums);
  Tail::iterator erase_tail_record(Tail::iterator record);
  template <class Predicate>
  void erase_tail_records(Predicate predicate);

  Context& context_;
  ReplicaKey key_;
  ReplicaInfo info_;
  Epoch promised_epoch_;
  Sequence commit_point_;
  Coverage coverage_;
  Release release_;
  bool is_promoted_ = false;
  bool is_deleted_ = false;
  bool is_modified_ = false;
  uint64_t checkpoint_count_;     // The context's, when this replica was last frozen.
  uint64_t allowance_bytes_ = 0;  // Zero until it is needed.
  DeltaBudget::Account account_;
  ChunkSweep sweep_;
  std::string label_;
  std::string label_parts_;  // Of the next label.
  Tail tail_;
  SnapshotState snapshots_;
  BlockMap map_;
  DamageMarks damage_;
  LogProgress log_progress_;
};

}  // namespace remora::store
