// Tests of a leader that cannot reach etcd.
#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

class DeposedLeaderTest : public ServiceFixture {
 protected:
  DeposedLeaderTest() {
    add_hosts(5);
    add_guest("db", "host0");
    scheduler.run_for(1s);
  }

  bool request_grant(const std::string& instance) {
    proto::StartMaintenanceRequest request;
    request.set_host("host1");
    return call(rpc::kStartMaintenance, request, instance).value().is_ready();
  }
};

TEST_F(DeposedLeaderTest, YieldsToTheInstanceWithALeaseAndCanLeadAgain) {
  start_instance("placement1");
  get_store().set_reachable(false);
  scheduler.run_for(5s);
  ASSERT_TRUE(request_grant("placement1"));
  EXPECT_TRUE(absl::IsUnavailable(call(rpc::kCheckLeader, {}).status()));
  EXPECT_THAT(call(rpc::kGetClusterStatus, {}).status().ToString(),
              ::testing::HasSubstr("is not the leader, and etcd grants it no lease"));
  EXPECT_TRUE(absl::IsUnavailable(call_on_volume(rpc::kMigrateVolume, "db", "host1").status()));

  get_store().set_reachable(true);
  instances.at("placement1").process.crash();
  scheduler.run_for(10s);
  EXPECT_TRUE(is_leading("placement0"));
}

TEST_F(DeposedLeaderTest, WithoutASuccessorAnswersButCallsNoHostSafeToReboot) {
  start_instance("placement1");
  ASSERT_TRUE(request_grant("placement0"));
  etcd.set_available(false);
  scheduler.run_for(30s);
  EXPECT_TRUE(call(rpc::kCheckLeader, {}).ok());
  EXPECT_FALSE(get_status().hosts(1).is_safe_to_reboot());
}

}  // namespace
}  // namespace remora::placement
