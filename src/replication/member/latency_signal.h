#pragma once

#include <optional>
#include <vector>

#include "io/event_loop.h"

namespace remora {

// Compares one kind of guests' latency with its *reference*, the p99 without copies. A request is
// *late* if it exceeds the reference by more than the tolerance, which one in 100 may.
class LatencySignal {
 public:
  struct Tolerance {
    double slowdown = 1;   // Of the reference.
    Duration min_latency;  // Is never late.
  };

  // `is_reference` if no copy has delayed the request.
  void record_latency(Duration latency, bool is_reference);
  // True while every recent request is late, so a queue has formed.
  bool has_standing_queue() const;
  bool needs_reference() const { return window_request_count_ != 0 && !reference_log_p99_; }
  // Zero without a reference.
  Duration get_reference_p99() const;

  // Returns the logarithm of the factor by which the copy rate should change.
  double finish_window(bool is_reference);
  void start_window(Tolerance tolerance);

 private:
  // A window without requests is little evidence, until this many follow each other.
  static constexpr int kIdleWindowCount = 50;

  void update_reference();

  Duration late_latency_ = Duration::max();
  int window_request_count_ = 0;
  int window_late_count_ = 0;
  int consecutive_late_count_ = 0;
  int empty_window_count_ = kIdleWindowCount;  // Consecutive ones.

  std::vector<Duration> reference_latencies_;  // Since the last update of the reference.
  int reference_window_count_ = 0;             // The same.
  std::optional<double> reference_log_p99_;
  double reference_decrease_ = 0;  // The mean that late requests cause in windows without copies.
};

}  // namespace remora
