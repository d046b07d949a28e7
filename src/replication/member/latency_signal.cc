#include "replication/member/latency_signal.h"

#include <algorithm>
#include <cmath>

namespace remora {
namespace {

constexpr double kToleratedLateFraction = 0.01;
// These three are changes of the rate's logarithm in one window. Late requests come in bursts, so
// without kMaxDecrease one stall would end the copies.
constexpr double kIncrease = 0.025;
constexpr double kMaxIncrease = 0.2;
constexpr double kMaxDecrease = 0.35;
// Stalls that occur without copies too must not lower the rate. Their estimate is noisy.
constexpr double kReferenceDecreaseMargin = 1.5;
constexpr double kReferenceDecreaseWeight = 1.0 / 64;
constexpr double kEmptyWindowIncrease = kIncrease / 10;

// A longer queue outlasts the pauses of the copies, so it would become its own reference.
constexpr Duration kMaxToleratedLatency = 30ms;
constexpr int kStandingQueueRequestCount = 8;

constexpr double kReferenceWeight = 0.25;  // Of the newest p99.
// A p99 is taken from at least kMinReferenceWindowCount windows, and from more for a light guest.
constexpr int kMinReferenceWindowCount = 5;
constexpr int kMaxReferenceWindowCount = 100;
constexpr size_t kMinReferenceLatencyCount = 100;
constexpr size_t kMaxReferenceLatencyCount = 1000;

}  // namespace

void LatencySignal::record_latency(Duration latency, bool is_reference) {
  const bool is_late = latency > late_latency_;
  ++window_request_count_;
  window_late_count_ += is_late ? 1 : 0;
  consecutive_late_count_ =
      is_late ? std::min(consecutive_late_count_ + 1, kStandingQueueRequestCount) : 0;
  if (is_reference && reference_latencies_.size() < kMaxReferenceLatencyCount)
    reference_latencies_.push_back(std::max<Duration>(latency, 1us));
}

bool LatencySignal::has_standing_queue() const {
  return consecutive_late_count_ == kStandingQueueRequestCount;
}

Duration LatencySignal::get_reference_p99() const {
  return Duration(reference_log_p99_ ? std::llround(std::exp(*reference_log_p99_)) : 0);
}

void LatencySignal::start_window(Tolerance tolerance) {
  late_latency_ = kMaxToleratedLatency;
  if (reference_log_p99_) {
    late_latency_ =
        std::clamp(std::chrono::duration_cast<Duration>(tolerance.slowdown * get_reference_p99()),
                   tolerance.min_latency, kMaxToleratedLatency);
  }
}

double LatencySignal::finish_window(bool is_reference) {
  if (is_reference && !reference_latencies_.empty()) update_reference();
  const int request_count = std::exchange(window_request_count_, 0);
  const int late_count = std::exchange(window_late_count_, 0);
  empty_window_count_ =
      request_count == 0 ? std::min(empty_window_count_ + 1, kIdleWindowCount) : 0;
  if (request_count == 0)
    return empty_window_count_ == kIdleWindowCount ? kMaxIncrease : kEmptyWindowIncrease;
  const double decrease =
      std::min(kIncrease * late_count / (kToleratedLateFraction * request_count), kMaxDecrease);
  if (is_reference)
    reference_decrease_ = std::lerp(reference_decrease_, decrease, kReferenceDecreaseWeight);
  return std::clamp(kReferenceDecreaseMargin * reference_decrease_, kIncrease, kMaxIncrease) -
         decrease;
}

// The mean of logarithms ignores a rare stall, which would otherwise excuse any copy for seconds.
void LatencySignal::update_reference() {
  ++reference_window_count_;
  const bool is_sample_complete = reference_window_count_ >= kMaxReferenceWindowCount ||
                                  (reference_window_count_ >= kMinReferenceWindowCount &&
                                   reference_latencies_.size() >= kMinReferenceLatencyCount);
  if (reference_log_p99_ && !is_sample_complete) return;
  const auto p99 = reference_latencies_.begin() + (std::ssize(reference_latencies_) * 99 / 100);
  std::ranges::nth_element(reference_latencies_, p99);
  const double log_p99 = std::log(p99->count());
  reference_log_p99_ = std::lerp(reference_log_p99_.value_or(log_p99), log_p99, kReferenceWeight);
  reference_latencies_.clear();
  reference_window_count_ = 0;
}

}  // namespace remora
