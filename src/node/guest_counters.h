// Counts and latencies of guests' requests. Thread ownership: one event loop, so nothing is atomic.
#pragma once

#include <array>
#include <cstdint>

#include "io/event_loop.h"
#include "proto/statistics.pb.h"

namespace remora {

// Each bound is about 1.5 times the previous one.
inline constexpr auto kLatencyBounds = std::to_array<Duration>(
    {20us,  30us,  50us,  70us,  100us, 150us,  200us, 300us, 500us, 700us, 1ms,   1500us,
     2ms,   3ms,   5ms,   7ms,   10ms,  15ms,   20ms,  30ms,  50ms,  70ms,  100ms, 150ms,
     200ms, 300ms, 500ms, 700ms, 1s,    1500ms, 2s,    3s,    5s,    7s,    10s});

struct OperationCounters {
  // Records a request that stands for `weight` requests.
  void record_latency(Duration latency, uint32_t weight);

  uint64_t request_count = 0;
  uint64_t byte_count = 0;
  uint64_t latency_sum_ns = 0;
  std::array<uint64_t, kLatencyBounds.size() + 1> latency_counts{};
};

struct GuestCounters {
  enum class Buckets : uint8_t { kOmitted, kIncluded };

  void add_counters(const GuestCounters& other);
  proto::GuestStatistics make_statistics(Buckets buckets) const;

  OperationCounters read;
  OperationCounters write;
  OperationCounters discard;
};

}  // namespace remora
