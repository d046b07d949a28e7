#include "reactor/long_wait_meter.h"

#include <gtest/gtest.h>

namespace remora {
namespace {

// A host without busy guests has short waits too.
TEST(LongWaitMeterTest, CountsOnlyWaitsAsLongAsATimeSlice) {
  LongWaitMeter meter;
  Instant now;
  LoopThreadUsage usage;
  for (int index = 1; index <= 1000; ++index) {
    const Duration wait = index % 500 == 0 ? 3ms : 100us;
    usage.running_time += 100us;
    usage.waiting_time += wait;
    now += 100us + wait;
    if (meter.needs_sample(now)) meter.record_sample(now, usage);
  }
  EXPECT_EQ(meter.get_usage().running_time, 100ms);
  // A sample includes the short waits since the previous one.
  EXPECT_GE(meter.get_usage().waiting_time, 2 * 3ms);
  EXPECT_LT(meter.get_usage().waiting_time, 2 * (3ms + LongWaitMeter::kMinLongWait));
}

TEST(LongWaitMeterTest, CallingThreadsUsageAdvances) {
  const Duration start_time = read_own_usage().running_time;
  const auto deadline = std::chrono::steady_clock::now() + 30s;
  while (read_own_usage().running_time == start_time)
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
}

}  // namespace
}  // namespace remora
