// A vhost-user guest that resumes on the source of its migration. The ownership checker reports a
// return of the volume as a violation, unless the test has allowed it.
#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

using enum GuestEvent;

class ResumedGuestTest : public IdleClusterFixture {
 protected:
  // Leaves the guest running on `owner`, and its migration to `destination` prepared.
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(start_idle_cluster(6));
    send_event(*owner, kStarted);
    prepare_migration_to(*list_hosts(proto::ROLE_UNSPECIFIED).at(0));
  }

  void send_event(const Host& host, GuestEvent event) {
    host.get_guests().begin()->second->schedule_event(event);
    EXPECT_TRUE(simulation->run_for(10ms));
  }
  bool wait_for_owner(const Host& host) {
    return cluster->run_until([&] { return &get_owner() == &host; }, 5s);
  }
  bool switch_over() {
    send_event(*owner, kPaused);
    send_event(*destination, kStarted);
    return wait_for_owner(*destination);
  }
  // The destination's guest starts while the source is silent, and exits without a write.
  void take_over_from_silent_source() {
    send_event(*owner, kPaused);
    send_event(*destination, kStarted);
    ASSERT_TRUE(run_request(*destination, RequestKind::kRead, 10s));
    send_event(*destination, kDisconnected);
    allow_return();
  }
  void prepare_migration_to(Host& host) {
    destination = &host;
    ASSERT_TRUE(run_command(Command::kPrepareMigration, host));
    volume->ownership.allow_writes(host.get_guests().begin()->first);
  }
  void set_source_reachable(bool is_reachable) {
    is_reachable ? get_fabric().reconnect_process(owner->get_name())
                 : get_fabric().isolate_process(owner->get_name());
    owner->get_key_values().set_reachable(is_reachable);
  }
  // The source's guest resumes before its attachment ends. The destination records the abort, is
  // separated from the source, and writes.
  void write_on_destination_during_abort() {
    send_event(*owner, kPaused);
    owner->get_key_values().set_reachable(false);
    send_event(*destination, kStarted);
    ASSERT_TRUE(wait_for_owner(*destination));
    send_event(*destination, kDisconnected);
    allow_return();
    send_event(*owner, kResumed);
    owner->get_key_values().set_reachable(true);
    ASSERT_TRUE(cluster->run_until([&] { return volume->record.successor().is_abort(); }, 20s));
    partition_hosts({owner}, {destination});
    ASSERT_TRUE(write_block(*destination));
    ASSERT_TRUE(simulation->run_for(20s));
  }
  void allow_return() { volume->ownership.observe_command(OwnershipCommand::kAbort); }

  void expect_resume_to_return_volume() {
    EXPECT_TRUE(write_block(*owner));
    EXPECT_TRUE(wait_for_owner(*owner));
    EXPECT_EQ(cluster->environment.counters["guest: failed request"], 0);
    check_recovery_after_healing();
  }
  void expect_resume_to_fail() {
    EXPECT_FALSE(write_block(*owner));
    EXPECT_EQ(cluster->environment.counters["guest: failed request"], 1);
    EXPECT_EQ(&get_owner(), destination);
    EXPECT_TRUE(write_block(*destination));
    check_recovery_after_healing();
  }

  Host* destination = nullptr;
};

TEST_P(ResumedGuestTest, VolumeReturnsOnceTheDestinationsGuestHasDisconnected) {
  ASSERT_TRUE(switch_over());
  send_event(*destination, kDisconnected);
  allow_return();
  send_event(*owner, kResumed);
  expect_resume_to_return_volume();
}

TEST_P(ResumedGuestTest, VolumeReturnsIfTheGuestResumesDuringTheRelease) {
  send_event(*owner, kPaused);
  // With only two members running, the release cannot commit.
  for (Host* host : {first_peer, second_peer, spare}) host->get_process().pause();
  send_event(*destination, kStarted);
  send_event(*destination, kDisconnected);
  allow_return();
  send_event(*owner, kResumed);
  const uint64_t initial_epoch = volume->record.epoch();
  for (Host* host : {first_peer, second_peer, spare}) host->get_process().resume();
  expect_resume_to_return_volume();
  EXPECT_GE(volume->record.epoch(), initial_epoch + 2);
}

TEST_P(ResumedGuestTest, VolumeStaysWithAConnectedGuestThatRanOnTheDestination) {
  ASSERT_TRUE(switch_over());
  send_event(*destination, kPaused);
  send_event(*owner, kResumed);
  expect_resume_to_fail();
}

TEST_P(ResumedGuestTest, VolumeStaysOnADestinationThatHasWritten) {
  ASSERT_TRUE(switch_over());
  ASSERT_TRUE(write_block(*destination));
  send_event(*destination, kDisconnected);
  send_event(*owner, kResumed);
  expect_resume_to_fail();
}

TEST_P(ResumedGuestTest, VolumeDoesNotReturnToAGuestThatRanDuringTheSwitchover) {
  ASSERT_TRUE(run_command(Command::kMigrate, *destination));
  ASSERT_TRUE(wait_for_owner(*destination));
  send_event(*owner, kPaused);
  send_event(*owner, kResumed);
  expect_resume_to_fail();
}

TEST_P(ResumedGuestTest, VolumeDoesNotReturnToAGuestThatRanWhenTheDestinationsGuestStarted) {
  send_event(*destination, kStarted);
  ASSERT_TRUE(wait_for_owner(*destination));
  send_event(*destination, kDisconnected);
  send_event(*owner, kPaused);
  send_event(*owner, kResumed);
  expect_resume_to_fail();
}

