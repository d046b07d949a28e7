#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "store/device/device.h"
#include "store/space/checkpoint_trigger.h"
#include "store/space/segment_recycler.h"
#include "store/space/segment_table.h"

namespace remora::store {

// Writes the blocks of fills and of cleaning, unsynced, to segments outside the log. Each replica
// has its own open segment, so that its deletion frees whole segments. When space is low they all
// share one, which bounds the space in open segments. So does the cleaning of small replicas.
class ExtentWriter {
 public:
  using Addresses = std::vector<Address>;
  static constexpr ReplicaKey kSharedStream = 0;  // Selects the shared segment.

  ExtentWriter(Device& device, const Geometry& geometry, SegmentTable& segments,
               SegmentRecycler& recycler, CheckpointTrigger& trigger,
               std::function<uint64_t(ReplicaKey)> count_live_blocks)
      : device_(device),
        geometry_(geometry),
        segments_(segments),
        recycler_(recycler),
        trigger_(trigger),
        count_live_blocks_(std::move(count_live_blocks)) {}

  // Writes 1 to kMaxSliceBlocks blocks, for which enough segments must be free. `done` receives the
  // address of each, and passes them to release_blocks() once the block map has them.
  // `task` is optional, and that of a Disk::BulkTransfer.
  void write_blocks(ReplicaKey replica_key, const Buffer& data,
                    Callback<void(const Addresses&)> done, std::function<void()> task = {});
  void release_blocks(const Addresses& addresses);
  // Returns the length of the first extent of one write's `addresses`.
  uint64_t count_contiguous_blocks(std::span<const Address> addresses) const;

  // Returns how many blocks write_blocks() accepts for `replica_key` without allocating a segment.
  // For cleaning in place, they may be another segment's garbage.
  uint64_t count_remaining_blocks(ReplicaKey replica_key);

  void close_segment(ReplicaKey replica_key);
  bool is_space_low() const;
  void close_segments_if_space_is_low();
  // True in a thin store if an open segment would add much to the replica's size.
  bool is_replica_small(ReplicaKey replica_key) const;
  // Called after each checkpoint. Closes those of small replicas without a write since the last.
  void close_idle_segments();

 private:
  struct Extent {
    Address address;
    uint64_t block_count = 0;
    bool is_idle = false;  // Since the last checkpoint.
  };

  ReplicaKey select_stream(ReplicaKey replica_key) const {
    return is_space_low() ? kSharedStream : replica_key;
  }
  Extent allocate_extent(ReplicaKey stream, uint64_t max_block_count);

  Device& device_;
  Geometry geometry_;
  SegmentTable& segments_;
  SegmentRecycler& recycler_;
  CheckpointTrigger& trigger_;
  std::function<uint64_t(ReplicaKey)> count_live_blocks_;
  absl::btree_map<ReplicaKey, Extent> open_extents_;  // The remainders of the open segments.
};

}  // namespace remora::store
