#pragma once

#include <deque>

#include "store/background/segment_relocator.h"

namespace remora::store {

// Decides when to clean and how fast. It cleans the segments with the fewest live blocks, while
// the garbage is large in relation to the live data or few segments are free. Its speed rises
// gradually with that pressure, so that it stabilizes at the rate which the writes require.
class Cleaner {
 public:
  Cleaner(const LiveBlockScan::Context& context, SegmentTable& segments, CheckpointTrigger& trigger,
          ExtentWriter& writer);

  // Called when space was allocated or reserved, or a checkpoint has finished.
  void schedule_cleaning();
  // Cleaning starts above 0, and uses all relocators and the shortest pauses from 1.
  double get_pressure() const;

 private:
  bool has_space_for_relocator() const;
  LiveBlockScan::Pace choose_pace() const;
  void start_relocators();
  void postpone_segment(SegmentIndex segment);
  void set_busy_count(uint64_t busy_count);
  void handle_cleaned_segment();

  Device& device_;
  Geometry geometry_;
  SegmentTable& segments_;
  CheckpointTrigger& trigger_;
  ExtentWriter& writer_;
  std::deque<SegmentRelocator> relocators_;
  uint64_t busy_count_ = 0;
  bool is_scheduled_ = false;
  std::vector<SegmentIndex> postponed_segments_;  // Held, because they have unreadable blocks.
  Timer retry_timer_;
};

}  // namespace remora::store
