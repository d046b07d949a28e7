#include "reactor/reactor.h"

#include <gmock/gmock.h>

#include <thread>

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
