#include "daemon/priority_policy.h"

#include <gtest/gtest.h>

namespace remora {
namespace {

class PriorityPolicyTest : public testing::Test {
 protected:
  PriorityPolicyTest() { policy_.needs_real_time(now_, usages_, /*has_idle_cores=*/false); }

  // Returns the decision after a second in which `thread` has waited for `wait_duration`.
  bool run_second(Duration wait_duration, bool has_idle_cores = false, const char* thread = "io1") {
    usages_.at(thread).waiting_time += wait_duration;
    return policy_.needs_real_time(now_ += 1s, usages_, has_idle_cores);
  }

 private:
  PriorityPolicy policy_;
  Instant now_;
  LoopThreadUsages usages_{{"bulk0", {}}, {"io0", {}}, {"io1", {}}};
};

TEST_F(PriorityPolicyTest, BusyHostNeedsNoPriorityWhileItsIoThreadsGetACore) {
  for (int index = 0; index < 5; ++index) EXPECT_FALSE(run_second(10ms));
  for (int index = 0; index < 5; ++index) EXPECT_FALSE(run_second(500ms, false, "bulk0"));
  for (const Duration wait_duration : {500ms, 0ms, 500ms}) EXPECT_FALSE(run_second(wait_duration));
}

TEST_F(PriorityPolicyTest, RepeatedWaitGrantsThePriorityUntilItIsMeasuredAgain) {
  EXPECT_FALSE(run_second(100ms));
  EXPECT_TRUE(run_second(100ms));
  for (Duration time = 1s; time < PriorityPolicy::kRealTimeDuration; time += 1s)
    EXPECT_TRUE(run_second(0s));
  EXPECT_FALSE(run_second(0s));
}

TEST_F(PriorityPolicyTest, IdleHostEndsThePriority) {
  run_second(100ms);
  EXPECT_TRUE(run_second(100ms));
  EXPECT_FALSE(run_second(100ms, /*has_idle_cores=*/true));
  EXPECT_FALSE(run_second(0s));
}

}  // namespace
}  // namespace remora
