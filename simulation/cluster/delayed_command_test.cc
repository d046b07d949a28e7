// A command that reaches the placement service, its host or etcd only after later commands have
// finished.
#include <absl/functional/function_ref.h>
#include <gmock/gmock.h>

#include "metadata/keys.h"
#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

class DelayedCommandTest : public IdleClusterFixture {
 protected:
  static constexpr Duration kDelay = 40s;

  // Sends `command` from a leader that then crashes. It arrives at `host` after kDelay.
  void send_delayed_command(Command command, const Host& host) {
    delay_request(
        host, [&] { simulation->get_operator().send_command(command, *volume, host.get_name()); });
  }

  void delay_request(const Host& host, absl::FunctionRef<void()> send_command) {
    auto& placement = *cluster->placements.at(0);
    const std::string placement_name = placement.get_process().get_name();
    get_fabric().stall_streams(placement_name, host.get_name(), kDelay);
    send_command();
    ASSERT_TRUE(simulation->run_for(200ms));
    get_fabric().abort_streams(placement_name, host.get_name());
    placement.get_process().crash();
    placement.start_service();
    ASSERT_TRUE(simulation->run_for(10s));
    ASSERT_EQ(&get_owner(), owner);
  }

  // The claimant of a forced attach reads the record, and every request after that one is lost.
  // Returns its etcd client.
  SimulatedKeyValueStore& start_lost_claim() {
    Host& claimant = *list_hosts(proto::ROLE_UNSPECIFIED).at(0);
    SimulatedKeyValueStore& client = claimant.get_key_values();
    const uint64_t initial_count = client.get_request_count();
    simulation->get_operator().send_command(Command::kForcedAttach, *volume, claimant.get_name());
    EXPECT_TRUE(cluster->run_until([&] { return client.get_request_count() > initial_count; }, 1s));
    client.get_options() = {.timeout = 200ms, .lost_request_probability = 1};
    EXPECT_TRUE(simulation->run_for(100ms));
    return client;
  }

  Process& get_placement() { return cluster->placements.at(0)->get_process(); }

  // Returns the result of the command that completes last.
  absl::Status wait_for_commands() {
    const Operator& client = simulation->get_operator();
    EXPECT_TRUE(cluster->run_until([&] { return client.get_pending_count() == 0; }, 20s));
    return client.get_last_status();
  }

  void expect_unchanged_owner() {
    const uint64_t epoch = volume->record.epoch();
    Host& expected_owner = get_owner();
    ASSERT_TRUE(simulation->run_for(kDelay));
    // CommandChecker runs only with random commands, and does not check releases.
    if (volume->record.epoch() != epoch || !volume->has_guest()) {
      cluster->environment.report_violation("delayed command changed the owner");
    }
    ASSERT_TRUE(write_block(expected_owner));
  }
};

TEST_P(DelayedCommandTest, MigrationDoesNotUndoAnAbort) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  ASSERT_NO_FATAL_FAILURE(send_delayed_command(Command::kMigrate, *first_peer));
  ASSERT_TRUE(run_command(Command::kMigrate, *first_peer));
  ASSERT_TRUE(run_command(Command::kAbortMigration, *first_peer));
  ASSERT_TRUE(simulation->run_for(100ms));
  expect_unchanged_owner();
}

TEST_P(DelayedCommandTest, MigrationDoesNotSwitchOverToALaterPreparation) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  ASSERT_TRUE(run_command(Command::kPrepareMigration, *first_peer));
  ASSERT_TRUE(simulation->run_for(100ms));
  ASSERT_NO_FATAL_FAILURE(send_delayed_command(Command::kMigrate, *first_peer));
  ASSERT_TRUE(run_command(Command::kAbortMigration, *first_peer));
  ASSERT_TRUE(run_command(Command::kPrepareMigration, *first_peer));
  expect_unchanged_owner();
}

TEST_P(DelayedCommandTest, ForcedAttachDoesNotUndoAMigration) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  ASSERT_NO_FATAL_FAILURE(send_delayed_command(Command::kForcedAttach, *first_peer));
  ASSERT_TRUE(run_command(Command::kMigrate, *second_peer));
  ASSERT_TRUE(simulation->run_for(100ms));
  expect_unchanged_owner();
}

