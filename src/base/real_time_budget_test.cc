#include "base/real_time_budget.h"

#include <gtest/gtest.h>

namespace remora {
namespace {

using namespace std::chrono_literals;

TEST(RealTimeBudgetTest, ThreadWithinItsShareIsNeverDemoted) {
  RealTimeBudget budget;
  for (int index = 0; index < 1000; ++index) {
    budget.record_usage(10ms, 100us * RealTimeBudget::kSharePercent);
    ASSERT_FALSE(budget.is_exhausted());
  }
}

TEST(RealTimeBudgetTest, ThreadThatNeverSleepsGetsItsShareAfterAnyIdleTime) {
  RealTimeBudget budget;
  budget.record_usage(1h, 0s);
  int real_time_ms = 0;
  for (int time_ms = 0; time_ms < 10'000; ++time_ms) {
    if (!budget.is_exhausted()) ++real_time_ms;
    budget.record_usage(1ms, 1ms);
  }
  EXPECT_NEAR(real_time_ms, 100 * RealTimeBudget::kSharePercent, 100);
}

}  // namespace
}  // namespace remora
