#pragma once

#include "store/device.h"
#include "store/segment_table.h"

namespace remora::store {

// Keeps a few free segments written, so that commits change no file system metadata, and returns
// the other free segments to the file system. Runs one paced operation at a time.
class SegmentPool {
 public:
  SegmentPool(Device& device, const Geometry& geometry, SegmentTable& segments);

  // Writes zeros to a range that nothing else uses, and syncs them.
  void prewrite(Address begin, Address end, Duration pause, Disk::Completion done);
  void handle_allocation();
  // Starts whatever the free segments now require.
  void schedule_maintenance();

 private:
  void run_maintenance();
  void prewrite_segment();
  void deallocate_segment(Backing backing);
  void deallocate_slices(SegmentIndex segment, uint64_t offset_blocks);
  void finish_operation();

  Device& device_;
  Geometry geometry_;
  SegmentTable& segments_;
  Buffer zeros_;
  Timer pause_timer_;
  Timer activity_timer_;  // Runs while segments are being allocated.
  bool is_busy_ = false;
};

}  // namespace remora::store
