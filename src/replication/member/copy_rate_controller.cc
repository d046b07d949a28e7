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
constexpr double kIncreaseFactor = 1.1;
constexpr double kDecreaseFactor = 0.8;

}  // namespace

void CopyRateController::record_guest_request(Instant start_time) {
  const Instant now = loop_.get_time();
  advance_window(now);
  last_request_time_ = now;
  window_.log_latency_sum += std::log(std::max<Duration>(now - start_time, 1us).count());
  ++window_.request_count;
}

void CopyRateController::record_copy() {
  last_copy_time_ = loop_.get_time();
  window_.has_copy = true;
}

uint64_t CopyRateController::get_bytes_per_second() {
  advance_window(loop_.get_time());
  return static_cast<uint64_t>(bytes_per_second_);
}

void CopyRateController::advance_window(Instant now) {
  if (now < window_.end_time) return;
  const Window window = std::exchange(window_, {.end_time = now + kWindowDuration});
  if (window.request_count == 0) {
    if (last_request_time_ + kIdleDelay < now) bytes_per_second_ = rates_.max_bytes_per_second;
    return;
  }
  const double log_latency = window.log_latency_sum / window.request_count;
  if (window.has_copy) return adjust_rate(log_latency);
  reference_log_latency_ =
      std::lerp(reference_log_latency_.value_or(log_latency), log_latency, kReferenceWeight);
  windows_since_reference_ = 0;
  // Copies that begin under load begin slowly.
  if (last_copy_time_ + kIdleDelay < now) bytes_per_second_ = rates_.min_bytes_per_second;
}

void CopyRateController::adjust_rate(double log_latency) {
  if (rates_.min_bytes_per_second >= rates_.max_bytes_per_second) return;
  const bool is_tolerated = reference_log_latency_ &&
                            log_latency <= *reference_log_latency_ + std::log(kToleratedSlowdown);
  bytes_per_second_ =
      std::clamp<double>(bytes_per_second_ * (is_tolerated ? kIncreaseFactor : kDecreaseFactor),
                         rates_.min_bytes_per_second, rates_.max_bytes_per_second);
  if (++windows_since_reference_ >= kWindowsPerPause || !reference_log_latency_) {
    windows_since_reference_ = 0;
    resume_time_ = window_.end_time;
  }
}

}  // namespace remora
