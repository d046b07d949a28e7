#include "reactor/movable_loop.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <future>
#include <thread>

#include "reactor/test_support.h"

namespace remora {
namespace {

// Keeps one event of each kind pending, and counts those that have run.
struct EventSource final : IoLoop::DescriptorHandler, IoLoop::Poller, IoLoop::MoveListener {
  enum Kind : uint8_t { kDescriptor, kPoller, kTimer, kFlush, kWorker, kKindCount };

  explicit EventSource(MovableLoop& movable_loop) : loop(movable_loop) {
    loop.add_descriptor(readable.get(), EPOLLIN, *this);
    loop.add_poller(*this);
    loop.add_move_listener(*this);
    repeat_event(kTimer, [this](const auto& next) { timer.start(1us, next); });
    repeat_event(kFlush, [this](const auto& next) {
      loop.schedule_flush(IoLoop::FlushPhase::kBulkOutput, next);
    });
    repeat_event(kWorker, [this](const auto& next) { loop.run_on_worker([] {}, next); });
  }

  void repeat_event(Kind kind, const std::function<void(std::function<void()>)>& schedule) {
    schedule([=, this] {
      record_event(kind);
      loop.defer([=, this] { repeat_event(kind, schedule); });
    });
  }
  bool record_event(Kind kind) {
    EXPECT_EQ(thread_id, std::this_thread::get_id());
    ++counts[kind];
    return true;
  }
  void handle_events(uint32_t /*events*/) override { record_event(kDescriptor); }
  bool poll() override { return record_event(kPoller); }
  bool prepare_sleep() override { return poll(); }
  void leave_thread() override {
    EXPECT_EQ(std::exchange(thread_id, {}), std::this_thread::get_id());
  }
  void enter_thread() override {
    thread_id = std::this_thread::get_id();
    ++move_count;
  }

  MovableLoop& loop;
  FileDescriptor readable{eventfd(1, EFD_CLOEXEC)};
  Timer timer{loop};
  std::thread::id thread_id = std::this_thread::get_id();
  std::array<int, kKindCount> counts{};
  int move_count = 0;
};

TEST(MovableLoopTest, KeepsEveryKindOfEventAndTheOrderOfPostsAcrossMoves) {
  const std::array reactors{Reactor::create().value(), Reactor::create().value()};
  MovableLoop loop(*reactors[0]);
  std::array threads{std::thread(&Reactor::run, reactors[0].get()),
                     std::thread(&Reactor::run, reactors[1].get())};
  const auto run_on_loop = [&](const std::function<bool()>& function) {
    std::packaged_task<bool()> task(function);
    std::future<bool> result = task.get_future();
    loop.post(std::move(task));
    return result.get();
  };
  std::unique_ptr<EventSource> source;
  loop.post([&] { source = std::make_unique<EventSource>(loop); });
  int next_index = 0;
  for (int index = 0; index < 3000; ++index) {
    if (index % 10 == 0) loop.move_to(*reactors.at(index / 10 % 2));
    loop.post([&, index] { EXPECT_EQ(next_index++, index); });
    if (index % 50 != 49) continue;
    loop.post([&] { source->counts = {}; });
    while (run_on_loop([&] { return std::ranges::min(source->counts) < 2; })) {
    }
  }
  for (const auto& reactor : reactors) reactor->stop();
  for (std::thread& thread : threads) thread.join();
  EXPECT_EQ(next_index, 3000);
  EXPECT_EQ(source->move_count, 300);
  EXPECT_TRUE(loop.is_running_on(reactors[1].get()));
  EXPECT_GT(loop.get_busy_duration(), 0s);
  EXPECT_LE(loop.get_busy_duration(),
            reactors[0]->get_busy_duration() + reactors[1]->get_busy_duration());
}

TEST(MovableLoopTest, MoveAfterItsLastTimerCancelsNoTimerOfTheDestination) {
  const std::array reactors{Reactor::create().value(), Reactor::create().value()};
  MovableLoop loop(*reactors[0]);
  int expired_count = 0;
  loop.start_timer(loop.get_time(), [&] { ++expired_count; });
  // The first timers of two reactors have the same id.
  reactors[1]->start_timer(loop.get_time() + 200ms, [&] { ++expired_count; });
  loop.move_to(*reactors[1]);
  run_for(*reactors[0], 0s);
  loop.post([&] { loop.start_timer(loop.get_time(), [&] { ++expired_count; }); });
  run_for(*reactors[1], 200ms);
  EXPECT_EQ(expired_count, 3);
}

}  // namespace
}  // namespace remora
