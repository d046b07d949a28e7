#include "replication/member/copy_rate_controller.h"

#include <algorithm>
#include <cmath>

namespace remora {
namespace {

constexpr Duration kWindowDuration = 25ms;
// After this long without a guest's request, copies get the whole device.
constexpr Duration kIdleDelay = 250ms;
constexpr int kWindowsPerPause = 16;
constexpr double kReferenceWeight = 0.25;  // Of the newest window without copies.
constexpr double kToleratedSlowdown = 1.15;
// A queue this long outlasts the windows without copies, which then look no better.
constexpr Duration kOverloadLatency = kWindowDuration / 4;
constexpr double kIncreaseFactor = 1.1;
constexpr double kDecreaseFactor = 0.8;

}  // namespace

void CopyRateController::record_latency(Signal& signal, Instant start_time) {
  const Instant now = loop_.get_time();
  advance_window(now);
  last_request_time_ = now;
  signal.log_latency_sum += std::log(std::max<Duration>(now - start_time, 1us).count());
  ++signal.request_count;
}

void CopyRateController::record_copy() {
  last_copy_time_ = loop_.get_time();
  has_window_copied_ = true;
}

uint64_t CopyRateController::get_bytes_per_second() {
  advance_window(loop_.get_time());
  return static_cast<uint64_t>(bytes_per_second_);
}

void CopyRateController::advance_window(Instant now) {
  if (now < window_end_time_) return;
  window_end_time_ = now + kWindowDuration;
  const bool has_copied = std::exchange(has_window_copied_, false);
  if (device_.request_count + commits_.request_count == 0) {
    if (last_request_time_ + kIdleDelay < now) bytes_per_second_ = rates_.max_bytes_per_second;
    return;
  }
  bool is_tolerated = true;
  bool needs_reference = false;
  for (Signal* signal : {&device_, &commits_}) {
    auto& [log_latency_sum, request_count, reference] = *signal;
    if (request_count == 0) continue;
    const double log_latency = std::exchange(log_latency_sum, 0) / std::exchange(request_count, 0);
    if (!has_copied) {
      reference = std::lerp(reference.value_or(log_latency), log_latency, kReferenceWeight);
    }
    needs_reference |= !reference;
    is_tolerated &= reference && log_latency <= *reference + std::log(kToleratedSlowdown) &&
                    log_latency < std::log(kOverloadLatency.count());
  }
  if (has_copied) return adjust_rate(is_tolerated, needs_reference);
  windows_since_reference_ = 0;
  // Copies that begin under load begin slowly.
  if (last_copy_time_ + kIdleDelay < now) bytes_per_second_ = rates_.min_bytes_per_second;
}

void CopyRateController::adjust_rate(bool is_tolerated, bool needs_reference) {
  if (rates_.min_bytes_per_second >= rates_.max_bytes_per_second) return;
  bytes_per_second_ =
      std::clamp<double>(bytes_per_second_ * (is_tolerated ? kIncreaseFactor : kDecreaseFactor),
                         rates_.min_bytes_per_second, rates_.max_bytes_per_second);
  if (++windows_since_reference_ >= kWindowsPerPause || needs_reference) {
    windows_since_reference_ = 0;
    resume_time_ = window_end_time_;
  }
}

}  // namespace remora