TEST_P(DelayedCommandTest, ForcedAttachThatArrivesBeforeItsDeadlineDoesNotUndoAMigration) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  Operator& client = simulation->get_operator();
  get_fabric().stall_streams(get_placement().get_name(), first_peer->get_name(), 1s);
  client.send_command(Command::kForcedAttach, *volume, first_peer->get_name());
  ASSERT_TRUE(simulation->run_for(100ms));
  client.send_command(Command::kMigrate, *volume, second_peer->get_name());
  ASSERT_TRUE(cluster->run_until([&] { return &get_owner() == second_peer; }, 500ms));
  expect_unchanged_owner();
}

TEST_P(DelayedCommandTest, ClaimDoesNotUndoAMigration) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(6));
  SimulatedKeyValueStore& client = start_lost_claim();
  // Before the claim's deadline.
  simulation->get_operator().send_command(Command::kMigrate, *volume, second_peer->get_name());
  ASSERT_TRUE(cluster->run_until([&] { return &get_owner() == second_peer; }, 1s));
  ASSERT_TRUE(simulation->run_for(100ms));
  client.get_options() = {};
  expect_unchanged_owner();
}

TEST_P(DelayedCommandTest, AbortDoesNotCancelALaterPreparation) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  ASSERT_TRUE(run_command(Command::kPrepareMigration, *first_peer));
  ASSERT_TRUE(simulation->run_for(100ms));
  ASSERT_NO_FATAL_FAILURE(send_delayed_command(Command::kAbortMigration, *owner));
  ASSERT_TRUE(run_command(Command::kAbortMigration, *owner));
  ASSERT_TRUE(run_command(Command::kPrepareMigration, *second_peer));
  ASSERT_TRUE(simulation->run_for(100ms));
  ASSERT_TRUE(volume->record.has_successor());
  ASSERT_TRUE(simulation->run_for(kDelay));
  EXPECT_TRUE(volume->record.has_successor());
}

TEST_P(DelayedCommandTest, DetachDoesNotUndoAnAbort) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  ASSERT_NO_FATAL_FAILURE(send_delayed_command(Command::kDetach, *owner));
  ASSERT_TRUE(run_command(Command::kMigrate, *first_peer));
  ASSERT_TRUE(run_command(Command::kAbortMigration, *first_peer));
  ASSERT_TRUE(simulation->run_for(100ms));
  ASSERT_TRUE(volume->has_guest());
  ASSERT_TRUE(simulation->run_for(kDelay));
  EXPECT_TRUE(volume->has_guest());
}

TEST_P(DelayedCommandTest, LimitDoesNotUndoALaterLimit) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  Operator& client = simulation->get_operator();
  // The second round's later command sets the limit that the volume already has.
  for (int round = 0; round < 2; ++round) {
    ASSERT_NO_FATAL_FAILURE(delay_request(*owner, [&] { client.limit_volume(*volume, 100); }));
    client.limit_volume(*volume, 5000);
    ASSERT_EQ(wait_for_commands(), absl::OkStatus());
    ASSERT_TRUE(simulation->run_for(kDelay));
    EXPECT_EQ(volume->record.limits().iops(), 5000);
  }
}

TEST_P(DelayedCommandTest, ResumedLeaderDropsAMigrationWhoseClientGaveUp) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  ASSERT_TRUE(run_command(Command::kPrepareMigration, *first_peer));
  get_placement().pause();
  simulation->get_operator().send_command(Command::kMigrate, *volume, first_peer->get_name());
  ASSERT_FALSE(wait_for_commands().ok());
  get_placement().resume();
  expect_unchanged_owner();
}

TEST_P(DelayedCommandTest, LeaderDropsADelayedMigrationWhoseClientGaveUp) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  ASSERT_TRUE(run_command(Command::kPrepareMigration, *first_peer));
  get_fabric().stall_streams("operator", get_placement().get_name(), kDelay);
  simulation->get_operator().send_command(Command::kMigrate, *volume, first_peer->get_name());
  ASSERT_FALSE(wait_for_commands().ok());
  expect_unchanged_owner();
}

