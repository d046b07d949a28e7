#include "base/thread_priority.h"

#include <gtest/gtest.h>

#include <future>

#include "base/thread_cores.h"
#include "base/worker_pool.h"

namespace remora {
namespace {

TEST(ThreadPriorityTest, ThreadThatFillsItsOnlyCoreLosesAndRegainsRealTimePriority) {
  const std::jthread thread([] {
    ElevatedPriority priority;  // The budget must follow the later change of its cores.
    ASSERT_EQ(pin_thread(sched_getcpu()), absl::OkStatus());
    if (!priority.is_real_time_permitted()) GTEST_SKIP() << "requires CAP_SYS_NICE";
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(30);
    for (const int policy : {SCHED_RR, SCHED_OTHER, SCHED_RR}) {
      while (sched_getscheduler(0) != policy) {
        ASSERT_LT(std::chrono::steady_clock::now(), deadline) << "policy=" << policy;
        priority.enforce_budget();
      }
      EXPECT_EQ(priority.is_real_time_available(), policy == SCHED_RR);
    }
  });
}

// Otherwise a thread that it has preempted gets only the time in which it sleeps.
TEST(ThreadPriorityTest, RealTimeThreadLeavesItsCoreAfterEachIntervalAndKeepsItsAffinity) {
  const CoreSet cores = get_thread_cores();
  ElevatedPriority priority;
  if (!priority.is_real_time_permitted() || cores.size() < 4)
    GTEST_SKIP() << "requires CAP_SYS_NICE and four cores";
  // Linux can move the thread back at once, and a long interval can exhaust the budget.
  constexpr int kIntervalCount = 40;
  int migration_count = 0;
  for (int index = 0; index < kIntervalCount; ++index) {
    const auto end_time = get_processor_time() + ElevatedPriority::kMigrationInterval;
    while (get_processor_time() < end_time) {
    }
    const int core = sched_getcpu();
    priority.enforce_budget();
    if (sched_getcpu() != core) ++migration_count;
  }
  EXPECT_GE(migration_count, kIntervalCount / 4);
  EXPECT_EQ(get_thread_cores(), cores);
}

// A migration would lower the rate of a thread that has a backlog.
TEST(ThreadPriorityTest, ThreadWithWorkPostponesItsMigrationForABoundedTime) {
  ElevatedPriority priority;
  if (!priority.is_real_time_permitted() || get_thread_cores().size() < 4)
    GTEST_SKIP() << "requires CAP_SYS_NICE and four cores";
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(30);
  for (const bool is_due : {true, false, true}) {
    while (priority.is_migration_due() != is_due) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline) << "is_due=" << is_due;
      priority.enforce_budget(/*has_work=*/true);
    }
  }
  priority.enforce_budget(/*has_work=*/false);
  EXPECT_FALSE(priority.is_migration_due());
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
