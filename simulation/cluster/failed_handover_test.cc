// A migration or an abort whose command has failed, or whose guest has gone, changes no owner
// later.
#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

// Each test starts with a migration from `owner` to `destination` prepared.
class FailedHandoverTest : public IdleClusterFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(start_idle_cluster(6));
    destination = list_hosts(proto::ROLE_UNSPECIFIED).at(0);
    ASSERT_TRUE(run_command(Command::kPrepareMigration, *destination));
    ASSERT_TRUE(simulation->run_for(1s));
  }

  absl::Status finish_command(Command command) {
    Operator& client = simulation->get_operator();
    client.send_command(command, *volume, destination->get_name());
    EXPECT_TRUE(cluster->run_until([&] { return client.get_pending_count() == 0; }, 60s));
    return client.get_last_status();
  }
  void send_destination_event(GuestEvent event) {
    volume->ownership.allow_writes(destination->get_guests().begin()->first);
    destination->get_guests().begin()->second->schedule_event(event);
    EXPECT_TRUE(simulation->run_for(10ms));
  }
  void isolate_destination() {
    partition_hosts({owner}, {destination});
    destination->get_key_values().set_reachable(false);
  }
  void fail_abort_after_switchover() {
    ASSERT_TRUE(run_command(Command::kMigrate, *destination));
    ASSERT_TRUE(simulation->run_for(1s));
    Operator& client = simulation->get_operator();
    client.send_command(Command::kAbortMigration, *volume, owner->get_name());
    ASSERT_TRUE(cluster->run_until([&] { return volume->record.has_successor(); }, 1s));
    get_fabric().block_link(destination->get_name(), owner->get_name());
    ASSERT_TRUE(cluster->run_until([&] { return client.get_pending_count() == 0; }, 60s));
    ASSERT_FALSE(client.get_last_status().ok());
  }
  void end_faults() {
    get_fabric().heal_partitions();
    destination->get_key_values().set_reachable(true);
    EXPECT_TRUE(simulation->run_for(30s));
  }

  Host* destination = nullptr;
};

// The request for the release is still on its way when the partition ends.
TEST_P(FailedHandoverTest, FailedMigrationLeavesTheVolumeWithTheSource) {
  isolate_destination();
  ASSERT_FALSE(finish_command(Command::kMigrate).ok());
  end_faults();
  EXPECT_EQ(&get_owner(), owner);
  EXPECT_TRUE(write_block(*owner));
  EXPECT_TRUE(run_command(Command::kMigrate, *destination));
}

TEST_P(FailedHandoverTest, RepeatedMigrationTakesOverFromASilentSource) {
  isolate_destination();
  ASSERT_FALSE(finish_command(Command::kMigrate).ok());
  destination->get_key_values().set_reachable(true);
  ASSERT_TRUE(simulation->run_for(10s + 700ms * GetParam()));
  EXPECT_EQ(finish_command(Command::kMigrate), absl::OkStatus());
}

TEST_P(FailedHandoverTest, DestinationWhoseGuestHasExitedDoesNotTakeOver) {
  isolate_destination();
  cluster->find_guest(*volume)->schedule_event(GuestEvent::kPaused);
  send_destination_event(GuestEvent::kStarted);
  // Otherwise the request for the release arrives when the partition ends.
  if (GetParam() % 2 == 0) get_fabric().reset_streams(owner->get_name(), destination->get_name());
  ASSERT_TRUE(simulation->run_for(4s));
  cluster->find_guest(*volume)->schedule_event(GuestEvent::kResumed);
  send_destination_event(GuestEvent::kDisconnected);
  end_faults();
  EXPECT_EQ(&get_owner(), owner);
  EXPECT_TRUE(write_block(*owner));
}

// An NBD source cannot tell that its guest has resumed.
TEST_P(FailedHandoverTest, RequestForTheReleaseExpiresWithItsCall) {
  isolate_destination();
  send_destination_event(GuestEvent::kStarted);
  send_destination_event(GuestEvent::kDisconnected);
  ASSERT_TRUE(simulation->run_for(3s));
  end_faults();
  EXPECT_EQ(&get_owner(), owner);
  EXPECT_TRUE(write_block(*owner));
}

TEST_P(FailedHandoverTest, LateReplyToThePreparationDoesNotExpireTheRelease) {
  ASSERT_TRUE(run_command(Command::kAbortMigration, *owner));
  ASSERT_TRUE(simulation->run_for(20s));
  destination = first_peer;  // The former one still has its guest.
  simulation->get_operator().send_command(Command::kPrepareMigration, *volume,
                                          destination->get_name());
  ASSERT_TRUE(cluster->run_until([&] { return volume->record.has_successor(); }, 1s));
  get_fabric().block_link(owner->get_name(), destination->get_name());
  ASSERT_TRUE(simulation->run_for(3s));
  get_fabric().heal_partitions();
  ASSERT_TRUE(simulation->run_for(5s));
  destination->get_key_values().set_reachable(false);  // That rules out a takeover.
  send_destination_event(GuestEvent::kStarted);
  EXPECT_TRUE(write_block(*destination));
}

TEST_P(FailedHandoverTest, ReleaseThatOutlastsARenewalIsRefused) {
  stop_placement();
  for (Host* host : {first_peer, second_peer, spare, second_spare}) host->get_process().crash();
  ASSERT_TRUE(simulation->run_for(1s));
  cluster->find_guest(*volume)->schedule_event(GuestEvent::kPaused);
  send_destination_event(GuestEvent::kStarted);  // The release waits for a quorum.
  send_destination_event(GuestEvent::kDisconnected);
  ASSERT_TRUE(simulation->run_for(5s));
  for (Host* host : {first_peer, second_peer, spare, second_spare}) host->start_daemon();
  end_faults();
  EXPECT_EQ(&get_owner(), owner);
  EXPECT_TRUE(write_block(*owner));
}

TEST_P(FailedHandoverTest, FailedAbortLeavesTheVolumeWithTheDestination) {
  ASSERT_NO_FATAL_FAILURE(fail_abort_after_switchover());
  ASSERT_TRUE(simulation->run_for(1s));
  EXPECT_FALSE(volume->record.has_successor());
  end_faults();
  EXPECT_EQ(&get_owner(), destination);
}

TEST_P(FailedHandoverTest, FailedAbortEndsOnceTheDestinationHasWritten) {
  ASSERT_NO_FATAL_FAILURE(fail_abort_after_switchover());
  ASSERT_TRUE(write_block(*destination));
  end_faults();
  EXPECT_FALSE(volume->record.has_successor());
}

TEST_P(FailedHandoverTest, AbortDuringTheDestinationsTakeoverFailsIfThatWrites) {
  owner->get_process().pause();
  send_destination_event(GuestEvent::kStarted);
  start_write_of_last_sector(*destination);
  ASSERT_TRUE(cluster->run_until([&] { return &get_owner() == destination; }, 5s));
  for (Host* host : {first_peer, second_peer}) host->get_process().pause();
  Operator& client = simulation->get_operator();
  client.send_command(Command::kAbortMigration, *volume, owner->get_name());
  ASSERT_TRUE(simulation->run_for(1200ms));
  for (Host* host : {owner, first_peer, second_peer}) host->get_process().resume();
  ASSERT_TRUE(cluster->run_until([&] { return client.get_pending_count() == 0; }, 60s));
  EXPECT_FALSE(client.get_last_status().ok());
  EXPECT_EQ(&get_owner(), destination);
}

INSTANTIATE_TEST_SUITE_P(Seed, FailedHandoverTest, ::testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace remora::sim
