#include "etcd/call_timeout.h"

#include <gtest/gtest.h>

namespace remora {
namespace {

constexpr Instant kStartTime{1h};

TEST(CallTimeoutTest, FollowsTheHighestRecentLatencyWithinItsLimits) {
  CallTimeout timeout;
  timeout.record_latency(kStartTime, 500ms);
  EXPECT_EQ(timeout.get_timeout(kStartTime), 3s);
  timeout.record_latency(kStartTime, 2s);
  timeout.record_latency(kStartTime, 1s);
  EXPECT_EQ(timeout.get_timeout(kStartTime), 8s);
  timeout.record_latency(kStartTime, 7s);
  EXPECT_EQ(timeout.get_timeout(kStartTime), 12s);
}

TEST(CallTimeoutTest, ReturnsToItsMinimumUnlessSlowRepliesContinue) {
  CallTimeout timeout;
  timeout.record_latency(kStartTime, 3s);
  timeout.record_latency(kStartTime + 10s, 4s);
  timeout.record_latency(kStartTime + 20s, 1ms);
  EXPECT_EQ(timeout.get_timeout(kStartTime + 21s), 12s);
  EXPECT_EQ(timeout.get_timeout(kStartTime + 22s), 3s);
}

}  // namespace
}  // namespace remora
