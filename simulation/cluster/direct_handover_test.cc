// Faults between the release of a direct handover and its record.
#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

class DirectHandoverTest : public IdleClusterFixture {
 protected:
  void send_migration(const Host& destination) {
    simulation->get_operator().send_command(Command::kMigrate, *volume, destination.get_name());
  }
  absl::Status wait_for_command() {
    const Operator& client = simulation->get_operator();
    EXPECT_TRUE(cluster->run_until([&] { return client.get_pending_count() == 0; }, 40s));
    return client.get_last_status();
  }

  void expect_reply_awaits_stored_successor(bool is_prepared) {
    ASSERT_NO_FATAL_FAILURE(start_idle_cluster(6));
    Host& destination = *list_hosts(proto::ROLE_UNSPECIFIED).at(0);
    partition_hosts({owner}, {spare, second_spare});
    // Each peer has a heartbeat running behind a slow write, so the release overtakes the next
    // heartbeat.
    for (Host* peer : {first_peer, second_peer}) {
      peer->get_device().get_disk().get_options().latency = {500ms, 500ms};
    }
    ASSERT_FALSE(run_request(*owner, RequestKind::kWrite, 300ms));
    if (is_prepared) ASSERT_TRUE(run_command(Command::kPrepareMigration, destination));
    destination.get_key_values().set_reachable(false);
    send_migration(destination);
    ASSERT_TRUE(simulation->run_for(20ms));
    partition_hosts({&destination}, {first_peer, second_peer, spare, second_spare});
    for (Host* peer : {first_peer, second_peer}) {
      get_fabric().block_link(owner->get_name(), peer->get_name());
      peer->get_device().get_disk().get_options() = {};
    }
    ASSERT_TRUE(simulation->run_for(500ms));
    if (simulation->get_operator().get_pending_count() == 0) {
      cluster->environment.report_violation("migration confirmed that a takeover could undo");
    }
    get_fabric().heal_partitions();
    EXPECT_EQ(wait_for_command(), absl::OkStatus());
    check_recovery_after_healing();
  }
};

TEST_P(DirectHandoverTest, MigrationSucceedsOnlyOnceThreeHostsHaveStoredTheSuccessor) {
  expect_reply_awaits_stored_successor(/*is_prepared=*/false);
}

TEST_P(DirectHandoverTest, PreparedHandoverAlsoWaitsUntilItsSuccessorIsStored) {
  expect_reply_awaits_stored_successor(/*is_prepared=*/true);
}

TEST_P(DirectHandoverTest, TakeoverWaitsForTheLeaseOfAStoppedSourcesSuccessor) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(6));
  Host& source = *list_hosts(proto::ROLE_UNSPECIFIED).at(0);
  // The second release waits for the record of the first handover, and the stop begins meanwhile.
  source.get_key_values().get_options().latency = {100ms, 100ms};
  ASSERT_TRUE(run_command(Command::kMigrate, source));
  ASSERT_TRUE(cluster->run_until([&] { return &get_owner() == &source; }, 1s));
  ASSERT_TRUE(simulation->run_for(10ms));
  first_peer->get_key_values().set_reachable(false);
  send_migration(*first_peer);
  ASSERT_TRUE(simulation->run_for(20ms));
  source.shut_down_daemon();
  const bool is_migrated = wait_for_command().ok();
  ASSERT_TRUE(cluster->run_until([&] { return volume->record.leaseless_epoch() != 0; }, 1s));

  simulation->get_operator().send_command(Command::kForcedAttach, *volume, second_peer->get_name());
  ASSERT_TRUE(cluster->run_until([&] { return volume->record.is_forced(); }, 5s));
  partition_hosts({first_peer}, {owner, second_peer, spare, second_spare});
  ASSERT_EQ(wait_for_command(), absl::OkStatus());
  ASSERT_TRUE(write_block(*second_peer));
  if (is_migrated) EXPECT_FALSE(run_request(*first_peer, RequestKind::kRead, 100ms));
  source.get_key_values().get_options() = {};
  check_recovery_after_healing();
}

TEST_P(DirectHandoverTest, UnrecordedHandoverSurvivesTheLossOfEtcd) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  first_peer->get_key_values().set_reachable(false);
  ASSERT_TRUE(run_command(Command::kMigrate, *first_peer));
  if (GetParam() % 2 == 0) ASSERT_TRUE(write_block(*first_peer));
  restore_backup({});
  restart_cluster();
  first_peer->get_key_values().set_reachable(true);
  recover_metadata();
  check_recovery_after_healing();
  EXPECT_EQ(&get_owner(), first_peer);
}

