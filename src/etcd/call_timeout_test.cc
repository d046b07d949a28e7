#include "etcd/call_timeout.h"

#include <gtest/gtest.h>

namespace remora {
namespace {

constexpr Instant kStartTime{1h};

TEST(CallTimeoutTest, FollowsTheHighestRecentLatencyWithinItsLimits) {
  CallTimeout timeout;
  timeout.record_success(kStartTime, 500ms);
  EXPECT_EQ(timeout.get_timeout(kStartTime), 3s);
  timeout.record_success(kStartTime, 2s);
  timeout.record_success(kStartTime, 1s);
  EXPECT_EQ(timeout.get_timeout(kStartTime), 8s);
  timeout.record_success(kStartTime, 7s);
  EXPECT_EQ(timeout.get_timeout(kStartTime), 12s);
}

TEST(CallTimeoutTest, ReturnsToItsMinimumUnlessSlowRepliesContinue) {
  CallTimeout timeout;
  timeout.record_success(kStartTime, 3s);
  timeout.record_success(kStartTime + 10s, 4s);
  timeout.record_success(kStartTime + 20s, 1ms);
  EXPECT_EQ(timeout.get_timeout(kStartTime + 21s), 12s);
  EXPECT_EQ(timeout.get_timeout(kStartTime + 22s), 3s);
}

TEST(CallTimeoutTest, DoublesAfterATimeoutOnlyWithoutARecentSuccess) {
  CallTimeout timeout;
  timeout.record_timeout(kStartTime, 3s);
  timeout.record_timeout(kStartTime, 3s);
  EXPECT_EQ(timeout.get_timeout(kStartTime), 6s);
  timeout.record_timeout(kStartTime + 6s, 6s);
  EXPECT_EQ(timeout.get_timeout(kStartTime + 6s), 12s);

  timeout.record_success(kStartTime + 20s, 1ms);
  timeout.record_timeout(kStartTime + 31s, 3s);
  EXPECT_EQ(timeout.get_timeout(kStartTime + 31s), 3s);
  timeout.record_timeout(kStartTime + 32s, 3s);
  EXPECT_EQ(timeout.get_timeout(kStartTime + 32s), 6s);
}

}  // namespace
}  // namespace remora
