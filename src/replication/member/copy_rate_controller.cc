#include "replication/member/copy_rate_controller.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace remora {
namespace {

constexpr Duration kWindowDuration = 25ms;
// After this long without a guest's request, copies get the whole device.
constexpr Duration kIdleDelay = 250ms;
constexpr int kWindowsPerPause = 16;
constexpr double kReferenceWeight = 0.25;  // Of the newest window without copies.
constexpr double kToleratedSlowdown = 1.2;
// Copies may always raise the p99 to this. On a fast device, a fifth is less than one slice takes.
constexpr Duration kToleratedLatency = 300us;
constexpr size_t kMaxWindowLatencyCount = 1000;
// A queue this long outlasts the windows without copies, which then look no better.
constexpr Duration kOverloadLatency = kWindowDuration / 4;
// The device cannot serve both its guests and the minimum rate, which then falls. It recovers
// slowly, so that the guests' backlog empties.
constexpr Duration kBacklogLatency = kWindowDuration / 2;
constexpr double kLowestMinRateShare = 1.0 / 8;
constexpr double kMinRateRecoveryFactor = 1.01;
// Of one window, so that one stall does not end the copies.
constexpr double kMaxRateFactor = 1.4;
// A limit far above what the device or network delivers would only fill their queues, and would
// need many windows to take effect when guests slow down.
constexpr double kMaxLimitPerAchievedRate = 1.5;
// Copies count as reaching a rate that is at most this much above theirs.
constexpr double kReachedRateFactor = 1.25;

}  // namespace

bool CopyRateController::Signal::has_median_above(Duration latency) const {
  return 2 * std::ranges::count_if(latencies, [=](Duration sample) { return sample >= latency; }) >
         std::ssize(latencies);
}

std::optional<double> CopyRateController::Signal::finish_window(bool has_copied) {
  if (latencies.empty()) return std::nullopt;
  const auto p99 = latencies.begin() + (std::ssize(latencies) * 99 / 100);
  std::ranges::nth_element(latencies, p99);
  const double log_p99 = std::log(p99->count());
  const bool is_overloaded = has_median_above(kOverloadLatency);
  latencies.clear();
  if (!has_copied) {
    reference_log_p99 = std::lerp(reference_log_p99.value_or(log_p99), log_p99, kReferenceWeight);
  }
  if (!reference_log_p99 || is_overloaded) return 1 / kMaxRateFactor;
  // Proportional and symmetric in the logarithm, so that the noise of one window's p99 cancels out.
  const double tolerated_p99 = std::max<double>(kToleratedSlowdown * std::exp(*reference_log_p99),
                                                kToleratedLatency.count());
  return std::clamp(std::sqrt(tolerated_p99 / std::exp(log_p99)), 1 / kMaxRateFactor,
                    kMaxRateFactor);
}

void CopyRateController::record_latency(Signal& signal, Instant start_time) {
  const Instant now = loop_.get_time();
  advance_window(now);
  last_request_time_ = now;
  if (signal.latencies.size() < kMaxWindowLatencyCount) {
    signal.latencies.push_back(std::max<Duration>(now - start_time, 1us));
  }
}

void CopyRateController::record_copy(uint64_t size_bytes) {
  last_copy_time_ = loop_.get_time();
  window_copied_bytes_ += size_bytes;
}

uint64_t CopyRateController::get_bytes_per_second() {
  advance_window(loop_.get_time());
  return static_cast<uint64_t>(bytes_per_second_);
}

CopyRateController::Bottleneck CopyRateController::get_bottleneck() const {
  const double reachable_rate = kReachedRateFactor * achieved_bytes_per_second_;
  if (limit_ && static_cast<double>(*limit_) <= reachable_rate) return Bottleneck::kLimit;
  if (bytes_per_second_ > reachable_rate) return Bottleneck::kTransfer;
  return bytes_per_second_ < static_cast<double>(rates_.max_bytes_per_second)
             ? slowest_signal_
             : Bottleneck::kMaxRate;
}

void CopyRateController::advance_window(Instant now) {
  if (now < window_end_time_) return;
  const Duration wall_time = loop_.get_wall_time().time_since_epoch();
  window_end_time_ = now + (kWindowDuration - wall_time % kWindowDuration);
  const uint64_t copied_bytes = std::exchange(window_copied_bytes_, 0);
  const double achieved_rate =
      static_cast<double>(copied_bytes) / convert_to_seconds(kWindowDuration);
  if (copied_bytes > 0) {
    achieved_bytes_per_second_ = std::midpoint(achieved_bytes_per_second_, achieved_rate);
  }
  if (device_.latencies.empty() && commits_.latencies.empty()) {
    if (last_request_time_ + kIdleDelay < now) bytes_per_second_ = rates_.max_bytes_per_second;
    return;
  }
  const bool has_backlog =
      device_.has_median_above(kBacklogLatency) || commits_.has_median_above(kBacklogLatency);
  min_rate_share_ =
      std::clamp(min_rate_share_ * (has_backlog ? 1 / kMaxRateFactor : kMinRateRecoveryFactor),
                 kLowestMinRateShare, 1.0);
  double factor = kMaxRateFactor;
  bool needs_reference = wall_time / kWindowDuration % kWindowsPerPause == 0;
  for (Signal* signal : {&device_, &commits_}) {
    const std::optional<double> signal_factor = signal->finish_window(copied_bytes > 0);
    if (signal_factor && *signal_factor < factor) {
      factor = *signal_factor;
      slowest_signal_ =
          signal == &device_ ? Bottleneck::kDeviceLatency : Bottleneck::kCommitLatency;
    }
    needs_reference |= signal_factor && !signal->reference_log_p99;
  }
  if (copied_bytes > 0) {
    return set_rate(factor * std::min(bytes_per_second_, kMaxLimitPerAchievedRate * achieved_rate),
                    needs_reference);
  }
  // Copies that begin under load begin slowly.
  if (last_copy_time_ + kIdleDelay < now) bytes_per_second_ = rates_.min_bytes_per_second;
}

void CopyRateController::set_rate(double bytes_per_second, bool needs_reference) {
  if (rates_.min_bytes_per_second >= rates_.max_bytes_per_second) return;
  bytes_per_second_ = std::clamp<double>(
      bytes_per_second, min_rate_share_ * rates_.min_bytes_per_second, rates_.max_bytes_per_second);
  if (needs_reference) resume_time_ = window_end_time_;
}

}  // namespace remora
