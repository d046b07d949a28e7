#include "daemon/idle_core_monitor.h"

#include <fmt/core.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace remora {
namespace {

using enum HostLoad;

class IdleCoreMonitorTest : public testing::Test {
 protected:
  // Each sample lasts one second. Core 0 is idle.
  HostLoad add_samples(int idle_percent, Duration running_time, Duration waiting_time,
                       size_t sample_count = 2 * IdleCoreMonitor::kWindowSampleCount) {
    HostLoad load{};
    for (size_t index = 0; index < sample_count; ++index) {
      busy_count += 100 - idle_percent - stolen_percent;
      stolen_count += stolen_percent;
      idle_count += idle_percent;
      usage.running_time += running_time;
      usage.waiting_time += waiting_time;
      load =
          monitor.sample_load(fmt::format("cpu  1 0 0 {2} 0 0 0 0 0 0\ncpu0 0 0 0 {2} 0 0 0 0 0 0\n"
                                          "cpu1 {0} 0 0 {1} 0 0 0 {3} {0} 0\nintr 1\n",
                                          busy_count, idle_count, 1000 * idle_count, stolen_count),
                              usage);
    }
    return load;
  }

  IdleCoreMonitor monitor{{1}};
  int busy_count = 0;
  int idle_count = 0;
  int stolen_percent = 0;
  int stolen_count = 0;
  LoopThreadUsage usage;
};

TEST_F(IdleCoreMonitorTest, FollowsTheWaitUpAndTheIdleShareDown) {
  struct Row {
    int idle_percent;
    Duration running_time;
    Duration waiting_time;
    HostLoad expected;
  };
  for (const Row& row : {Row{35, 500ms, 0ms, kHigh},
                         {5, 500ms, 0ms, kSaturated},
                         {45, 500ms, 0ms, kLow},
                         {5, 1000ms, 25ms, kLow},  // Polling has filled the cores.
                         {80, 500ms, 100ms, kLow},
                         {50, 500ms, 100ms, kHigh},
                         {55, 500ms, 0ms, kHigh},  // Only the priority has ended the wait.
                         {60, 500ms, 0ms, kLow},
                         {15, 1ms, 0ms, kLow},   // No wait, however few cores are idle.
                         {15, 2ms, 2ms, kHigh},  // No eight samples have enough time.
                         {35, 1ms, 0ms, kHigh},
                         {40, 1ms, 0ms, kLow},
                         {70, 500ms, 100ms, kHigh},
                         {75, 500ms, 0ms, kLow}}) {
    EXPECT_EQ(add_samples(row.idle_percent, row.running_time, row.waiting_time), row.expected)
        << "idle_percent=" << row.idle_percent << " waiting_ms=" << row.waiting_time / 1ms;
  }
}

TEST_F(IdleCoreMonitorTest, ReturnsToTheLowLoadWithinTwoWindows) {
  ASSERT_EQ(add_samples(5, 500ms, 0ms), kSaturated);
  EXPECT_EQ(add_samples(45, 500ms, 0ms, 2 * IdleCoreMonitor::kWindowSampleCount), kLow);
}

TEST_F(IdleCoreMonitorTest, IgnoresShortBurstsOfLoad) {
  ASSERT_EQ(add_samples(60, 500ms, 0ms), kLow);
  for (int burst_index = 0; burst_index < 3; ++burst_index) {
    EXPECT_EQ(add_samples(0, 500ms, 60ms, IdleCoreMonitor::kWindowSampleCount / 2), kLow);
    EXPECT_EQ(add_samples(60, 500ms, 0ms), kLow);
  }
}

// P38, expected to fail: after an idle period, a load's first three samples decide.
TEST_F(IdleCoreMonitorTest, IgnoresTheWaitsAtTheStartOfALoad) {
  ASSERT_EQ(add_samples(95, 0ms, 0ms), kLow);
  add_samples(20, 500ms, 150ms, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(add_samples(20, 500ms, 0ms), kLow) << "P38", "P38");
}

TEST_F(IdleCoreMonitorTest, IgnoresTheWaitsThatStolenTimeExplains) {
  ASSERT_EQ(add_samples(50, 500ms, 0ms), kLow);
  stolen_percent = 10;
  ASSERT_EQ(add_samples(50, 500ms, 0ms), kLow);
  EXPECT_EQ(add_samples(50, 500ms, 100ms), kLow);
  EXPECT_EQ(add_samples(50, 500ms, 150ms), kHigh);
}

TEST_F(IdleCoreMonitorTest, FollowsAChangeOfTheCores) {
  monitor.set_cores({0, 1});
  ASSERT_EQ(add_samples(20, 500ms, 100ms), kLow);
  monitor.set_cores({1});
  EXPECT_EQ(add_samples(20, 500ms, 100ms), kHigh);
  // The idle time that core 0 has accumulated belongs to no window.
  monitor.set_cores({0, 1});
  EXPECT_NE(add_samples(20, 500ms, 100ms, 1), kLow);
  EXPECT_EQ(add_samples(20, 500ms, 100ms), kLow);
}

TEST_F(IdleCoreMonitorTest, UnreadableStatisticsShowNoIdleCores) {
  for (const char* text : {"", "cpu", "cpu0 x"})
    EXPECT_EQ(IdleCoreMonitor({0}).sample_load(text, {}), kSaturated);
}

}  // namespace
}  // namespace remora
