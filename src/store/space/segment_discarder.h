#pragma once

#include "store/device/device.h"
#include "store/space/segment_table.h"

namespace remora::store {

// Tells a block device which free segments the store will not reuse soon, so that an SSD does not
// preserve their contents. A discard can delay other requests, so the pauses beside guests are
// proportional to its duration.
class SegmentDiscarder {
 public:
  // Beside guests, a discard is in flight for 1 / kPauseFactor of the time: outside the p99.
  static constexpr int kPauseFactor = 200;

  SegmentDiscarder(Device& device, const Geometry& geometry, SegmentTable& segments)
      : device_(device), geometry_(geometry), segments_(segments), timer_(device.get_loop()) {}

  // Called when a checkpoint has freed its segments.
  void schedule_discards();

 private:
  void discard_next_segment();

  Device& device_;
  Geometry geometry_;
  SegmentTable& segments_;
  Timer timer_;
  bool is_busy_ = false;
};

}  // namespace remora::store
