#include "base/real_time_budget.h"

#include <gtest/gtest.h>

#include <vector>

namespace remora {
namespace {

using namespace std::chrono_literals;

// Returns the mean number of threads with real-time priority, of `thread_count` that never sleep.
double simulate_threads(int thread_count, int core_count) {
  constexpr int kDurationMs = 10'000;
  RealTimeBudget budget;
  std::vector<bool> has_priority(thread_count, true);
  int real_time_ms = 0;
  for (int time_ms = 0; time_ms < kDurationMs; ++time_ms) {
    const RealTimeBudget::Clock::time_point now(1h + time_ms * 1ms);
    for (auto&& is_real_time : has_priority) {
      if (is_real_time) ++real_time_ms;
      is_real_time = is_real_time ? budget.consume_time(now, 1ms, core_count) : budget.is_full(now);
    }
  }
  return static_cast<double>(real_time_ms) / kDurationMs;
}

TEST(RealTimeBudgetTest, ThreadsWithinTheShareAreNeverDemoted) {
  EXPECT_EQ(simulate_threads(1, 2), 1);
  EXPECT_EQ(simulate_threads(16, 32), 16);
}

TEST(RealTimeBudgetTest, AnyNumberOfThreadsGetsAboutHalfOfTheCores) {
  for (const auto& [thread_count, core_count] : {std::pair(1, 1), {4, 4}, {20, 4}, {32, 32}}) {
    SCOPED_TRACE(testing::Message()
                 << "thread_count=" << thread_count << " core_count=" << core_count);
    const double share = simulate_threads(thread_count, core_count) / core_count;
    EXPECT_LE(share, 0.51);
    EXPECT_GE(share, 0.47);
  }
}

}  // namespace
}  // namespace remora
