#pragma once

#include "store/format/log_format.h"
#include "store/map/history_merger.h"

namespace remora::store {

// One replica's snapshots, and the progress of the sweep that frees the versions of deleted ones.
// A deletion during a pass does not restart it, but requests another, so that every pass ends.
class SnapshotState {
 public:
  // Returns the consecutive log entries that merge `snapshots`.
  static std::vector<SnapshotSetEntry> split_set(const SnapshotSet& snapshots);

  const SnapshotSet& get_set() const { return history_.snapshots; }
  uint64_t get_retained_block_count() const { return history_.retained_block_count; }
  std::map<Sequence, uint64_t> estimate_snapshot_bytes() const;
  bool is_sweep_pending() const { return is_sweep_requested_ || history_.sweep_chunk != kNoChunk; }

  void apply_committed_record(const RecordHeader& header) {
    if (header.get_snapshot_stamp() != Sequence())
      history_.snapshots.add_snapshot(header.get_snapshot_stamp());
  }
  bool is_valid(const SnapshotSetEntry& entry) const {
    return entry.first_index == 0 || entry.first_index == parts_.size();
  }
  // Returns whether a snapshot was deleted.
  bool apply_entry(const SnapshotSetEntry& entry);
  void delete_all_snapshots() { merge_set({{}, kEndOfStream}); }

  // A checkpoint calls these two in order, the second with what its merge made of the first's
  // result.
  ReplicaHistory freeze_history();
  void apply_merged_history(const ReplicaHistory& merged);

  // A checkpoint's row consists of what the first encodes at the freeze, and the second after the
  // merge.
  void encode_frozen_state(proto::ReplicaCheckpoint& message) const;
  static void encode_merged_history(const ReplicaHistory& merged,
                                    proto::ReplicaCheckpoint& message);
  void decode_state(const proto::ReplicaCheckpoint& message);

 private:
  bool merge_set(const SnapshotSet& other);

  ReplicaHistory history_;
  bool is_sweep_requested_ = false;
  std::vector<Sequence> parts_;  // Of the next set.
};

}  // namespace remora::store