TEST_P(DelayedCommandTest, ResumedLeaderDoesNotContinueACommandWhoseClientGaveUp) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  ASSERT_TRUE(run_command(Command::kPrepareMigration, *first_peer));
  first_peer->get_process().pause();
  simulation->get_operator().send_command(
      GetParam() % 2 == 0 ? Command::kDetach : Command::kForcedAttach, *volume,
      second_peer->get_name());
  ASSERT_TRUE(simulation->run_for(100ms));
  get_placement().pause();
  first_peer->get_process().resume();
  ASSERT_FALSE(wait_for_commands().ok());
  get_placement().resume();
  expect_unchanged_owner();
}

TEST_P(DelayedCommandTest, ResumedHostDropsACommandThatHasFailed) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  for (const auto& [command, host] : {std::pair(Command::kDetach, owner),
                                      {Command::kForcedAttach, first_peer},
                                      {Command::kMigrate, first_peer},
                                      {Command::kMigrate, owner}}) {
    host->get_process().pause();
    simulation->get_operator().send_command(command, *volume, first_peer->get_name());
    ASSERT_FALSE(wait_for_commands().ok());
    host->get_process().resume();
    ASSERT_NO_FATAL_FAILURE(expect_unchanged_owner());
    EXPECT_FALSE(volume->record.has_successor());
  }
}

TEST_P(DelayedCommandTest, ClaimIsNotResentOnceItsCommandHasFailed) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(6));
  SimulatedKeyValueStore& client = start_lost_claim();
  ASSERT_TRUE(simulation->run_for(kDelay));
  ASSERT_FALSE(wait_for_commands().ok());
  client.get_options() = {};
  expect_unchanged_owner();
}

TEST_P(DelayedCommandTest, PreparationThatEtcdRecordsAfterItsCommandHasFailedIsCancelled) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  ASSERT_TRUE(run_command(Command::kMigrate, *first_peer));
  ASSERT_TRUE(simulation->run_for(1s));
  for (const Command command : {Command::kAbortMigration, Command::kPrepareMigration}) {
    first_peer->get_key_values().set_reachable(false);
    simulation->get_operator().send_command(command, *volume, second_peer->get_name());
    ASSERT_FALSE(wait_for_commands().ok());
    first_peer->get_key_values().set_reachable(true);
    ASSERT_NO_FATAL_FAILURE(expect_unchanged_owner());
    EXPECT_FALSE(volume->record.has_successor());
  }
  // The swaps above expire unapplied. This one is applied before the deadline, and answered after
  // it.
  SimulatedKeyValueStore& client = first_peer->get_key_values();
  client.get_options() = {.latency = {3s, 3s}, .timeout = 12s, .lost_reply_probability = 1};
  simulation->get_operator().send_command(Command::kPrepareMigration, *volume,
                                          second_peer->get_name());
  ASSERT_TRUE(simulation->run_for(50ms));
  client.get_options() = {};
  ASSERT_TRUE(cluster->run_until([&] { return volume->record.has_successor(); }, 6s));
  ASSERT_FALSE(wait_for_commands().ok());
  ASSERT_TRUE(simulation->run_for(7s));
  if (volume->record.has_successor())
    cluster->environment.report_violation("failed command left its preparation");
}

TEST_P(DelayedCommandTest, LimitIsNotResentOnceItsCommandHasFailed) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  const uint64_t iops = volume->record.limits().iops();
  // The owner's read of the record succeeds, and its swap is lost.
  SimulatedKeyValueStore& client = owner->get_key_values();
  client.get_options() = {.latency = {100ms, 100ms}};
  simulation->get_operator().send_command(Command::kLimit, *volume, "");
  ASSERT_TRUE(simulation->run_for(50ms));
  client.get_options() = {.timeout = 200ms, .lost_request_probability = 1};
  ASSERT_TRUE(simulation->run_for(20s));
  client.get_options() = {};
  ASSERT_TRUE(simulation->run_for(5s));
  EXPECT_EQ(volume->record.limits().iops(), iops);
}

