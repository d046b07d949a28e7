#include "daemon/core_wait_monitor.h"

#include <gmock/gmock.h>

namespace remora {
namespace {

TEST(CoreWaitMonitorTest, ReportsTheLongestWaitOfAnIoThreadInTheLastInterval) {
  LoopThreadUsages usages{{"control", {}}, {"io0", {.waiting_time = 1h}}, {"io1", {}}};
  CoreWaitMonitor monitor([&] { return usages; }, {}, /*has_real_time_priority=*/false);
  Instant now;
  EXPECT_EQ(monitor.poll_core_wait(now), "");

  usages["control"].waiting_time += 9s;
  usages["io0"].waiting_time += 1s;
  usages["io1"].waiting_time += 2s;
  EXPECT_EQ(monitor.poll_core_wait(now += 9s), "");
  for (const Duration delay : {1s, 9s}) {
    EXPECT_THAT(monitor.poll_core_wait(now += delay),
                testing::ContainsRegex("io1 waited .* 20% .*CAP_SYS_NICE"));
  }

  usages["io1"].waiting_time += 499ms;
  EXPECT_EQ(monitor.poll_core_wait(now += 1s), "");
}

TEST(CoreWaitMonitorTest, ReportsAShorterWaitForAReservedCore) {
  LoopThreadUsages usages{{"io0", {}}};
  CoreWaitMonitor monitor([&] { return usages; }, {2}, /*has_real_time_priority=*/false);
  Instant now;
  EXPECT_EQ(monitor.poll_core_wait(now), "");
  usages["io0"].waiting_time += 99ms;
  EXPECT_EQ(monitor.poll_core_wait(now += 10s), "");
  usages["io0"].waiting_time += 100ms;
  EXPECT_THAT(monitor.poll_core_wait(now += 10s),
              testing::ContainsRegex("io0 waited .* 1% .*reserved_cores=2"));
}

}  // namespace
}  // namespace remora