TEST_P(ResumedGuestTest, GuestDoesNotUndoAPreparedMigrateCommand) {
  send_event(*owner, kPaused);
  ASSERT_TRUE(run_command(Command::kMigrate, *destination));
  send_event(*owner, kResumed);
  expect_resume_to_fail();
}

TEST_P(ResumedGuestTest, GuestDoesNotUndoADirectMigrateCommand) {
  destination = first_peer;
  send_event(*owner, kPaused);
  ASSERT_TRUE(run_command(Command::kMigrate, *destination));
  send_event(*owner, kResumed);
  expect_resume_to_fail();
}

TEST_P(ResumedGuestTest, GuestDoesNotUndoTheTakeoverOfAMigrateCommand) {
  send_event(*owner, kPaused);
  set_source_reachable(false);
  ASSERT_TRUE(run_command(Command::kMigrate, *destination) ||
              run_command(Command::kMigrate, *destination));
  set_source_reachable(true);
  ASSERT_TRUE(simulation->run_for(10s));
  send_event(*owner, kResumed);
  expect_resume_to_fail();
}

// The destination's crash loses the cause of the switchover.
TEST_P(ResumedGuestTest, GuestWaitsForTheAbortCommandAfterASwitchoverOfUnknownCause) {
  send_event(*owner, kPaused);
  destination->get_key_values().set_reachable(false);
  ASSERT_TRUE(run_command(Command::kMigrate, *destination));
  destination->get_process().crash();
  destination->get_key_values().set_reachable(true);
  destination->start_daemon();
  ASSERT_TRUE(cluster->run_until([&] { return volume->record.has_predecessor(); }, 30s));
  send_event(*owner, kResumed);
  EXPECT_FALSE(write_block(*owner));
  ASSERT_TRUE(simulation->run_for(10s));
  ASSERT_EQ(&get_owner(), destination);
  const uint64_t write_count = get_write_count();  // The write may precede the command's reply.
  ASSERT_TRUE(run_command(Command::kAbortMigration, *owner));
  EXPECT_TRUE(cluster->run_until([&] { return get_write_count() > write_count; }, 20s));
  EXPECT_EQ(cluster->environment.counters["guest: failed request"], 0);
}

TEST_P(ResumedGuestTest, AbortCommandIgnoresAConnectedGuestOnTheDestination) {
  ASSERT_TRUE(switch_over());
  ASSERT_TRUE(run_command(Command::kAbortMigration, *owner));
  send_event(*owner, kResumed);
  expect_resume_to_return_volume();
}

TEST_P(ResumedGuestTest, VolumeReturnsAfterATakeover) {
  set_source_reachable(false);
  ASSERT_NO_FATAL_FAILURE(take_over_from_silent_source());
  set_source_reachable(true);
  ASSERT_TRUE(simulation->run_for(10s));
  send_event(*owner, kResumed);
  expect_resume_to_return_volume();
}

TEST_P(ResumedGuestTest, VolumeReturnsIfTheGuestResumesBeforeTheSourceLearnsOfTheTakeover) {
  set_source_reachable(false);
  ASSERT_NO_FATAL_FAILURE(take_over_from_silent_source());
  send_event(*owner, kResumed);
  set_source_reachable(true);
  ASSERT_TRUE(simulation->run_for(10s));
  expect_resume_to_return_volume();
}

// The release that returns the volume has the sequence of the write that the takeover dropped.
TEST_P(ResumedGuestTest, WriteThatATakeoverDroppedRunsAgainAfterTheAbort) {
  set_source_reachable(false);
  ASSERT_FALSE(write_block(*owner));
  ASSERT_NO_FATAL_FAILURE(take_over_from_silent_source());
  get_fabric().reconnect_process(owner->get_name());
  ASSERT_TRUE(simulation->run_for(5s));
  send_event(*owner, kResumed);
  owner->get_key_values().set_reachable(true);
  ASSERT_TRUE(wait_for_write(20s));
  EXPECT_TRUE(run_request(*owner, RequestKind::kRead, 1s));
}

TEST_P(ResumedGuestTest, SourceThatWasOnceADestinationDoesNotTakeOverFromAWriter) {
  ASSERT_TRUE(switch_over());
  owner = destination;
  ASSERT_TRUE(simulation->run_for(1s));
  ASSERT_NO_FATAL_FAILURE(prepare_migration_to(*first_peer));
  ASSERT_NO_FATAL_FAILURE(write_on_destination_during_abort());
  EXPECT_EQ(&get_owner(), destination);
}

TEST_P(ResumedGuestTest, RefusedRenewalEndsTheAbort) {
  ASSERT_TRUE(run_command(Command::kAbortMigration, *owner));
  ASSERT_TRUE(simulation->run_for(1s));
  ASSERT_NO_FATAL_FAILURE(prepare_migration_to(*first_peer));
  ASSERT_NO_FATAL_FAILURE(write_on_destination_during_abort());
  get_fabric().heal_partitions();
  EXPECT_TRUE(cluster->run_until([&] { return !volume->record.has_successor(); }, 20s));
}

INSTANTIATE_TEST_SUITE_P(Seed, ResumedGuestTest, ::testing::Range<uint64_t>(1, 9));
INSTANTIATE_TEST_SUITE_P(Regression, ResumedGuestTest, ::testing::Values(132));

}  // namespace
}  // namespace remora::sim
