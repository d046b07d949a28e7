#pragma once

#include <algorithm>
#include <bit>

#include "io/event_loop.h"
#include "store/contract/store.h"

namespace remora {

// Chooses the size of a fill's slices from the rate at which its store receives copies. A slice
// costs each thread on its path about the same whatever its size, but guests' packets and requests
// can wait for all of it. So it is as large as what arrives within kSliceDuration.
class SliceSizer {
 public:
  static constexpr Duration kSliceDuration = 2ms;
  static constexpr Duration kSampleInterval = 20ms;

  bool needs_sample(Instant now) const { return now >= sample_time_ + kSampleInterval; }
  // `filled_bytes` is that of StoreActivity.
  void record_sample(Instant now, uint64_t filled_bytes) {
    const uint64_t slice_count = (now - sample_time_) / kSliceDuration;
    const uint64_t slice_bytes = (filled_bytes - filled_bytes_) / slice_count;
    block_count_ =
        std::clamp(std::bit_floor(slice_bytes / kBlockBytes), kMaxTransferBlocks, kMaxSliceBlocks);
    sample_time_ = now;
    filled_bytes_ = filled_bytes;
  }
  uint64_t get_block_count() const { return block_count_; }

 private:
  Instant sample_time_;
  uint64_t filled_bytes_ = 0;
  uint64_t block_count_ = kMaxTransferBlocks;
};

}  // namespace remora
