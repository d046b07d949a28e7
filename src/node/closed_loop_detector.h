#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

namespace remora {

// Recognizes a guest whose request rate is limited by its latency. It replaces each completed
// request, so the number in flight keeps returning to its maximum. With independent arrivals, the
// mean of that number's peaks is about half of the maximum. Performs no I/O.
class ClosedLoopDetector {
 public:
  static constexpr uint32_t kWindowRequestCount = 64;
  static constexpr double kMinPeakRatio = 0.75;
  // Chance makes single windows of independent arrivals look closed.
  static constexpr int kMinWindowCount = 4;

  // Returns true after each window of a closed loop.
  bool record_start() {
    ++pending_count_;
    is_rising_ = true;
    if (++window_.request_count < kWindowRequestCount || window_.peak_count == 0) return false;
    const Window window = std::exchange(window_, {});
    const uint32_t max_peak =
        std::max(window.max_peak, std::exchange(previous_max_peak_, window.max_peak));
    const bool is_closed = window.peak_sum >= kMinPeakRatio * max_peak * window.peak_count;
    closed_window_count_ = is_closed ? std::min(closed_window_count_ + 1, kMinWindowCount) : 0;
    return closed_window_count_ == kMinWindowCount;
  }

  void record_completion() {
    if (std::exchange(is_rising_, false)) {
      ++window_.peak_count;
      window_.peak_sum += pending_count_;
      window_.max_peak = std::max(window_.max_peak, pending_count_);
    }
    --pending_count_;
  }

 private:
  struct Window {
    uint32_t request_count = 0;
    uint32_t peak_count = 0;
    uint32_t peak_sum = 0;
    uint32_t max_peak = 0;
  };

  Window window_;
  uint32_t previous_max_peak_ = 0;
  uint32_t pending_count_ = 0;
  int closed_window_count_ = 0;
  bool is_rising_ = false;
};

}  // namespace remora
