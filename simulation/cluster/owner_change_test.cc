// Changes of the owner that need no etcd, no lease wait, or no operator.
#include "simulation/cluster/scenario_fixture.h"

namespace remora::sim {
namespace {

class OwnerChangeTest : public ScenarioFixture {
 protected:
  void SetUp() override {
    start_cluster(6, [](Parameters& parameters) {
      parameters.network = {};
      parameters.key_values = {};
      parameters.disk = {};
      parameters.max_iteration_duration = 0us;
      parameters.host_replacement_delay = 20s;
      parameters.workload.mean_burst_interval = 10ms;
    });
  }

  void set_etcd_reachable(bool is_reachable) {
    for (const auto& host : cluster->hosts) host->get_key_values().set_reachable(is_reachable);
  }

  // Returns the destination, which has written although the record still names the source.
  Host& migrate_without_etcd() {
    const Host& source = get_owner();
    set_etcd_reachable(false);
    Host& destination = start_migration();
    EXPECT_TRUE(simulation->run_for(50ms));
    EXPECT_EQ(volume->ownership.get_last_release_epoch(), Epoch(volume->record.epoch()));
    EXPECT_TRUE(wait_for_write(1s));
    EXPECT_EQ(&get_owner(), &source);
    return destination;
  }

  void expect_owner(const Host& host) {
    ASSERT_TRUE(cluster->run_until([&] { return &get_owner() == &host; }, 30s));
    EXPECT_TRUE(wait_for_write(30s));
    EXPECT_TRUE(simulation->check_recovery());
  }
};

TEST_P(OwnerChangeTest, UnpreparedMigrationNeedsNoEtcd) {
  const Host& destination = migrate_without_etcd();
  set_etcd_reachable(true);
  expect_owner(destination);
}

TEST_P(OwnerChangeTest, DirectHandoverSurvivesThePowerLossOfAllHosts) {
  const Host& destination = migrate_without_etcd();
  restart_cluster();
  set_etcd_reachable(true);
  expect_owner(destination);
}

TEST_P(OwnerChangeTest, SourceRecordsADirectSuccessorThatHasRestarted) {
  Host& destination = migrate_without_etcd();
  destination.get_process().crash();
  set_etcd_reachable(true);
  destination.start_daemon();
  expect_owner(destination);
}

TEST_P(OwnerChangeTest, RestartedSourceLeavesTheVolumeToItsDirectSuccessor) {
  Host& source = get_owner();
  const Host& destination = migrate_without_etcd();
  source.get_process().crash();
  source.get_key_values().set_reachable(true);
  source.start_daemon();
  ASSERT_TRUE(simulation->run_for(3s));
  set_etcd_reachable(true);
  expect_owner(destination);
}

TEST_P(OwnerChangeTest, CrashedOwnerServesAgainBeforeItsLeaseWouldExpire) {
  get_owner().get_process().crash();
  get_owner().start_daemon();
  EXPECT_TRUE(wait_for_write(500ms));
}

TEST_P(OwnerChangeTest, DeputyRepairsTheVolumeOfAnAbsentHostAndReturnsIt) {
  Host& owner = get_owner();
  const uint64_t attachment_id = volume->record.attachment().id();
  owner.get_process().crash(CrashKind::kPowerLoss);
  ASSERT_TRUE(simulation->run_for(15s));
  EXPECT_FALSE(volume->record.has_deputy());
  ASSERT_TRUE(
      cluster->run_until([&] { return list_hosts(proto::ROLE_FULL).size() == kCopyCount; }, 60s));
  owner.start_daemon();
  EXPECT_TRUE(wait_for_write(10s));
  EXPECT_EQ(volume->record.attachment().id(), attachment_id);
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(OwnerChangeTest, DeputyDoesNotFenceAnOwnerThatOnlyPlacementCannotReach) {
  const uint64_t epoch = volume->record.epoch();
  for (const auto& placement : cluster->placements) {
    cluster->environment.fabric.block_link(placement->get_process().get_name(),
                                           get_owner().get_name());
  }
  ASSERT_TRUE(simulation->run_for(40s));
  EXPECT_TRUE(wait_for_write(10s));
  EXPECT_EQ(volume->record.epoch(), epoch);
}

TEST_P(OwnerChangeTest, DeputyDoesNotFenceAnOwnerThatItsOwnHostCannotReach) {
  const uint64_t epoch = volume->record.epoch();
  NetworkFabric& fabric = cluster->environment.fabric;
  fabric.block_link(get_owner().get_name(), list_hosts(proto::ROLE_FULL).at(0)->get_name());
  for (const auto& placement : cluster->placements)
    fabric.block_link(placement->get_process().get_name(), get_owner().get_name());
  get_owner().get_key_values().set_reachable(false);
  ASSERT_TRUE(simulation->run_for(40s));
  EXPECT_TRUE(wait_for_write(10s));
  EXPECT_EQ(volume->record.epoch(), epoch);
}

TEST_P(OwnerChangeTest, SourceDoesNotFenceADirectSuccessorThatCannotReachEtcd) {
  Host& source = get_owner();
  const Host& destination = migrate_without_etcd();
  source.get_key_values().set_reachable(true);
  ASSERT_TRUE(simulation->run_for(10s));
  EXPECT_TRUE(wait_for_write(1s));
  set_etcd_reachable(true);
  expect_owner(destination);
}

TEST_P(OwnerChangeTest, VolumeIsRepairedWhileItsUnrecordedDestinationIsAbsent) {
  Host& destination = *list_hosts(proto::ROLE_FULL).at(0);
  if (GetParam() % 2 == 0) {
    simulation->get_operator().send_command(Command::kPrepareMigration, *volume,
                                            destination.get_name());
    ASSERT_TRUE(simulation->run_for(1s));
  }
  simulation->get_operator().send_command(Command::kMigrate, *volume, destination.get_name());
  ASSERT_TRUE(simulation->run_for(20ms));
  destination.get_process().crash(CrashKind::kPowerLoss);
  EXPECT_TRUE(
      cluster->run_until([&] { return get_role(destination) == proto::ROLE_UNSPECIFIED; }, 120s));
  destination.start_daemon();
  expect_owner(destination);
}

TEST_P(OwnerChangeTest, DeputyLeavesADrainingHost) {
  get_owner().get_process().crash(CrashKind::kPowerLoss);
  ASSERT_TRUE(cluster->run_until([&] { return volume->record.has_deputy(); }, 60s));
  const std::string host = volume->record.deputy().host();
  simulation->get_operator().set_draining(host, true);
  EXPECT_TRUE(cluster->run_until([&] { return volume->record.deputy().host() != host; }, 120s));
}

INSTANTIATE_TEST_SUITE_P(Seed, OwnerChangeTest, ::testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace remora::sim
