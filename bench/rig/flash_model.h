// The timing of an NVMe drive with power-loss protection. Performs no I/O. docs/bench.md describes
// the model.
#pragma once

#include <array>
#include <cstdint>
#include <random>

#include "bench/load/clock.h"

namespace remora::bench {

class FlashModel {
 public:
  // Both return the completion time of a request that arrives at `now`, which never decreases.
  Clock::time_point schedule_read(Clock::time_point now, uint64_t size_bytes);
  Clock::time_point schedule_write(Clock::time_point now, uint64_t size_bytes);

 private:
  static constexpr size_t kDieCount = 32;

  // When each resource finishes the work that it has accepted.
  Clock::time_point read_queue_end_time_;
  Clock::time_point write_queue_end_time_;
  std::array<Clock::time_point, kDieCount> program_end_times_ = {};

  uint64_t buffered_bytes_ = 0;
  uint64_t programmed_page_count_ = 0;
  std::minstd_rand random_;
};

}  // namespace remora::bench
