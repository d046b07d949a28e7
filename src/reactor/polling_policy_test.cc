#include "reactor/polling_policy.h"

#include <gtest/gtest.h>

namespace remora {
namespace {

class PollingPolicyTest : public testing::Test {
 protected:
  void record_events(int event_count, Duration interval) {
    for (int index = 0; index < event_count; ++index) policy.record_event(now += interval);
  }

  PollingPolicy policy{1ms};
  Instant now{1h};
};

TEST_F(PollingPolicyTest, IsolatedBurstsDoNotStartPolling) {
  for (int burst_index = 0; burst_index < 100; ++burst_index) {
    now += 100ms;
    record_events(6, 50us);
    ASSERT_FALSE(policy.should_poll(now));
  }
}

TEST_F(PollingPolicyTest, PollsBetweenFrequentBursts) {
  record_events(PollingPolicy::kBusyEventCount, 10us);
  for (int burst_index = 0; burst_index < 100; ++burst_index) {
    record_events(12, 50us);
    ASSERT_TRUE(policy.should_poll(now += 10ms));
  }
}

TEST_F(PollingPolicyTest, StopsPollingOnceEventsAreRare) {
  record_events(100'000, 50us);
  record_events(1, 10ms);
  EXPECT_TRUE(policy.should_poll(now));
  record_events(5, 10ms);
  EXPECT_FALSE(policy.should_poll(now));
}

TEST(HighLoadDetectorTest, ReportsTheLastCompleteWindow) {
  HighLoadDetector detector(20);
  EXPECT_FALSE(detector.has_high_load(Instant(99ms), 20ms));
  EXPECT_TRUE(detector.has_high_load(Instant(100ms), 20ms));
  EXPECT_TRUE(detector.has_high_load(Instant(199ms), 20ms));
  EXPECT_FALSE(detector.has_high_load(Instant(200ms), 39ms));
  // A sleep extends the window.
  EXPECT_FALSE(detector.has_high_load(Instant(1200ms), 139ms));
}

}  // namespace
}  // namespace remora
