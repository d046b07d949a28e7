#pragma once

#include <map>
#include <optional>
#include <string>

#include "replication/member/copy_rate_controller.h"

namespace remora {

// Limits the rate at which one store receives slices, so that they form no standing queue in the
// network. That also protects guests whose latency neither end sees, as on a rack's uplink.
//
// A slice's *transit time* is its round trip without the time that it spent in the source's store.
// The excess over the source's lowest one is queueing delay.
class CongestionController {
 public:
  struct Slice {
    Instant request_time;
    Duration source_duration;
    uint64_t size_bytes = 0;
  };

  // Up to the minimum rate a longer queue is tolerated.
  explicit CongestionController(CopyRates rates)
      : min_bytes_per_second_(rates.min_bytes_per_second),
        max_bytes_per_second_(rates.max_bytes_per_second) {}

  void record_slice(const std::string& source_host, const Slice& slice, Instant now);
  double get_bytes_per_second(Instant now) const;

 private:
  // Consecutive delayed slices since the last decrease.
  struct DelayedRun {
    Instant start_time;
    uint64_t start_bytes = 0;  // The value of `received_bytes_` then.
    int slice_count = 0;       // Of those that were requested after `start_time`.
  };

  struct Path {
    Duration measure_queueing_delay(Duration transit_time, Instant now);

    // Of this period and the previous one, so that a longer route becomes the new base.
    Duration min_transit_time = Duration::max();
    Duration previous_min_transit_time = Duration::max();
    Instant period_end_time = Instant::min();
    std::optional<DelayedRun> delayed_run;
  };

  void increase_rate(Duration interval);

  double min_bytes_per_second_;
  double max_bytes_per_second_;
  double bytes_per_second_ = 0;
  bool is_slow_start_ = true;          // From an idle period until the first congestion.
  std::map<std::string, Path> paths_;  // By source host.
  uint64_t received_bytes_ = 0;
  Instant last_slice_time_ = Instant::min();
  Instant last_decrease_time_ = Instant::min();
};

}  // namespace remora
