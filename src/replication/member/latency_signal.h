#pragma once

#include <deque>
#include <vector>

#include "io/event_loop.h"

namespace remora {

// The level of a latency while copies pause, from one sample for each recent pause. A stall in a
// few pauses does not raise it, but noise that recurs does. It follows a change that two samples
// show.
class LatencyReference {
 public:
  void add_sample(Duration sample);
  size_t get_sample_count() const { return samples_.size(); }
  // Zero without a sample.
  Duration get_level() const { return level_; }

 private:
  std::deque<Duration> samples_;
  Duration level_{};
};

// Compares one kind of guests' latency with its *reference*, the p99 while copies pause. A request
// is *late* above a threshold that the caller derives from the reference, which one in 100 may be.
class LatencySignal {
 public:
  // The requests of this many windows form one sample of the reference.
  static constexpr int kReferenceWindowCount = 5;

  struct WindowResult {
    double log_rate_factor = 0;  // The logarithm of the factor by which the rate should change.
    // The window completed a sample of the reference that was not late.
    bool has_timely_sample = false;
    // The reference has risen above the threshold, so no lower rate would have avoided lateness.
    bool has_reference_risen = false;
  };

  // `is_reference` if no copy has delayed the request.
  void record_latency(Duration latency, bool is_reference, Instant now);
  // False if no request has completed recently.
  bool is_active(Instant now) const { return now <= idle_time_; }
  // True while every recent request is late, so a queue has formed.
  bool has_standing_queue() const;
  // Zero until a request has completed without copies.
  Duration get_reference_p99() const;
  // A moving average of the latency, with copies or without.
  Duration get_mean() const { return mean_; }
  size_t get_sample_count() const { return reference_.get_sample_count(); }
  Duration get_late_threshold() const { return late_threshold_; }
  void set_late_threshold(Duration threshold) { late_threshold_ = threshold; }

  WindowResult finish_window(bool is_reference, Instant now);
  // Lets the rate rise quickly, until requests are late.
  void restart_slow_start() { is_slow_start_ = true; }

 private:
  double get_increase() const;
  Duration take_sample();

  Duration late_threshold_ = Duration::max();
  Duration mean_{};
  Instant last_request_time_ = Instant::min();
  Instant idle_time_ = Instant::min();
  Instant last_decrease_time_ = Instant::min();
  int window_request_count_ = 0;
  int window_late_count_ = 0;
  int consecutive_late_count_ = 0;
  bool is_slow_start_ = false;

  LatencyReference reference_;
  // Of the next sample.
  std::vector<Duration> sample_latencies_;
  int sample_window_count_ = 0;
};

}  // namespace remora