TEST_P(DelayedCommandTest, FailedPreparationDoesNotCancelALaterOne) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  Operator& client = simulation->get_operator();
  owner->get_key_values().get_options() = {.timeout = 200ms, .lost_request_probability = 1};
  client.send_command(Command::kPrepareMigration, *volume, first_peer->get_name());
  ASSERT_FALSE(wait_for_commands().ok());
  client.send_command(Command::kPrepareMigration, *volume, first_peer->get_name());
  ASSERT_TRUE(simulation->run_for(500ms));
  owner->get_key_values().get_options() = {};
  ASSERT_EQ(wait_for_commands(), absl::OkStatus());
  ASSERT_TRUE(simulation->run_for(1s));
  EXPECT_TRUE(volume->record.has_successor());
}

TEST_P(DelayedCommandTest, ReleaseDoesNotBeginWithoutThreeMembers) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(3));
  second_peer->get_process().crash();
  // A migration adds no round trip to its pause, so it needs the owner to have noticed the crash.
  ASSERT_TRUE(simulation->run_for(1s * (GetParam() % 2)));
  simulation->get_operator().send_command(
      GetParam() % 2 == 0 ? Command::kDetach : Command::kMigrate, *volume, first_peer->get_name());
  ASSERT_FALSE(wait_for_commands().ok());
  EXPECT_TRUE(run_request(*owner, RequestKind::kRead, 1s));
  second_peer->start_daemon();
  expect_unchanged_owner();
}

TEST_P(DelayedCommandTest, DetachOutlastsARestartOfTheOwner) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  owner->get_process().crash();
  simulation->get_operator().send_command(Command::kDetach, *volume, owner->get_name());
  ASSERT_TRUE(simulation->run_for(50ms * GetParam()));
  owner->start_daemon();
  EXPECT_EQ(wait_for_commands(), absl::OkStatus());
  EXPECT_FALSE(volume->has_guest());
}

// The leader reads the record before the restarted owner's claim, and its request arrives after it.
TEST_P(DelayedCommandTest, DetachThatTheRestartedOwnerRefusesIsRepeated) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  const uint64_t epoch = volume->record.epoch();
  SimulatedKeyValueStore& client = owner->get_key_values();
  owner->get_process().crash();
  client.delay_next_put(metadata::get_volume_key(VolumeId(volume->record.id())), 1s);
  owner->start_daemon();
  ASSERT_TRUE(cluster->run_until([&] { return !client.has_pending_put_delay(); }, 20s));
  ASSERT_TRUE(simulation->run_for(700ms));
  get_fabric().stall_streams(get_placement().get_name(), owner->get_name(), 1s);
  simulation->get_operator().send_command(Command::kDetach, *volume, owner->get_name());
  ASSERT_TRUE(simulation->run_for(100ms));
  ASSERT_EQ(volume->record.epoch(), epoch);
  ASSERT_TRUE(simulation->run_for(800ms));
  ASSERT_GT(volume->record.epoch(), epoch);
  EXPECT_EQ(wait_for_commands(), absl::OkStatus());
  EXPECT_FALSE(volume->has_guest());
}

TEST_P(DelayedCommandTest, AbortNamesThePreparationThatOvertookIt) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  ASSERT_TRUE(run_command(Command::kPrepareMigration, *first_peer));
  get_fabric().stall_streams(get_placement().get_name(), owner->get_name(), 1s);
  Operator& client = simulation->get_operator();
  client.send_command(Command::kAbortMigration, *volume, owner->get_name());
  ASSERT_TRUE(simulation->run_for(100ms));
  client.send_command(Command::kPrepareMigration, *volume, second_peer->get_name());
  EXPECT_THAT(wait_for_commands().ToString(),
              ::testing::HasSubstr("to host '" + second_peer->get_name() + "' was prepared"));
  EXPECT_TRUE(volume->record.has_successor());
}

INSTANTIATE_TEST_SUITE_P(Seed, DelayedCommandTest, ::testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace remora::sim
