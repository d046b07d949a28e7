// A leader that reaches only the hosts, or only etcd.
#include "proto/copy_limits.pb.h"
#include "rpc/unknown_outcome.h"
#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

class LeaderPartitionTest : public ServiceFixture {
 protected:
  LeaderPartitionTest() {
    add_hosts(5);
    add_guest("db", "host0");
    scheduler.run_for(1s);
    etcd.add_observer([this](const std::vector<KeyValue>& changes) {
      for (const KeyValue& change : changes) {
        if (change.key == metadata::kLeaderKey && change.revision != 0) ++leader_change_count;
      }
    });
  }

  int leader_change_count = 0;
};

// kUnavailable would make the client record its request again.
TEST_F(LeaderPartitionTest, RecordedMaintenanceRequestDoesNotFailAsUnavailable) {
  std::vector<std::string> remote_hosts = list_hosts("db");
  std::erase(remote_hosts, "host0");
  hosts.at(remote_hosts[1]).process.pause();  // The check waits for its report.
  client.process.post(500ms, [this] { etcd.set_available(false); });
  proto::StartMaintenanceRequest request;
  request.set_host(remote_hosts[0]);
  const auto readiness = call(rpc::kStartMaintenance, request);
  ASSERT_EQ(readiness.status(), absl::OkStatus());
  EXPECT_FALSE(readiness->is_ready());
}

TEST_F(LeaderPartitionTest, CommandWhoseTransactionLosesItsReplyReportsAnUnknownOutcome) {
  std::string trigger_prefix;
  etcd.add_observer([&](const std::vector<KeyValue>& changes) {
    for (const KeyValue& change : changes) {
      if (!trigger_prefix.empty() && change.key.starts_with(trigger_prefix))
        get_store().set_reachable(false);
    }
  });
  const auto expect_unknown_outcome = [&](const char* prefix, const auto& method,
                                          const auto& request) {
    trigger_prefix = prefix;
    const absl::Status status = call(method, request).status();
    EXPECT_TRUE(rpc::has_unknown_outcome(status)) << method.name << ": " << status;
    trigger_prefix.clear();
    get_store().set_reachable(true);
    scheduler.run_for(10s);
  };
  proto::VolumeUpdate update;
  update.set_name("db");
  update.set_iops(100);
  expect_unknown_outcome(metadata::kVolumePrefix, rpc::kLimitVolume, update);
  proto::StartMaintenanceRequest maintenance;
  maintenance.set_host("host1");
  expect_unknown_outcome(metadata::kMaintenanceKey, rpc::kStartMaintenance, maintenance);
  proto::SetHostDrainingRequest drain;
  drain.set_host("host1");
  expect_unknown_outcome(metadata::kHostPolicyPrefix, rpc::kSetHostDraining, drain);
  expect_unknown_outcome(metadata::kCopyLimitsKey, rpc::kLimitCopies, proto::CopyLimits());
}

// The leader cannot tell whether the destination has switched over.
TEST_F(LeaderPartitionTest, MigrationWhoseDestinationAndRereadFailReportsAnUnknownOutcome) {
  ASSERT_TRUE(call_on_volume(rpc::kPrepareMigration, "db", "host1").ok());
  get_store().set_reachable(false);
  stop_host("host1");
  const absl::Status status = call_on_volume(rpc::kMigrateVolume, "db", "host1").status();
  EXPECT_TRUE(rpc::has_unknown_outcome(status)) << status;
}

TEST_F(LeaderPartitionTest, LeaderWithoutHostsYieldsToAStandby) {
  start_instance("placement1");
  for (const auto& [name, host] : hosts) fabric.block_link("placement0", name);
  const Instant deadline = client.process.get_time() + 30s;
  while (!is_leading("placement1")) {
    ASSERT_LT(client.process.get_time(), deadline);
    scheduler.run_for(100ms);
  }
  EXPECT_FALSE(is_leading("placement0"));
  scheduler.run_for(5s);
  expect_no_change();
}

TEST_F(LeaderPartitionTest, OnlyTheStandbyThatReachesTheHostsSucceeds) {
  for (const char* instance : {"placement1", "placement2", "placement3"}) start_instance(instance);
  for (const char* instance : {"placement0", "placement1", "placement2"}) {
    for (const auto& [name, host] : hosts) {
      if (name != "host0") fabric.block_link(instance, name);
    }
  }
  scheduler.run_for(30s);
  EXPECT_TRUE(is_leading("placement3"));
  EXPECT_EQ(leader_change_count, 1);
}

TEST_F(LeaderPartitionTest, LeaderReturnsIfItsSuccessorDiesAfterTheOffer) {
  start_instance("placement1");
  for (const auto& [name, host] : hosts) fabric.block_link("placement0", name);
  ASSERT_TRUE(scheduler.run_until(
      [this] { return etcd.read(metadata::kSuccessionKey).value.starts_with("offer"); }));
  instances.at("placement1").process.crash();
  scheduler.run_for(15s);
  EXPECT_TRUE(is_leading("placement0"));
}

TEST_F(LeaderPartitionTest, HostsThatAreDownCauseNoLeaderChange) {
  start_instance("placement1");
  for (Duration downtime = 1s; downtime < 40s; downtime += 1300ms) {
    scheduler.run_for(10s);
    for (auto& [name, host] : hosts) host.process.pause();
    scheduler.run_for(downtime);
    for (auto& [name, host] : hosts) host.process.resume();
  }
  for (const auto& [name, host] : hosts) stop_host(name);
  scheduler.run_for(60s);
  expect_no_change();
  EXPECT_EQ(leader_change_count, 0);
}

TEST_F(LeaderPartitionTest, LeaderWithoutAnOfferKeepsLeading) {
  for (const auto& [name, host] : hosts) fabric.block_link("placement0", name);
  scheduler.run_for(60s);
  EXPECT_TRUE(is_leading("placement0"));
  EXPECT_EQ(leader_change_count, 0);
}

}  // namespace
}  // namespace remora::placement
