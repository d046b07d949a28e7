#pragma once

#include <deque>
#include <list>

#include "proto/store.pb.h"
#include "store/device/device.h"
#include "store/space/checkpoint_trigger.h"
#include "store/space/segment_table.h"

namespace remora::store {

// Allocates the garbage blocks of checkpointed segments to new data, so that a full store accepts
// overwrites without moving live blocks. See journal/recycling.md. Cleaning uses it too, while the
// file system has no space for a destination.
//
// A block is reused on the conditions of a whole segment: no confirmed checkpoint, tail record or
// replay refers to it, and no read that may have looked it up is in flight.
class SegmentRecycler {
 public:
  // `on_loaded` runs when prepare_extent() may have more blocks.
  SegmentRecycler(Device& device, const Geometry& geometry, SegmentTable& segments,
                  CheckpointTrigger& trigger, Callback<void()> on_loaded)
      : device_(device),
        geometry_(geometry),
        segments_(segments),
        trigger_(trigger),
        on_loaded_(std::move(on_loaded)) {}

  // Returns the first of `block_count` contiguous blocks, or nothing. Their segment is held until
  // the next call of any method.
  std::optional<Address> allocate_extent(uint64_t block_count);
  // For cleaning in place. Returns how many blocks take_blocks() can allocate now.
  uint64_t prepare_extent();
  // Takes `block_count` blocks from the start of the first active extent.
  Address take_blocks(uint64_t block_count);
  // Called when `checkpoint` is the only one that the superblock admits, and SegmentTable has its
  // live block counts.
  void handle_checkpoint(const proto::StoreCheckpoint& checkpoint);

 private:
  struct Extent {
    Address address;
    uint64_t block_count = 0;
  };
  struct HeldSegment {
    SegmentIndex index = 0;
    uint64_t garbage_blocks = 0;  // An estimate until `is_loaded`.
    // The blocks after the last live one may be a hole, which a full file system cannot allocate.
    bool omits_end = false;
    bool is_loaded = false;          // Until then, the next two belong to the read job.
    std::vector<Extent> extents;     // By descending address.
    uint64_t checkpoint_number = 0;  // At least that of the summary.
  };

  absl::Status read_extents(MapReader& reader, HeldSegment& segment) const;
  void load_segments();
  void activate_segments();
  // Returns the length of the first active extent, or zero if there is none.
  uint64_t find_extent();
  void release_segment(const HeldSegment& segment);

  Device& device_;
  Geometry geometry_;
  SegmentTable& segments_;
  CheckpointTrigger& trigger_;
  Callback<void()> on_loaded_;
  std::list<HeldSegment> loading_;  // They wait for their summary, its checkpoint, or reads.
  std::deque<HeldSegment> active_;
  uint64_t garbage_blocks_ = 0;  // Of both.
  uint64_t checkpoint_number_ = 0;
  bool has_exact_summaries_ = false;
  bool has_recent_request_ = false;  // Since the last checkpoint.
};

}  // namespace remora::store
