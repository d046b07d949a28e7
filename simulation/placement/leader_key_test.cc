#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

using LeaderKeyTest = ServiceFixture;

// The key is vacant after an outage of etcd or a recovery, while the instance continues to lead.
TEST_F(LeaderKeyTest, CommandWaitsUntilTheLeaderHasClaimedItsKeyAgain) {
  add_hosts(5);
  proto::StartMaintenanceRequest start;
  start.set_host("host1");
  ASSERT_TRUE(call(rpc::kStartMaintenance, start).ok());  // Leaves an idle token.

  get_store().delay_next_put(metadata::kLeaderKey, 500ms);
  ASSERT_TRUE(etcd.execute({.deletes = {metadata::kLeaderKey}}).ok());
  scheduler.run_for(100ms);
  ASSERT_EQ(etcd.read(metadata::kLeaderKey).revision, 0);

  proto::NamedHostRequest end;
  end.set_host("host1");
  EXPECT_EQ(call(rpc::kEndMaintenance, end).status(), absl::OkStatus());
}

}  // namespace
}  // namespace remora::placement
