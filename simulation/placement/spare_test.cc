// The choice of spares, and the reaction to their failures.
#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

using ::testing::ElementsAre;

using SpareTest = ServiceFixture;

TEST_F(SpareTest, OfflineSpareGetsASubstituteBeforeTheReplacementDelay) {
  add_hosts(6);
  add_guest("db", "host0");
  scheduler.run_for(1s);
  stop_host("host3");
  scheduler.run_for(3s);
  EXPECT_THAT(list_hosts("db", proto::ROLE_SPARE), ElementsAre("host3", "host4"));
  scheduler.run_for(kReplacementDelay / 2);
  EXPECT_THAT(list_hosts("db", proto::ROLE_SPARE), ElementsAre("host4", "host5"));
}

TEST_F(SpareTest, FullSpareOfADetachedVolumeBlocksAGrant) {
  add_hosts(4);
  ASSERT_TRUE(create_volume("db", "host0").ok());
  fleet.set_report_filter("host3", [](proto::HostReport& report) {
    for (auto& store : *report.mutable_stores()) {
      store.set_available_bytes(0);
      store.set_is_copy_blocked(true);
    }
  });
  scheduler.run_for(1s);
  proto::StartMaintenanceRequest request;
  request.set_host("host1");
  EXPECT_THAT(call(rpc::kStartMaintenance, request)->DebugString(),
              ::testing::HasSubstr("host3 is full"));
  add_hosts(1);
  scheduler.run_for(2s);
  EXPECT_TRUE(call(rpc::kStartMaintenance, request)->is_ready());
  scheduler.run_for(1s);  // For the event of the grant.
  expect_no_change();
}

// Each fault doubles the period for which the volume avoids the host.
TEST_F(SpareTest, SpareReturnsWithinAMinuteAfterRepeatedLinkFaults) {
  add_hosts(4);
  add_guest("db", "host0");
  for (int fault_index = 0; fault_index < 6; ++fault_index) {
    isolated_hosts = {"host3"};
    scheduler.run_for(kReplacementDelay + 3s);
    ASSERT_THAT(list_hosts("db", proto::ROLE_SPARE), ElementsAre());
    isolated_hosts.clear();
    scheduler.run_for(60s);
    ASSERT_THAT(list_hosts("db", proto::ROLE_SPARE), ElementsAre("host3")) << fault_index;
  }
}

TEST_F(SpareTest, OfflineSpareDegradesAVolumeInMaintenance) {
  add_hosts(6);
  add_guest("db", "host0");
  scheduler.run_for(1s);
  ASSERT_THAT(list_hosts("db", proto::ROLE_SPARE), ElementsAre("host3", "host4"));
  proto::StartMaintenanceRequest request;
  request.set_host("host1");
  request.set_max_downtime_seconds(3600);
  ASSERT_TRUE(call(rpc::kStartMaintenance, request)->is_ready());
  stop_host("host1");
  scheduler.run_for(3s);
  ASSERT_EQ(get_status().volumes_at_risk_size(), 0);
  stop_host("host3");
  scheduler.run_for(4s);
  EXPECT_EQ(get_status().degraded_volume_count(), 1);
}

}  // namespace
}  // namespace remora::placement
