#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

using DomainGroupTest = ServiceFixture;

TEST_F(DomainGroupTest, ExistingVolumesLeaveSharedGroupsSoThatEachGroupIsOneBatch) {
  constexpr int kGroupCount = 5;
  constexpr int kHostCount = 3 * kGroupCount;
  constexpr int kVolumeCount = 4 * kHostCount;
  add_hosts(kHostCount);
  for (int index = 0; index < kVolumeCount; ++index) {
    add_guest(std::to_string(index), fmt::format("host{}", index % kHostCount));
  }
  for (int index = 0; index < kHostCount; ++index) {
    domain_groups[std::to_string(index)] = fmt::format("group{}", index / 3);
  }
  start_instance("placement0");
  scheduler.run_for(60s);

  EXPECT_TRUE(fleet.get_violation().ok()) << fleet.get_violation();
  EXPECT_EQ(get_status().health(), proto::HEALTH_OK);
  EXPECT_EQ(get_host_status("host4").domain(), "4");
  const proto::MaintenancePlan plan = call(rpc::kPlanMaintenance, {}).value();
  ASSERT_EQ(plan.batches_size(), kGroupCount);
  EXPECT_THAT(plan.batches(1).hosts(), testing::ElementsAre("host3", "host4", "host5"));
  for (const std::string& host : plan.batches(1).hosts()) {
    proto::StartMaintenanceRequest request;
    request.set_host(host);
    request.set_allows_attached_volumes(true);
    EXPECT_TRUE(call(rpc::kStartMaintenance, request).value().is_ready()) << host;
  }
}

}  // namespace
}  // namespace remora::placement
