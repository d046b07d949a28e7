#include "daemon/idle_core_monitor.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

namespace remora {
namespace {

TEST(IdleCoreMonitorTest, JudgesOnlyItsCoresWithHysteresis) {
  IdleCoreMonitor monitor({1});
  int busy_count = 0;
  int idle_count = 0;
  for (const auto& [idle_percent, expected] :
       {std::pair(52, false), {58, true}, {52, true}, {47, false}, {52, false}}) {
    busy_count += 100 - idle_percent;
    idle_count += idle_percent;
    EXPECT_EQ(monitor.has_idle_cores(
                  fmt::format("cpu  1 0 0 {2} 0 0 0 0 0 0\ncpu0 0 0 0 {2} 0 0 0 0 0 0\n"
                              "cpu1 {0} 0 0 {1} 0 0 0 0 {0} 0\nintr 1\n",
                              busy_count, idle_count, 1000 * idle_count)),
              expected)
        << "idle_percent=" << idle_percent;
  }
}

TEST(IdleCoreMonitorTest, UnreadableStatisticsShowNoIdleCores) {
  for (const char* text : {"", "cpu", "cpu0 x"})
    EXPECT_FALSE(IdleCoreMonitor({0}).has_idle_cores(text));
}

}  // namespace
}  // namespace remora
