// `host fence` of either host of a migration.
#include "metadata/keys.h"
#include "replication/record/ownership_state.h"
#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

class FenceScenarioTest : public IdleClusterFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(start_idle_cluster(6));
    destination = list_hosts(proto::ROLE_UNSPECIFIED).at(0);
  }

  void prepare_migration() {
    ASSERT_TRUE(run_command(Command::kPrepareMigration, *destination));
    ASSERT_TRUE(simulation->run_for(5s));
  }

  // The destination writes, and neither host can record that. Even seeds have a preparation.
  void switch_over_without_etcd() {
    if (GetParam() % 2 == 0) ASSERT_NO_FATAL_FAILURE(prepare_migration());
    owner->get_key_values().set_reachable(false);
    destination->get_key_values().set_reachable(false);
    ASSERT_TRUE(run_command(Command::kMigrate, *destination));
    ASSERT_TRUE(write_block(*destination));
  }

  void crash_both_and_restart_destination() {
    owner->get_process().crash();
    destination->get_process().crash();
    destination->get_key_values().set_reachable(true);
    destination->start_daemon();
    ASSERT_TRUE(simulation->run_for(1s));
  }

  void expect_destination_as_owner() {
    EXPECT_TRUE(run_request(*destination, RequestKind::kWrite, 5s));
    ASSERT_TRUE(volume->has_guest());
    EXPECT_EQ(&get_owner(), destination);
    EXPECT_FALSE(volume->record.has_predecessor());
  }

  Host* destination = nullptr;
};

TEST_P(FenceScenarioTest, SparesADestinationThatHasNotRecordedItsEpoch) {
  ASSERT_NO_FATAL_FAILURE(switch_over_without_etcd());
  ASSERT_TRUE(run_command(Command::kFence, *owner));
  destination->get_key_values().set_reachable(true);
  expect_destination_as_owner();
}

TEST_P(FenceScenarioTest, SparesADestinationThatHasLostItsEpoch) {
  ASSERT_NO_FATAL_FAILURE(switch_over_without_etcd());
  ASSERT_NO_FATAL_FAILURE(crash_both_and_restart_destination());
  ASSERT_TRUE(run_command(Command::kFence, *owner));
  expect_destination_as_owner();
}

TEST_P(FenceScenarioTest, DestinationThatHasLostItsEpochReadsWithoutAFence) {
  ASSERT_NO_FATAL_FAILURE(switch_over_without_etcd());
  ASSERT_NO_FATAL_FAILURE(crash_both_and_restart_destination());
  ASSERT_TRUE(simulation->run_for(15s));
  EXPECT_TRUE(run_request(*destination, RequestKind::kRead, 1s));
}

TEST_P(FenceScenarioTest, SparesADestinationWhoseGuestWaitsForTheRelease) {
  ASSERT_NO_FATAL_FAILURE(prepare_migration());
  partition_hosts({owner}, {destination});
  simulation->get_operator().send_command(Command::kFirstWrite, *volume, "");
  ASSERT_FALSE(run_request(*destination, RequestKind::kWrite, 10ms));
  ASSERT_TRUE(run_command(Command::kFence, *owner));
  if (!volume->has_guest()) cluster->environment.report_violation("fence ended a waiting guest");
  expect_destination_as_owner();
}

TEST_P(FenceScenarioTest, SparesADestinationWhosePreparationIsRecordedButUnanswered) {
  SimulatedKeyValueStore& etcd_client = owner->get_key_values();
  etcd_client.delay_next_put(metadata::get_volume_key(VolumeId(volume->record.id())), 10ms);
  simulation->get_operator().send_command(Command::kPrepareMigration, *volume,
                                          destination->get_name());
  ASSERT_TRUE(cluster->run_until([&] { return !etcd_client.has_pending_put_delay(); }, 1s));
  etcd_client.set_reachable(false);
  ASSERT_TRUE(simulation->run_for(100ms));
  simulation->get_operator().send_command(Command::kFirstWrite, *volume, "");
  ASSERT_FALSE(run_request(*destination, RequestKind::kWrite, 10ms));
  simulation->get_operator().send_command(Command::kFence, *volume, owner->get_name());
  EXPECT_TRUE(wait_for_write(10s));
  expect_destination_as_owner();
}

