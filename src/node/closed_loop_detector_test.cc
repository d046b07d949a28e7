#include "node/closed_loop_detector.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace remora {
namespace {

constexpr int kRequestCount = 100'000;
constexpr double kLatencyUs = 200;

// A `depth` of zero selects Poisson arrivals. Completions are rounded up to `batch_us`.
double measure_detected_fraction(int depth, double mean_gap_us, double batch_us) {
  std::mt19937 random(1);
  std::exponential_distribution<double> draw_factor;
  std::multimap<double, bool> events;  // From the time to whether a request starts.
  for (int index = 0; index < std::max(depth, 1); ++index) events.emplace(0, true);
  ClosedLoopDetector detector;
  int detected_count = 0;
  for (int started_count = 0; started_count < kRequestCount; events.erase(events.begin())) {
    const auto [time_us, is_start] = *events.begin();
    if (is_start) {
      ++started_count;
      detected_count += detector.record_start() ? 1 : 0;
      const double end_us = time_us + kLatencyUs * (1 + draw_factor(random) / 8);
      events.emplace(std::ceil(end_us / batch_us) * batch_us, false);
    } else {
      detector.record_completion();
    }
    if (is_start == (depth == 0)) events.emplace(time_us + mean_gap_us * draw_factor(random), true);
  }
  return 1.0 * detected_count * ClosedLoopDetector::kWindowRequestCount / kRequestCount;
}

TEST(ClosedLoopDetectorTest, DetectsGuestThatReplacesEachCompletedRequest) {
  for (const int depth : {1, 2, 8, 32}) {
    for (const double batch_us : {1, 100})
      EXPECT_GT(measure_detected_fraction(depth, 10, batch_us), 0.9) << depth << " " << batch_us;
  }
}

TEST(ClosedLoopDetectorTest, IgnoresIndependentArrivals) {
  for (const double gap_us : {500, 100, 50}) {
    for (const double batch_us : {1, 100})
      EXPECT_LT(measure_detected_fraction(0, gap_us, batch_us), 0.001) << gap_us << " " << batch_us;
  }
}

}  // namespace
}  // namespace remora
