// The status gives no figure or condition that has ceased to be true.
#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

using ::testing::Contains;
using ::testing::Property;

using OutdatedStatusTest = ServiceFixture;

TEST_F(OutdatedStatusTest, ConditionsStayCurrentWhilePlanningIsPaused) {
  add_hosts(20);
  add_guest("db", "host0");
  scheduler.run_for(3s);
  for (const auto& [name, host] : hosts) stop_host(name);
  proto::ClusterStatusRequest request;
  request.set_awaits_reports(true);
  const proto::ClusterStatus status = call(rpc::kGetClusterStatus, request).value();
  ASSERT_THAT(status.conditions(), Contains(Property(&proto::Condition::code, "planning_paused")));
  EXPECT_EQ(status.critical_volume_count(), 1);
  EXPECT_EQ(status.health(), proto::HEALTH_CRITICAL);
}

TEST_F(OutdatedStatusTest, DrainWithOnlyABlockedVolumeHasNoEstimate) {
  add_hosts(5);
  add_guest("db", "host0", 10 * kMiB);
  add_guest("detached", "host0", 10 * kMiB);
  ASSERT_TRUE(call_on_volume(rpc::kDetachVolume, "detached").ok());
  rates.copy_bytes_per_second = kMiB;
  scheduler.run_for(1s);
  drain_host("host0");
  scheduler.run_for(5s);
  proto::Progress progress = get_status().drains(0).progress();
  ASSERT_TRUE(progress.has_remaining_seconds());
  for (int count = 0; count < 60 && progress.remaining_volume_count() > 1; ++count) {
    scheduler.run_for(500ms);
    progress = get_status().drains(0).progress();
  }
  EXPECT_EQ(progress.remaining_volume_count(), 1);
  EXPECT_EQ(progress.bytes_per_second(), 0);
  EXPECT_FALSE(progress.has_remaining_seconds());
}

TEST_F(OutdatedStatusTest, GrantIsUnsafeWhileTheOwnerCannotReachTheSpare) {
  add_hosts(4);
  add_guest("db", "host0");
  scheduler.run_for(1s);
  proto::StartMaintenanceRequest request;
  request.set_host("host1");
  ASSERT_TRUE(call(rpc::kStartMaintenance, request)->is_ready());
  EXPECT_TRUE(get_status().hosts(1).is_safe_to_reboot());
  isolated_hosts.insert(list_hosts("db", proto::ROLE_SPARE).at(0));
  scheduler.run_for(3s);
  EXPECT_FALSE(get_status().hosts(1).is_safe_to_reboot());
  EXPECT_THAT(get_status().conditions(),
              Contains(Property(&proto::Condition::code, "maintenance_unsafe")));
}

}  // namespace
}  // namespace remora::placement
