#pragma once

#include "store/replica_table.h"
#include "store/segment_summary.h"

namespace remora::store {

struct LiveBlock {
  ReplicaKey replica_key = 0;
  BlockIndex block;
  BlockEntry entry;  // At the time of the scan.
  Bytes data;
  bool is_damaged = false;
};

// Finds, reads and verifies the live blocks that checkpoints have recorded in one segment, in small
// steps with a pause after each. The caller holds or pins the segment.
class LiveBlockScan {
 public:
  LiveBlockScan(Device& device, const Geometry& geometry, ReplicaTable& replicas)
      : device_(device), geometry_(geometry), replicas_(replicas), timer_(device.get_loop()) {}

  void start(SegmentIndex segment, Duration pause, Callback<void()> done);
  // By replica and block. Valid from the completion until clear().
  std::span<const LiveBlock> get_blocks() const { return blocks_; }
  void clear();

 private:
  void look_up_slice();
  void read_window();
  void verify_window(uint64_t first_offset, MutableBytes data, IoError error);

  Device& device_;
  Geometry geometry_;
  ReplicaTable& replicas_;
  Timer timer_;
  Address first_address_;
  Duration pause_{};
  Callback<void()> done_;
  std::vector<BlockReference> references_;  // Belongs to the read job while that is pending.
  size_t next_reference_ = 0;
  std::vector<BlockIndex> slice_blocks_;
  std::vector<LiveBlock> blocks_;
  std::vector<LiveBlock*> blocks_by_offset_;  // Null where the segment has garbage.
  uint64_t next_offset_ = 0;
  uint64_t retry_end_offset_ = 0;  // Blocks below it are read singly, because their window failed.
  std::vector<Buffer> windows_;
};

}  // namespace remora::store
