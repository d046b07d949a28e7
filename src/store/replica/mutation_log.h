#pragma once

#include "store/log/extent_writer.h"
#include "store/log/log_writer.h"
#include "store/replica/version_loader.h"

namespace remora::store {

// Adds each mutation of a replica to the log and applies it to the replica's state, in one order.
// The methods have the contracts of Replica's.
class MutationLog {
 public:
  MutationLog(Device& device, SegmentTable& segments, CheckpointTrigger& trigger, LogWriter& log,
              ExtentWriter& extent_writer, ReplicaTable& replicas, VersionLoader& versions)
      : device_(device),
        segments_(segments),
        trigger_(trigger),
        log_(log),
        extent_writer_(extent_writer),
        replicas_(replicas),
        versions_(versions),
        fill_throttle_(device, segments, WriteThrottle::Kind::kFills) {}

  void record(ReplicaState& state, const LogEntry& entry, std::span<const uint32_t> checksums = {},
              Bytes data = {});
  void commit(ReplicaState& state, const CommitEntry& entry);
  void set_label(ReplicaState& state, std::string_view label);
  void merge_snapshots(ReplicaState& state, const SnapshotSet& snapshots);
  // Does not verify the tail's copy of a repeated record; see AppendVerifier.
  IoError append(ReplicaState& state, const RecordView& view, Replica::Completion done);
  // Runs `done` after the replica's earlier appends have completed, when its mutations are durable.
  void complete_append(ReplicaState& state, Replica::Completion done);
  // Stores `data` again, unless the record with `header` has left the tail.
  IoError rewrite_tail_record(ReplicaState& state, const RecordHeader& header, Bytes data);
  void flush(ReplicaState& state, Replica::Completion done);
  void write_blocks(ReplicaState& state, std::span<const BlockRun> runs,
                    std::span<const uint32_t> checksums, const Buffer& data,
                    Replica::Completion done);
  void write_damaged_block(ReplicaState& state, BlockIndex block, Sequence version,
                           Replica::Completion done);
  void add_coverage(ReplicaState& state, ChunkIndex begin_chunk, ChunkIndex end_chunk,
                    const SequenceSet& sequences);
  bool is_file_system_full() const {
    return device_.is_waiting_for_space() || segments_.is_file_system_full();
  }
  uint64_t get_append_window_bytes() const;  // See StoreUsage.
  // Called when a checkpoint has begun.
  void resume_throttled_replicas();

 private:
  using Completions = std::vector<Replica::Completion>;

  // Returns null unless the replica's completions must wait for the next checkpoint to begin.
  Completions* find_throttled_completions(const ReplicaState& state);
  void finish_fill(ReplicaKey key, Replica::Completion done);
  // On a full file system, a thin store must have `min_reserved_count` reserved segments.
  bool has_space_for_data(uint64_t min_reserved_count) const;
  IoError write_tail_record(ReplicaState& state, const RecordView& view);
  IoError admit_blocks(size_t block_count, Bytes data) const;
  // Also verifies `data`.
  IoError admit_record(std::span<const uint32_t> checksums, Bytes data) const;
  void log_pending_commit(ReplicaState& state);
  void apply_record(ReplicaState& state, const LogRecord& record);
  void wait_until_durable(ReplicaState& state, Replica::Completion done, uint64_t block_count = 0);
  void record_runs(ReplicaState& state, std::span<const BlockRun> runs,
                   std::span<const uint32_t> checksums, std::span<const Address> addresses);

  Device& device_;
  SegmentTable& segments_;
  CheckpointTrigger& trigger_;
  LogWriter& log_;
  ExtentWriter& extent_writer_;
  ReplicaTable& replicas_;
  VersionLoader& versions_;
  WriteThrottle fill_throttle_;
  absl::btree_map<ReplicaKey, Completions> throttled_completions_;
};

}  // namespace remora::store
