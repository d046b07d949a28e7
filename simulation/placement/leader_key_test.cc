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

// Version 0.5.0 claims kTermKey if that is absent or malformed, or names the instance's own
// address.
TEST_F(LeaderKeyTest, OutdatedInstanceIsDeposedAndNeverFindsItsKeyVacant) {
  const auto stop_leader = [this](const std::string& name) {
    instances.at(name).process.crash();
    ASSERT_TRUE(scheduler.run_until([&] { return etcd.read(metadata::kLeaderKey).revision == 0; }));
  };
  stop_leader("placement0");
  proto::Leader outdated;
  outdated.set_address("10.0.0.9:7000");
  outdated.set_instance_id(1);
  ASSERT_TRUE(
      etcd.execute({.puts = {{metadata::kTermKey, metadata::encode_value(outdated)}}}).ok());
  start_instance("placement1");
  scheduler.run_for(1s);
  EXPECT_TRUE(is_leading("placement1"));
  stop_leader("placement1");

  const auto holder = metadata::decode_value<proto::Leader>(etcd.read(metadata::kTermKey));
  ASSERT_EQ(holder.status(), absl::OkStatus());
  EXPECT_EQ(holder->address(), "");
  EXPECT_EQ(holder->instance_id(), 0);
}

}  // namespace
}  // namespace remora::placement
