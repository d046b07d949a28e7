#include "reactor/reactor.h"

#include <gmock/gmock.h>

#include <thread>

#include "base/polling_requests.h"
#include "reactor/test_support.h"

namespace remora {
namespace {

class ReactorTest : public testing::Test {
 protected:
  std::unique_ptr<Reactor> reactor = *Reactor::create();
};

TEST_F(ReactorTest, RunsTimersThenDeferredCallbacksThenFlushes) {
  std::vector<std::string> order;
  const auto record = [&](const char* name) {
    return [&order, name] { order.emplace_back(name); };
  };
  reactor->schedule_flush(Reactor::FlushPhase::kBulkOutput, record("bulk"));
  reactor->schedule_flush(Reactor::FlushPhase::kDiskSubmission, record("disk"));
  reactor->schedule_flush(Reactor::FlushPhase::kShortOutput, record("short"));
  reactor->defer([&] { reactor->defer(record("nested")); });
  reactor->defer(record("deferred"));
  reactor->start_timer(reactor->get_time(), record("timer"));
  run_for(*reactor, 0s);
  EXPECT_THAT(order, testing::ElementsAre("timer", "deferred", "nested", "short", "disk", "bulk"));
}

TEST_F(ReactorTest, FlushesRepliesBeforeGuestInputAndItsOutputInTheSameIteration) {
  std::vector<std::string> order;
  reactor->schedule_flush(Reactor::FlushPhase::kGuestInput, [&] {
    order.emplace_back("input");
    reactor->defer([&] {
      reactor->schedule_flush(Reactor::FlushPhase::kShortOutput,
                              [&] { order.emplace_back("frame"); });
    });
  });
  reactor->schedule_flush(Reactor::FlushPhase::kShortOutput, [&] { order.emplace_back("reply"); });
  run_for(*reactor, 0s);
  EXPECT_THAT(order, testing::ElementsAre("reply", "input", "frame"));
}

TEST_F(ReactorTest, WakesForTimersBeforeAndAfterACancelledOne) {
  Timer cancelled_timer(*reactor);
  for (const Duration delay : {Duration(1h), Duration(3ms)}) {
    cancelled_timer.start(delay, [] {});
    run_for(*reactor, 1ms);
    cancelled_timer.cancel();
    const Instant start_time = reactor->get_time();
    run_for(*reactor, 10ms);
    EXPECT_GE(reactor->get_time() - start_time, 10ms);
  }
}

TEST(SharedCoreReactorTest, HasRealTimePriorityOnlyWithoutIdleCores) {
  if (!ElevatedPriority().is_real_time_permitted()) GTEST_SKIP() << "requires CAP_SYS_NICE";
  const auto reactor = *Reactor::create({.scheduling_mode = SchedulingMode::kSharedCore});
  for (const bool has_idle_cores : {false, true, false}) {
    reactor->set_host_load(has_idle_cores ? HostLoad::kLow : HostLoad::kHigh);
    int policy = -1;
    reactor->defer([&] { policy = sched_getscheduler(0); });
    run_for(*reactor, 0s);
    EXPECT_EQ(policy, has_idle_cores ? SCHED_OTHER : SCHED_RR);
  }
}

// The bulk threads have SchedulingMode::kNormal, and their waits must not set the host's load.
TEST(SharedCoreReactorTest, OnlyAThreadOnASharedCoreReportsItsUsage) {
  using enum SchedulingMode;
  for (const SchedulingMode mode : {kNormal, kReservedCore, kSharedCore}) {
    const auto reactor = *Reactor::create({.scheduling_mode = mode});
    std::this_thread::sleep_for(1ms);  // Linux updates the statistics at a context switch.
    const bool has_statistics = read_own_usage().running_time > 0s;
    run_for(*reactor, 2 * LongWaitMeter::kMinLongWait);
    const LoopThreadUsage usage = reactor->get_long_wait_usage();
    EXPECT_EQ(usage.running_time + usage.waiting_time > 0s, has_statistics && mode == kSharedCore)
        << "scheduling_mode=" << static_cast<int>(mode);
  }
}

TEST(SharedCoreReactorTest, PollsOnlyWithIdleCoresAndOnRequestOrUnderHighLoad) {
  struct Source final : Reactor::Poller {
    bool poll() override { return prepare_sleep() && ++poll_count > 0; }
    bool prepare_sleep() override {
      polling_requests.peer_count += request_count;
      return true;
    }
    int request_count = 0;
    int poll_count = 0;
  };
  for (const auto& [has_idle_cores, request_count, has_high_load] :
       {std::tuple(true, 0, false), {false, 1, true}, {true, 1, false}, {true, 0, true}}) {
    const auto reactor = *Reactor::create({.scheduling_mode = SchedulingMode::kSharedCore,
                                           .min_polling_load_percent = has_high_load ? 0 : 1000});
    run_for(*reactor, 0s);
    reactor->set_host_load(has_idle_cores ? HostLoad::kLow : HostLoad::kSaturated);
    Source source;
    source.request_count = request_count;
    reactor->add_poller(source);
    ASSERT_TRUE(run_until(*reactor, [&] { return reactor->get_iteration_count() > 10'000; }));
    reactor->remove_poller(source);
    EXPECT_EQ(source.poll_count > 5000, has_idle_cores && (request_count > 0 || has_high_load));
  }
}

TEST_F(ReactorTest, TimerDoesNotExpireEarly) {
  const Instant start_time = reactor->get_time();
  run_for(*reactor, 20ms);
  EXPECT_GE(reactor->get_time() - start_time, 20ms);
}

TEST_F(ReactorTest, RunsPostedCallbacksInOrderOfEachThread) {
  constexpr int kPostCount = 10'000;
  std::array<int, 4> counts{};
  std::vector<std::jthread> threads;
  threads.reserve(counts.size());
  for (int& count : counts) {
    threads.emplace_back([&] {
      for (int index = 0; index < kPostCount; ++index) {
        reactor->post([&count, index] { EXPECT_EQ(count++, index); });
      }
    });
  }
  EXPECT_TRUE(run_until(*reactor, [&] { return std::ranges::min(counts) == kPostCount; }));
}

TEST_F(ReactorTest, DispatchWakesAnotherReactorThatMayThenBeDestroyed) {
  for (int index = 0; index < 200; ++index) {
    std::atomic<bool> is_destroyed = false;
    std::unique_ptr<Reactor> target = *Reactor::create();
    reactor->defer([&, &loop = *target] { loop.dispatch([&loop] { loop.stop(); }); });
    const std::jthread thread([&] {
      target->run();
      target.reset();
      is_destroyed = true;
    });
    if (index % 2 == 0) std::this_thread::sleep_for(1ms);
    ASSERT_TRUE(run_until(*reactor, [&] { return is_destroyed.load(); }));
  }
}

TEST_F(ReactorTest, StopEndsCurrentOrNextRun) {
  reactor->stop();
  reactor->run();
  bool has_run = false;
  reactor->defer([&] { has_run = true; });
  const std::jthread thread(
      [&] { reactor->post([&] { std::jthread([&] { reactor->stop(); }); }); });
  reactor->run();
  EXPECT_TRUE(has_run);
}

TEST_F(ReactorTest, DestructionDropsCallbacksThatOwnTimers) {
  const auto token = std::make_shared<int>();
  const auto make_callback = [&] {
    auto timer = std::make_unique<Timer>(*reactor);
    timer->start(1h, [token] {});
    return [timer = std::move(timer)] { ADD_FAILURE() << "a dropped callback ran"; };
  };
  reactor->defer(make_callback());
  reactor->post(make_callback());
  reactor->start_timer(reactor->get_time(), make_callback());
  reactor.reset();
  EXPECT_EQ(token.use_count(), 1);
}

}  // namespace
}  // namespace remora
