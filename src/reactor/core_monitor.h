#pragma once

#include <cstdint>
#include <optional>

#include "io/event_loop.h"

namespace remora {

// The CPU time of the calling thread.
Duration get_processor_time();

// Lets the calling thread preempt others when it wakes, without raising its share of the processor.
// Kernels before 6.12 ignore the request.
void request_short_time_slice();

// Keeps a polling thread off cores that other threads use. The kernel can leave two polling threads
// on one core for tens of milliseconds while other cores are idle.
class CoreMonitor {
 public:
  // The polling thread calls this in each iteration. Once a millisecond, it checks whether other
  // threads took a quarter of the core, and then moves to another one of its affinity mask. Returns
  // false if it should have moved but the machine is too busy.
  bool ensure_unshared_core(Instant now);
  // Call when the thread stops polling.
  void discard_sample() { sample_.reset(); }

 private:
  // Totals since the thread started.
  struct Sample {
    Instant time;
    Duration processor_time;
    int64_t preemption_count = 0;  // Includes yields that ran another thread.
  };

  std::optional<Sample> sample_;
};

}  // namespace remora
