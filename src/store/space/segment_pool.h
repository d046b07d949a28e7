#pragma once

#include "store/device/device.h"
#include "store/space/segment_table.h"

namespace remora::store {

// Manages a thin store's free segments in the file system. It reserves some ahead of their use, so
// that a full file system is noticed before a write fails. It keeps a few of those written, so that
// batches change no file system metadata. It returns those that the recent rate does not need.
class SegmentPool {
 public:
  // `on_change` runs whenever the reserved segments or the growth state may have changed.
  SegmentPool(Device& device, const Geometry& geometry, SegmentTable& segments,
              Callback<void()> on_change);

  // Writes zeros to a range that nothing else uses, and syncs them.
  void prewrite(Address begin, Address end, Duration pause, Disk::Completion done);
  void handle_allocation();
  // Starts whatever the free segments now require.
  void schedule_maintenance();
  // Returns one reserved segment, because only a checkpoint can free more, but not the log's last.
  // A preallocated store lends its map reserve instead, or one other segment.
  void free_space_for_map();
  // Returns one reserved segment, because a write to an unreserved one failed with ENOSPC.
  void free_space_for_writes();
  // Keeps the free segments in `hole_blocks` lent. Precedes SegmentTable::finish_recovery().
  void restore_lent_segments(const BlockSet& hole_blocks);

 private:
  void deallocate_lent_segment(SegmentIndex segment);
  void start_window();
  uint64_t count_recent_allocations() const { return window_count_ + previous_window_count_; }
  bool can_take_segment() const;
  void reserve_segment();
  void postpone_reservations();
  SegmentIndex take_adjacent_holes(SegmentIndex begin);
  void reserve_range(SegmentIndex begin, SegmentIndex end);
  void finish_reservation(SegmentIndex begin, SegmentIndex end, Backing backing);
  // These run one paced operation at a time.
  void run_maintenance();
  void prewrite_segment();
  void deallocate_slices(SegmentIndex segment, uint64_t offset_blocks);
  void finish_operation(SegmentIndex segment, Backing backing);

  Device& device_;
  Geometry geometry_;
  SegmentTable& segments_;
  FreeSegments& free_;
  Callback<void()> on_change_;
  Buffer zeros_;
  Timer pause_timer_;
  Timer retry_timer_;          // Runs after a reservation or a write failed with ENOSPC.
  Timer window_timer_;         // Runs while segments are being allocated.
  uint64_t window_count_ = 0;  // Of allocations.
  uint64_t previous_window_count_ = 0;
  uint64_t prewriting_count_ = 0;
  bool is_reserving_ = false;
  bool is_busy_ = false;
  bool is_deallocation_requested_ = false;  // For the map or a blocked write.
};

}  // namespace remora::store
