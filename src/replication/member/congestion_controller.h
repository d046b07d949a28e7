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
// The excess over the source's lowest one is its *delay*. The first slice after a pause meets no
// queue of copies, so its delay is jitter, which a lower rate would not remove. Nor would it remove
// a sudden rise from one slice to the next, which is a stall: a queue grows gradually.
class CongestionController {
 public:
  struct Slice {
    Instant request_time;
    Duration source_duration;
    uint64_t size_bytes = 0;
  };

  // `controller` sets the pauses, and the bounds of the rate.
  explicit CongestionController(CopyRateController& controller) : controller_(controller) {}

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
    Duration measure_delay(Duration transit_time, Instant now);

    // Of this period and the previous one, so that a longer route becomes the new base.
    Duration min_transit_time = Duration::max();
    Duration previous_min_transit_time = Duration::max();
    Instant period_end_time = Instant::min();
    Duration last_transit_time = Duration::max();
    std::optional<DelayedRun> delayed_run;
  };

  Duration get_tolerated_delay() const;
  void record_jitter(Duration delay);
  void record_step(Duration step, Instant now);
  void increase_rate(Duration interval);

  CopyRateController& controller_;
  double bytes_per_second_ = 0;
  LatencyReference jitter_;
  // The decaying maximum of the rises in transit time from one slice to the next.
  std::chrono::duration<double> max_step_{};
  Instant step_time_;
  std::map<std::string, Path> paths_;  // By source host.
  uint64_t received_bytes_ = 0;
  Instant last_slice_time_ = Instant::min();
  std::optional<Instant> last_decrease_time_;  // Absent during a slow start.
};

}  // namespace remora
