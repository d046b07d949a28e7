#pragma once

#include <array>
#include <map>

#include "placement/state/host_table.h"

namespace remora::placement {

// Predicts how much guests add to each store in the next ten minutes. Performs no I/O.
class GrowthForecast {
 public:
  // Call periodically.
  void record_usage(const HostTable& hosts, Instant now);
  // At most a fifth of the capacity, so that a burst moves nothing off a store with much space.
  uint64_t get_expected_bytes(const StoreView& store) const;

 private:
  struct History {
    uint64_t live_bytes = 0;
    bool had_copy = true;  // Its bytes are not a guest's.
    // Overwrites count as growth until a checkpoint, so only the lowest of these is lasting.
    std::array<uint64_t, 3> growth_bytes{};
    uint64_t expected_bytes = 0;
  };

  std::map<StoreId, History> histories_;
  Instant next_sample_time_ = Instant::min();
};

}  // namespace remora::placement
