#pragma once

#include <algorithm>

#include "io/event_loop.h"

namespace remora {

// Decides whether a reactor without work polls or sleeps, and when it changes its core.
//
// Polling avoids the latency of a wake-up, but only pays off while events arrive at short intervals
// and no other thread needs the core. The kernel can leave two polling threads on one core for tens
// of milliseconds while others are idle, so the reactor moves itself. If that does not help, the
// machine is busy, and it sleeps: a thread that wakes can preempt another, unlike one that yields.
class PollingPolicy {
 public:
  // Consecutive events, each within poll_duration of the last, that start polling.
  static constexpr int kBusyEventCount = 16;
  static constexpr Duration kSampleDuration = 1ms;
  // Consecutive samples on a shared core that suspend polling.
  static constexpr int kMaxContendedSampleCount = 4;
  static constexpr Duration kSuspensionDuration = 100ms;

  // The thread's use of its core since the previous sample, during which it was polling.
  struct Sample {
    Duration elapsed_time;
    Duration processor_time;
    bool was_preempted = false;
  };

  explicit PollingPolicy(Duration poll_duration) : poll_duration_(poll_duration) {}

  void record_event(Instant now) {
    if (now - last_event_time_ > poll_duration_) event_count_ /= 2;
    event_count_ = std::min(event_count_ + 1, 4 * kBusyEventCount);
    last_event_time_ = now;
  }

  // Returns true if the thread should move to another core.
  bool record_sample(Instant now, const Sample& sample) {
    if (!sample.was_preempted || sample.processor_time > sample.elapsed_time * 2 / 3) {
      contended_sample_count_ = 0;
      return false;
    }
    if (++contended_sample_count_ < kMaxContendedSampleCount) return true;
    contended_sample_count_ = 0;
    suspension_end_time_ = now + kSuspensionDuration;
    return false;
  }

  bool should_poll(Instant now) const {
    return event_count_ >= kBusyEventCount && now - last_event_time_ < poll_duration_ &&
           now >= suspension_end_time_;
  }

 private:
  Duration poll_duration_;
  int event_count_ = 0;
  int contended_sample_count_ = 0;
  Instant last_event_time_;
  Instant suspension_end_time_;
};

}  // namespace remora
