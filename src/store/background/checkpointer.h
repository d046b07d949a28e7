#pragma once

#include "store/log/log_writer.h"
#include "store/map/map_merger.h"
#include "store/replica/replica_table.h"

namespace remora::store {

// Writes the state at one log position to the map database, as one atomic batch, and then frees
// the segments that neither it nor replay needs. The event loop only freezes the deltas, and
// afterwards retires them, both in slices; mutations never wait for a checkpoint.
class Checkpointer {
 public:
  // `on_finished` runs when a checkpoint has freed its segments.
  Checkpointer(Device& device, const Geometry& geometry, SegmentTable& segments,
               CheckpointTrigger& trigger, PageCache& cache, MapMerger& merger, LogWriter& log,
               ReplicaTable& replicas, Callback<void()> on_finished);

  void initialize(proto::Superblock superblock, proto::StoreCheckpoint checkpoint);
  // The store id, boot count and scrub position become durable through the next checkpoint.
  proto::StoreCheckpoint& get_next_checkpoint() { return next_; }
  const proto::StoreCheckpoint& get_durable_checkpoint() const { return durable_; }

  // `done` runs when a checkpoint that starts after this call is durable.
  void request_checkpoint(StatusCallback done);
  // Completes the requests without waiting for their checkpoints, which continue.
  void fail_waiters(const absl::Status& status);
  // Called by the trigger.
  void start_checkpoint();

 private:
  // Belongs to the update job while that is pending.
  struct Job {
    proto::StoreCheckpoint checkpoint;
    std::vector<FrozenReplica> replicas;
    std::vector<DeletedReplica> deletions;
    MergeResult result;

    absl::Status fill_batch(MapMerger& merger, MapReader& reader, MapBatch& batch);
  };

  // Returns a completion that calls `step`, or abandons the checkpoint after an error.
  Disk::Completion continue_with(void (Checkpointer::*step)());
  void write_superblock(uint64_t min_checkpoint, void (Checkpointer::*step)());
  void complete_waiters(const absl::Status& status);
  uint64_t get_slice_size() const;
  void pause_before(void (Checkpointer::*step)());
  // The steps, in order.
  void freeze_replicas();
  void sync_data();
  void announce_checkpoint();
  void write_batch();
  void confirm_checkpoint();
  void update_segments();
  void mark_emptied_chunks();
  void retire_deltas();

  Device& device_;
  Geometry geometry_;
  SegmentTable& segments_;
  CheckpointTrigger& trigger_;
  PageCache& cache_;
  MapMerger& merger_;  // Belongs to the update job while that is pending.
  LogWriter& log_;
  ReplicaTable& replicas_;
  Callback<void()> on_finished_;
  proto::Superblock superblock_;
  proto::StoreCheckpoint durable_;
  proto::StoreCheckpoint next_;
  Job job_;
  std::vector<StatusCallback> waiters_;       // For the running checkpoint.
  std::vector<StatusCallback> next_waiters_;  // For the next one.
  Timer slice_timer_;
  Duration last_pause_{};  // Between two slices. On a saturated thread, a whole iteration.
};

}  // namespace remora::store