TEST_P(FenceScenarioTest, DetachesAVolumeWhoseSwitchoverHasNotBegun) {
  ASSERT_NO_FATAL_FAILURE(prepare_migration());
  owner->get_process().crash();
  ASSERT_TRUE(run_command(Command::kFence, *owner));
  EXPECT_FALSE(volume->has_guest() || volume->record.has_successor());
  EXPECT_TRUE(run_command(Command::kAttach, *first_peer));
}

TEST_P(FenceScenarioTest, DetachesAFencedDestinationThatHasNotRecordedItsEpoch) {
  ASSERT_NO_FATAL_FAILURE(switch_over_without_etcd());
  owner->get_key_values().set_reachable(true);
  ASSERT_TRUE(run_command(Command::kFence, *destination));
  EXPECT_FALSE(volume->has_guest());
  EXPECT_FALSE(run_request(*destination, RequestKind::kRead, 2s));
}

TEST_P(FenceScenarioTest, FencedDestinationCannotReadThroughASourceThatAwaitsEtcd) {
  ASSERT_NO_FATAL_FAILURE(prepare_migration());
  destination->get_key_values().set_reachable(false);
  owner->get_key_values().get_options().latency = {800ms, 800ms};
  Operator& client = simulation->get_operator();
  client.send_command(Command::kAbortMigration, *volume, "");
  ASSERT_TRUE(cluster->run_until([&] { return !volume->record.has_successor(); }, 5s));
  client.send_command(Command::kFence, *volume, destination->get_name());
  ASSERT_TRUE(cluster->run_until([&] { return client.get_pending_count() == 1; }, 100ms));
  EXPECT_FALSE(run_request(*destination, RequestKind::kRead, 2s));
}

TEST_P(FenceScenarioTest, DeletionWaitsUntilTheFenceHasRemovedTheAttachment) {
  ASSERT_TRUE(run_command(Command::kDetach, *owner));
  for (const auto& first : cluster->hosts) {
    for (const auto& second : cluster->hosts) {
      if (first != second) get_fabric().block_link(first->get_name(), second->get_name());
    }
  }
  Operator& client = simulation->get_operator();
  client.send_command(Command::kAttach, *volume, destination->get_name());
  ASSERT_TRUE(cluster->run_until([&] { return volume->has_guest(); }, 1s));
  client.send_command(Command::kFence, *volume, destination->get_name());
  ASSERT_TRUE(cluster->run_until([&] { return volume->record.has_fence(); }, 4s));
  client.send_command(Command::kDelete, *volume, "");
  ASSERT_TRUE(simulation->run_for(5s));
  EXPECT_FALSE(volume->is_deleted());
}

TEST_P(FenceScenarioTest, FinishesAfterTheCrashOfItsDeputyAndItsLeader) {
  auto& placement = *cluster->placements.at(0);
  get_fabric().block_link(placement.get_process().get_name(), owner->get_name());
  simulation->get_operator().send_command(Command::kFence, *volume, owner->get_name());
  ASSERT_TRUE(cluster->run_until([&] { return volume->record.has_fence(); }, 5s));
  cluster->get_host(volume->record.deputy().host()).get_process().crash();
  placement.get_process().crash();
  get_fabric().heal_partitions();
  placement.start_service();
  EXPECT_TRUE(cluster->run_until([&] { return !volume->has_guest(); }, 20s));
  EXPECT_FALSE(write_block(*owner));
}

INSTANTIATE_TEST_SUITE_P(Seed, FenceScenarioTest, ::testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace remora::sim
