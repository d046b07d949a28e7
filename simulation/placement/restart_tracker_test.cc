#include "placement/state/restart_tracker.h"

#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

class MassRestartTest : public ServiceFixture {
 protected:
  // Stops all hosts, and starts all but one that has a far copy.
  void SetUp() override {
    add_hosts(RestartTracker::kMinHostCount + 1);
    add_guest("db", "host0");
    scheduler.run_for(5s);
    copy_hosts = list_hosts("db");
    late_host = std::ranges::max(copy_hosts);
    for (const auto& [name, host] : hosts) stop_host(name);
    for (const auto& [name, host] : hosts) {
      if (name != late_host) start_host(name);
    }
    scheduler.run_for(RestartTracker::kGracePeriod - 5s);
  }

  std::vector<std::string> copy_hosts;
  std::string late_host;
};

TEST_F(MassRestartTest, KeepsTheCopyOfAHostThatReturnsWithinTheGracePeriod) {
  static_assert(kReplacementDelay < RestartTracker::kGracePeriod - 10s);
  start_host(late_host);
  scheduler.run_for(60s);
  EXPECT_EQ(list_hosts("db"), copy_hosts);
}

TEST_F(MassRestartTest, ReplacesTheCopyOfAHostThatStaysDown) {
  scheduler.run_for(60s);
  EXPECT_THAT(list_hosts("db"),
              testing::AllOf(testing::SizeIs(3), testing::Not(testing::Contains(late_host))));
}

TEST_F(MassRestartTest, NewInstanceDerivesTheGracePeriodFromTheUptimes) {
  for (const auto& [name, host] : hosts) {
    if (name == late_host) continue;
    fleet.set_report_filter(name, [](proto::HostReport& report) { report.set_uptime_ms(20000); });
  }
  start_instance("placement0");
  scheduler.run_for(RestartTracker::kGracePeriod - 25s);
  EXPECT_EQ(list_hosts("db"), copy_hosts);
  scheduler.run_for(20s);
  EXPECT_THAT(list_hosts("db"), testing::Not(testing::Contains(late_host)));
}

TEST(RestartTrackerTest, IgnoresRestartsThatAreSpreadOverTime) {
  RestartTracker tracker;
  for (int index = 0; index < 100; ++index) {
    const Instant now = Instant() + index * RestartTracker::kGracePeriod / 10;
    tracker.record_restart(std::to_string(index), now);
    EXPECT_FALSE(tracker.is_in_grace_period(std::to_string(index), now));
  }
}

}  // namespace
}  // namespace remora::placement
