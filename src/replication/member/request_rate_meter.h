#pragma once

#include "base/types.h"
#include "io/event_loop.h"

namespace remora {

// The rate of one replica's reads and writes in the last complete window, so that a host's report
// changes rarely. Reads no clock.
class RequestRateMeter {
 public:
  static constexpr Duration kWindowDuration = 20s;
  static constexpr uint64_t kBlocksPerRequest = 8;  // A larger request counts as several.

  void record_request(uint64_t block_count, Instant now) {
    if (now >= window_end_time_) {
      previous_count_ = get_previous_count(now);
      count_ = 0;
      window_end_time_ = now - now.time_since_epoch() % kWindowDuration + kWindowDuration;
    }
    count_ += divide_rounding_up(block_count, kBlocksPerRequest);
  }

  uint64_t get_requests_per_second(Instant now) const {
    return get_previous_count(now) / (kWindowDuration / 1s);
  }

 private:
  uint64_t get_previous_count(Instant now) const {
    if (now < window_end_time_) return previous_count_;
    return now < window_end_time_ + kWindowDuration ? count_ : 0;
  }

  Instant window_end_time_;
  uint64_t count_ = 0;
  uint64_t previous_count_ = 0;
};

}  // namespace remora
