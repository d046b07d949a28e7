#include "replication/member/latency_signal.h"

#include <algorithm>
#include <utility>

namespace remora {
namespace {

constexpr size_t kMaxSampleCount = 12;

constexpr double kToleratedLateFraction = 0.01;
// These three are changes of the rate's logarithm in one window. Late requests come in bursts, so
// without kMaxDecrease one stall would end the copies.
constexpr double kIncrease = 0.025;
constexpr double kSlowStartIncrease = 0.2;
constexpr double kMaxDecrease = 0.35;
// A window without requests is little evidence.
constexpr double kEmptyWindowWeight = 0.1;
constexpr int kStandingQueueRequestCount = 8;

// A light guest's sample spans several pauses.
constexpr size_t kMinSampleLatencyCount = 12;
constexpr size_t kMaxSampleLatencyCount = 2000;
constexpr int kMaxSampleWindowCount = 10;

constexpr Duration kMeanTimeConstant = 500ms;

// A guest with one request in flight is active while it waits, hence the factor.
constexpr Duration kIdleDelay = 600ms;
constexpr int kIdleLatencyFactor = 2;

}  // namespace

void LatencyReference::add_sample(Duration sample) {
  const Duration previous_sample = samples_.empty() ? sample : samples_.back();
  if (samples_.size() == kMaxSampleCount) samples_.pop_front();
  samples_.push_back(sample);
  std::vector<Duration> sorted(samples_.begin(), samples_.end());
  std::ranges::sort(sorted);
  const auto [lower_sample, higher_sample] = std::minmax(sample, previous_sample);
  level_ = std::clamp(sorted[(sorted.size() - 1) * 3 / 4], lower_sample, higher_sample * 3 / 2);
}

void LatencySignal::record_latency(Duration latency, bool is_reference, Instant now) {
  idle_time_ = now + kIdleDelay + kIdleLatencyFactor * latency;
  // Each weighs as much as the time since the previous one.
  const Duration interval =
      now - std::max(std::exchange(last_request_time_, now), now - kMeanTimeConstant);
  mean_ += std::chrono::duration_cast<Duration>(
      (latency - mean_) * (convert_to_seconds(interval) / convert_to_seconds(kMeanTimeConstant)));
  const bool is_late = latency > late_threshold_;
  // One stall should cause one decrease, so its other requests do not count.
  if (is_reference || now - latency >= last_decrease_time_ ||
      now - last_decrease_time_ > late_threshold_) {
    ++window_request_count_;
    window_late_count_ += is_late ? 1 : 0;
  }
  consecutive_late_count_ =
      is_late ? std::min(consecutive_late_count_ + 1, kStandingQueueRequestCount) : 0;
  if (is_reference && sample_latencies_.size() < kMaxSampleLatencyCount)
    sample_latencies_.push_back(std::max<Duration>(latency, 1us));
}

bool LatencySignal::has_standing_queue() const {
  return consecutive_late_count_ == kStandingQueueRequestCount;
}

Duration LatencySignal::get_reference_p99() const {
  return get_sample_count() != 0 || sample_latencies_.empty() ? reference_.get_level()
                                                              : std::ranges::max(sample_latencies_);
}

LatencySignal::WindowResult LatencySignal::finish_window(bool is_reference, Instant now) {
  const int request_count = std::exchange(window_request_count_, 0);
  const int late_count = std::exchange(window_late_count_, 0);
  // Without requests, the last ones decide: a guest that waits in a long queue completes few.
  if (request_count == 0) {
    if (consecutive_late_count_ == 0) return {kEmptyWindowWeight * get_increase()};
    return {consecutive_late_count_ > 1 ? -kEmptyWindowWeight * kMaxDecrease : 0};
  }
  if (is_reference) {
    if (sample_latencies_.empty()) return {};
    ++sample_window_count_;
    if (sample_window_count_ < (sample_latencies_.size() < kMinSampleLatencyCount
                                    ? kMaxSampleWindowCount
                                    : kReferenceWindowCount)) {
      return {};
    }
    const Duration sample = take_sample();
    reference_.add_sample(sample);
    return {.has_timely_sample = sample <= late_threshold_,
            .has_reference_risen = reference_.get_level() > late_threshold_};
  }
  const double decrease = kIncrease * late_count / (kToleratedLateFraction * request_count);
  if (decrease > kIncrease) {
    is_slow_start_ = false;
    last_decrease_time_ = now;
  }
  return {.log_rate_factor = get_increase() - std::min(decrease, kMaxDecrease)};
}

double LatencySignal::get_increase() const {
  return is_slow_start_ ? kSlowStartIncrease : kIncrease;
}

Duration LatencySignal::take_sample() {
  const auto p99 = sample_latencies_.begin() + (std::ssize(sample_latencies_) * 99 / 100);
  std::ranges::nth_element(sample_latencies_, p99);
  const Duration sample = *p99;
  sample_latencies_.clear();
  sample_window_count_ = 0;
  return sample;
}

}  // namespace remora
