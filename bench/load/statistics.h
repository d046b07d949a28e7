// Latency and throughput of completed requests, per interval and per phase.
#pragma once

#include <cstdint>

#include "bench/load/clock.h"
#include "bench/load/histogram.h"
#include "bench/load/json.h"

namespace remora::bench {

struct OperationStatistics {
  Histogram latency;  // From the intended send time.
  uint64_t total_bytes = 0;
};

// About 200 KiB, so keep it off the stack of the I/O thread.
struct Statistics {
  OperationStatistics writes;
  OperationStatistics reads;
  OperationStatistics discards;
  OperationStatistics flushes;
  Histogram send_delay;
  Histogram lateness;  // The send delay of requests that only the generator delayed.
  // Without the requests that arrived during a switchover.
  std::chrono::nanoseconds max_latency{0};

  void merge(const Statistics& other);
  // One element of `guests` in docs/remora-bench.md.
  Json summarize(Seconds duration) const;
};

// Accumulates the one-second intervals of a phase.
class PhaseStatistics {
 public:
  void add_interval(const Statistics& interval, Seconds duration);
  // Statistics::summarize, with worst_second_p99_us.
  Json summarize() const;

 private:
  Statistics total_;
  Seconds duration_{0};
  // The last interval stays open, because a short final interval is merged into it: the p99 of a
  // few requests would be their maximum.
  Statistics last_interval_;
  std::chrono::nanoseconds worst_write_p99_{0};
  std::chrono::nanoseconds worst_read_p99_{0};
};

}  // namespace remora::bench
