#pragma once

#include "store/background/checkpointer.h"
#include "store/background/live_block_scan.h"

namespace remora::store {

// Verifies the live blocks of each segment once per period, and marks those that are damaged.
// After the nth of N segments it also reads the map of the nth of N parts of each replica.
// Checkpoints record its position, so that restarts do not keep it from the last segments.
class Scrubber {
 public:
  Scrubber(Device& device, const Geometry& geometry, SegmentTable& segments, ReplicaTable& replicas,
           VersionLoader& versions, Checkpointer& checkpointer, CheckpointTrigger& trigger,
           Duration period);

  void start();

 private:
  void schedule_next_segment(Duration delay);
  void scrub_next_segment();
  // Continues at `chunk` of the replica `key`, or with the next replica.
  void scrub_map(SegmentIndex segment, ReplicaKey key = 0, ChunkIndex chunk = {});
  void finish_segment(SegmentIndex segment);

  Device& device_;
  Geometry geometry_;
  SegmentTable& segments_;
  ReplicaTable& replicas_;
  VersionLoader& versions_;
  Checkpointer& checkpointer_;
  CheckpointTrigger& trigger_;
  Duration segment_period_;
  LiveBlockScan scan_;
  Timer timer_;
  uint64_t step_count_ = 0;  // Since start().
  uint64_t saved_step_count_ = 0;
  Instant deadline_;  // For the next segment.
};

}  // namespace remora::store
