#include "base/thread_priority.h"

#include <gtest/gtest.h>

#include <future>

#include "base/thread_cores.h"
#include "base/thread_saturation.h"
#include "base/worker_pool.h"

namespace remora {
namespace {

TEST(ThreadPriorityTest, ThreadThatNeverSleepsLosesAndRegainsRealTimePriority) {
  ElevatedPriority priority;
  if (!priority.is_real_time_permitted()) GTEST_SKIP() << "requires CAP_SYS_NICE";
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(30);
  for (const int policy : {SCHED_RR, SCHED_OTHER, SCHED_RR}) {
    while (sched_getscheduler(0) != policy) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline) << "policy=" << policy;
      priority.enforce_budget();
    }
    if (policy == SCHED_OTHER) EXPECT_FALSE(is_thread_saturated);
  }
}

TEST(ThreadPriorityTest, ThreadThatNeverSleepsIsSaturatedUntilItIsSuspended) {
  ElevatedPriority priority;
  if (!priority.is_real_time_permitted()) GTEST_SKIP() << "requires CAP_SYS_NICE";
  EXPECT_FALSE(is_thread_saturated);
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(30);
  while (!is_thread_saturated) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    priority.enforce_budget();
  }
  priority.set_suspended(true);
  EXPECT_FALSE(is_thread_saturated);
}

TEST(ThreadPriorityTest, WorkerInheritsNeitherThePriorityNorTheCoreOfItsCreator) {
  const std::jthread creator([] {
    const CoreSet all_cores = get_thread_cores();
    ASSERT_EQ(pin_thread(*all_cores.begin()), absl::OkStatus());
    const ElevatedPriority priority;
    std::promise<std::pair<int, CoreSet>> result;
    WorkerPool pool("test", 1);
    pool.submit_task([&] { result.set_value({sched_getscheduler(0), get_thread_cores()}); });
    EXPECT_EQ(result.get_future().get(), std::pair(SCHED_OTHER, all_cores));
  });
}

}  // namespace
}  // namespace remora