TEST_P(DirectHandoverTest, RollbackOfEtcdDoesNotReturnTheVolumeToTheSource) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  const auto backup = cluster->environment.etcd.take_backup();
  ASSERT_TRUE(run_command(Command::kMigrate, *first_peer));
  ASSERT_TRUE(write_block(*first_peer));
  owner->get_process().crash();
  if (GetParam() % 2 == 0) ASSERT_TRUE(run_command(Command::kDetach, *first_peer));
  stop_placement();
  for (Host* host : {first_peer, second_peer, spare}) host->get_key_values().set_reachable(false);
  restore_backup(backup);
  owner->start_daemon();
  ASSERT_TRUE(simulation->run_for(3s));
  EXPECT_FALSE(write_block(*owner));
  for (Host* host : {first_peer, second_peer, spare}) host->get_key_values().set_reachable(true);
  start_placement();
  recover_metadata();
  check_recovery_after_healing();
}

TEST_P(DirectHandoverTest, DestinationAdoptsAResizeThatOverlapsTheRelease) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  const uint64_t size_bytes = volume->record.size_bytes();
  owner->get_key_values().get_options().latency = {20ms, 20ms};
  simulation->get_operator().send_command(Command::kResize, *volume, "");
  ASSERT_TRUE(simulation->run_for(50ms));
  ASSERT_EQ(volume->record.size_bytes(), size_bytes);
  send_migration(*first_peer);
  ASSERT_TRUE(simulation->run_for(1s));
  ASSERT_GT(volume->record.size_bytes(), size_bytes);
  ASSERT_EQ(&get_owner(), first_peer);
  start_write_of_last_sector(*first_peer);
  EXPECT_TRUE(wait_for_write(1s));
  check_recovery_after_healing();
}

TEST_P(DirectHandoverTest, FailedMigrationDoesNotCompleteWhenTheSourceRestarts) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  send_migration(*first_peer);
  ASSERT_TRUE(cluster->run_until(
      [&] { return volume->ownership.get_last_release_epoch() == Epoch(volume->record.epoch()); },
      1s));
  get_fabric().block_link(first_peer->get_name(), owner->get_name());
  get_fabric().block_link(second_peer->get_name(), owner->get_name());
  ASSERT_TRUE(simulation->run_for(10ms));
  owner->get_process().crash();
  get_fabric().heal_partitions();
  ASSERT_FALSE(wait_for_command().ok());
  ASSERT_FALSE(run_command(Command::kMigrate, *first_peer));
  ASSERT_TRUE(simulation->run_for(60s));
  check_recovery_after_healing();
  EXPECT_EQ(get_owner().get_name(), owner->get_name());
}

TEST_P(DirectHandoverTest, FailedMigrationDoesNotCompleteWhenTheMembersReturn) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  partition_hosts({owner}, {second_peer, spare});
  send_migration(*first_peer);
  ASSERT_FALSE(wait_for_command().ok());
  ASSERT_TRUE(simulation->run_for(60s));
  check_recovery_after_healing();
  EXPECT_EQ(get_owner().get_name(), owner->get_name());
}

TEST_P(DirectHandoverTest, RecordShowsTheOutcomeWhenAMigrationFails) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  send_migration(*first_peer);
  ASSERT_TRUE(cluster->run_until(
      [&] {
        return !first_peer->get_guests().empty() &&
               volume->ownership.get_last_release_epoch() != Epoch();
      },
      1s));
  get_fabric().block_link(first_peer->get_name(),
                          cluster->placements.at(0)->get_process().get_name());
  ASSERT_TRUE(simulation->run_for(20ms));
  first_peer->get_process().crash();
  get_fabric().heal_partitions();
  get_fabric().reset_streams(first_peer->get_name(),
                             cluster->placements.at(0)->get_process().get_name());
  ASSERT_FALSE(wait_for_command().ok());
  EXPECT_EQ(&get_owner(), first_peer);
  check_recovery_after_healing();
}

INSTANTIATE_TEST_SUITE_P(Seed, DirectHandoverTest, ::testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace remora::sim
