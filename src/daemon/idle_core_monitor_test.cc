#include "daemon/idle_core_monitor.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

namespace remora {
namespace {

TEST(IdleCoreMonitorTest, JudgesOnlyItsCoresWithHysteresisAndWithoutItsIoThreads) {
  struct Row {
    int idle_percent;
    int io_percent;
    HostLoad expected;
  };
  IdleCoreMonitor monitor({1});
  int busy_count = 0;
  int idle_count = 0;
  LoopThreadUsages usages;
  for (const auto& [idle_percent, io_percent, expected] : {Row{42, 0, HostLoad::kHigh},
                                                           {48, 0, HostLoad::kLow},
                                                           {42, 0, HostLoad::kLow},
                                                           {17, 25, HostLoad::kLow},
                                                           {37, 0, HostLoad::kHigh},
                                                           {17, 25, HostLoad::kHigh},
                                                           {8, 50, HostLoad::kSaturated},
                                                           {42, 0, HostLoad::kHigh}}) {
    busy_count += 100 - idle_percent;
    idle_count += idle_percent;
    usages["io0"].running_time += io_percent * 10ms;
    usages["bulk0"].running_time += 300ms;
    EXPECT_EQ(monitor.sample_load(
                  fmt::format("cpu  1 0 0 {2} 0 0 0 0 0 0\ncpu0 0 0 0 {2} 0 0 0 0 0 0\n"
                              "cpu1 {0} 0 0 {1} 0 0 0 0 {0} 0\nintr 1\n",
                              busy_count, idle_count, 1000 * idle_count),
                  usages),
              expected)
        << "idle_percent=" << idle_percent << " io_percent=" << io_percent;
  }
}

TEST(IdleCoreMonitorTest, UnreadableStatisticsShowNoIdleCores) {
  for (const char* text : {"", "cpu", "cpu0 x"})
    EXPECT_EQ(IdleCoreMonitor({0}).sample_load(text, {}), HostLoad::kSaturated);
}

}  // namespace
}  // namespace remora
