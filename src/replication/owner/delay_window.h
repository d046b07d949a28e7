#pragma once

#include "base/types.h"
#include "io/event_loop.h"

namespace remora {

// The bytes that a volume may have in flight, such that its latency is `latency_factor` times the
// base latency: the mean latency with less than kMinBytes in flight. As in TCP Vegas, the window
// grows for as long as that costs no delay, so it follows the bottleneck and sets no rate.
//
// A round ends when a request that started in it completes. A volume that always fills its window
// has no round that shows the base latency, so it periodically shrinks the window for a few rounds,
// as in BBR. All volumes do so at the same wall time, lest one count another's queue as its base.
// See journal/delay-window.md.
class DelayWindow {
 public:
  static constexpr uint64_t kMinBytes = 64 * kKiB;
  // What the window returns to while the volume uses less.
  static constexpr uint64_t kIdleBytes = 256 * kKiB;
  static constexpr uint64_t kMaxBytes = 4 * kMiB;

  DelayWindow(EventLoop& loop, double latency_factor)
      : loop_(loop), latency_factor_(latency_factor) {}

  // A migration's pause waits for the requests that the window holds back. While one is expected,
  // the window stays large enough to drain a guest's queue quickly, and no periodic probe starts.
  void set_pause_expected(bool is_expected) { is_pause_expected_ = is_expected; }
  bool admit_request(uint64_t bytes_in_flight);
  void record_start(uint64_t bytes_in_flight, uint64_t size_bytes);
  void record_completion(Instant start_time, Instant now);

 private:
  struct Round {
    Instant start_time;
    Duration total_latency{};
    int64_t completion_count = 0;
    uint64_t peak_bytes = 0;  // The most that were in flight ahead of a starting request.
    bool has_refused_request = false;
  };

  uint64_t get_guaranteed_bytes(Duration latency) const;
  void finish_round(const Round& round);
  void record_base_sample(Duration latency, bool has_refused_request);
  void schedule_probe(bool is_round_full, Duration latency);

  EventLoop& loop_;
  const double latency_factor_;
  uint64_t window_bytes_ = kIdleBytes;
  // That of the first round, until a round with less than kMinBytes in flight has ended.
  Duration base_latency_{};
  bool has_base_sample_ = false;
  Duration min_window_latency_{};  // Of the last few such rounds.
  uint64_t mean_request_bytes_ = 0;
  Round round_;
  uint64_t previous_peak_bytes_ = 0;
  int64_t full_round_count_ = 0;  // Consecutive ones, since the last probe.
  int missing_sample_count_ = 0;  // Of the running probe.
  WallTime round_end_time_;       // Of the previous round.
  bool is_pause_expected_ = false;
};

}  // namespace remora
