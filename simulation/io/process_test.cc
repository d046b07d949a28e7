#include "simulation/io/process.h"

#include <gmock/gmock.h>

namespace remora::sim {
namespace {

using ::testing::ElementsAre;

TEST(ProcessTest, TimerExpiresByTheProcessClock) {
  Scheduler scheduler(1);
  Process process(scheduler, "slow", {.clock_rate_permille = 950});
  const Instant start = process.get_time();
  Timer timer(process);
  timer.start(19s, [] {});
  scheduler.run_until_idle();
  EXPECT_EQ(process.get_time() - start, 19s);
  EXPECT_EQ(scheduler.get_time(), 20s);
}

TEST(ProcessTest, RunsDeferredCallbacksInOrderBeforeFlushes) {
  Scheduler scheduler(1);
  Process process(scheduler, "process");
  std::vector<int> order;
  process.defer_flush([&] { order.push_back(4); });
  process.defer([&] {
    order.push_back(1);
    process.defer([&] { order.push_back(3); });
  });
  process.defer([&] { order.push_back(2); });
  scheduler.run_until_idle();
  EXPECT_THAT(order, ElementsAre(1, 2, 3, 4));
}

TEST(ProcessTest, PauseDelaysTimersAndKeepsThemCancellable) {
  Scheduler scheduler(1);
  Process process(scheduler, "process");
  std::vector<Duration> expiry_times;
  Timer kept(process);
  Timer cancelled(process);
  kept.start(2s, [&] { expiry_times.push_back(scheduler.get_time()); });
  cancelled.start(1s, [&] { ADD_FAILURE(); });
  process.pause();
  scheduler.run_for(5s);
  cancelled.cancel();
  process.resume();
  scheduler.run_until_idle();
  EXPECT_THAT(expiry_times, ElementsAre(5s));
}

TEST(ProcessTest, CrashDropsCallbacksUntilRestart) {
  Scheduler scheduler(1);
  Process process(scheduler, "process");
  std::vector<int> order;
  process.post(1s, [&] { order.push_back(1); });
  process.defer([&] { order.push_back(2); });
  process.crash();
  process.defer([&] { order.push_back(3); });
  process.restart();
  process.defer([&] { order.push_back(4); });
  scheduler.run_until_idle();
  EXPECT_THAT(order, ElementsAre(4));
}

TEST(SchedulerTest, TraceHashDependsOnlyOnTheSeed) {
  const auto compute_trace_hash = [](uint64_t seed) {
    Scheduler scheduler(seed);
    for (int i = 0; i < 100; ++i) {
      scheduler.schedule(scheduler.get_random().draw_duration(0s, 1s), [] {});
    }
    scheduler.run_until_idle();
    return scheduler.get_trace_hash();
  };
  EXPECT_EQ(compute_trace_hash(1), compute_trace_hash(1));
  EXPECT_NE(compute_trace_hash(1), compute_trace_hash(2));
}

}  // namespace
}  // namespace remora::sim
