// Measures the rate at which each host receives its copies, and finds the hosts that are far slower
// than the others. Performs no I/O. See journal/drain-tail.md.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "placement/state/host_view.h"

namespace remora::placement {

class FillRateTracker {
 public:
  // A host is slow if the median rate exceeds its own by this factor.
  static constexpr double kMinSlowdown = 3;
  static constexpr Duration kMinSampleDuration = 3s;
  // A slow host gets no copy that could measure it, so it is slow only for this long after its last
  // sample. The period doubles while it proves slow again.
  static constexpr Duration kMinSlowPeriod = 15s;

  // Call after each report of `host`. Sets its `slowness`.
  void record_report(HostView& host, bool are_copies_paused);

 private:
  struct Sample {
    Instant start_time;
    uint64_t start_bytes = 0;
    std::vector<ReplicaId> replicas;  // Of the copies that were running at `start_time`.
  };

  struct Entry {
    std::optional<Sample> sample;  // The running one.
    Instant rate_time = Instant::min();
    double rate = 0;  // In bytes per second, of the sample that ended at `rate_time`.
    Instant slow_deadline;
    int slow_period_count = 0;
  };

  void finish_sample(HostView& host, Entry& entry);
  // Returns zero if too few hosts have a recent rate.
  double get_median_rate(Instant now);

  std::map<std::string, Entry> entries_;
  double median_rate_ = 0;
  Instant median_time_;
};

}  // namespace remora::placement
