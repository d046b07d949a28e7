#include "reactor/stall_detector.h"

#include <gmock/gmock.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "base/thread_priority.h"
#include "reactor/test_support.h"

namespace remora {
namespace {

using testing::HasSubstr;

class StallDetectorTest : public testing::Test {
 protected:
  StallDetectorTest() { spdlog::set_default_logger(std::make_shared<spdlog::logger>("", sink)); }
  ~StallDetectorTest() override { spdlog::set_default_logger(previous_logger); }

  StallTotals get_totals(std::string_view cause) const {
    for (const StallTotals& totals : list_stall_totals()) {
      if (totals.thread_name == name && totals.cause == cause) return totals;
    }
    ADD_FAILURE() << "no totals for cause=" << cause;
    return {};
  }
  uint64_t count_stalls() const {
    return get_totals("cpu").stall_count + get_totals("blocked").stall_count +
           get_totals("descheduled").stall_count;
  }

  std::shared_ptr<spdlog::logger> previous_logger = spdlog::default_logger();
  std::shared_ptr<spdlog::sinks::ringbuffer_sink_mt> sink =
      std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(100);
  std::string name = testing::UnitTest::GetInstance()->current_test_info()->name();
  std::unique_ptr<Reactor> reactor = *Reactor::create({.name = name});
};

TEST_F(StallDetectorTest, NamesAHandlerThatComputes) {
  struct BusyHandler {
    void operator()() const {
      const Duration end_time = get_processor_time() + 100ms;
      while (get_processor_time() < end_time) {
      }
    }
  };
  Timer timer(*reactor);
  timer.start(0s, BusyHandler());
  reactor->defer([] {});
  run_for(*reactor, 0s);
  EXPECT_EQ(count_stalls(), 1);
  EXPECT_GE(get_totals("cpu").duration, 99ms);
  EXPECT_THAT(sink->last_formatted(), testing::ElementsAre(HasSubstr("BusyHandler")));
}

TEST_F(StallDetectorTest, SeparatesBlockedTimeFromCpuTime) {
  reactor->defer([] { std::this_thread::sleep_for(100ms); });
  run_for(*reactor, 0s);
  EXPECT_EQ(get_totals("blocked").stall_count, 1);
  EXPECT_GT(get_totals("blocked").duration, get_totals("cpu").duration);
}

TEST_F(StallDetectorTest, CountsEveryStallButLogsOnlyLongerOnes) {
  StallDetector detector(*reactor, name, 1min);
  for (const Duration duration : {1h, 1h, 0h, 1h, 3h, 1h}) {
    detector.skip_to(reactor->get_time() - duration);
    detector.finish_handler(typeid(int));
    detector.finish_iteration();
  }
  EXPECT_EQ(count_stalls(), 5);
  // One more if the thread slept, which is another cause.
  EXPECT_THAT(sink->last_formatted().size(), testing::AnyOf(2, 3));
}

TEST_F(StallDetectorTest, IgnoresTheWaitForEvents) {
  reactor = *Reactor::create({.name = name, .stall_threshold = 400ms});
  run_for(*reactor, 500ms);
  EXPECT_EQ(count_stalls(), 0);
}

}  // namespace
}  // namespace remora
