#pragma once

#include "io/event_loop.h"
#include "proto/statistics.pb.h"

namespace remora {

// The total and the recent mean of some latencies. Reads no clock and allocates nothing.
class LatencyMeter {
 public:
  static constexpr Duration kWindowDuration = 5s;

  void record_request(Instant start_time, Instant now) {
    if (now >= window_end_time_) advance_window(now);
    ++total_.count;
    total_.sum_ns += (now - start_time).count();
  }

  // The mean covers the current window and the one before it.
  proto::LatencySummary make_summary(Instant now) const {
    proto::LatencySummary summary;
    summary.set_count(total_.count);
    summary.set_sum_ns(total_.sum_ns);
    if (const Total& base = get_base(now); base.count != total_.count) {
      summary.set_recent_mean_ns((total_.sum_ns - base.sum_ns) / (total_.count - base.count));
    }
    return summary;
  }

 private:
  struct Total {
    uint64_t count = 0;
    uint64_t sum_ns = 0;
  };

  // Returns the total at the start of the window before that of `now`.
  const Total& get_base(Instant now) const {
    if (now < window_end_time_) return previous_window_start_;
    return now < window_end_time_ + kWindowDuration ? window_start_ : total_;
  }
  void advance_window(Instant now) {
    previous_window_start_ = get_base(now);
    window_start_ = total_;
    window_end_time_ = now - now.time_since_epoch() % kWindowDuration + kWindowDuration;
  }

  Total total_;
  Instant window_end_time_;
  Total window_start_;
  Total previous_window_start_;
};

}  // namespace remora
