// A command that reaches its host, or etcd, only after later commands have finished.
#include "sim/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

class DelayedCommandTest : public IdleClusterFixture {
 protected:
  static constexpr Duration kDelay = 40s;

  // Sends `command` from a leader that then crashes. It arrives at `host` after kDelay.
  void send_delayed_command(Command command, const Host& host) {
    auto& placement = *cluster->placements.at(0);
    const std::string placement_name = placement.get_process().get_name();
    get_fabric().stall_streams(placement_name, host.get_name(), kDelay);
    simulation->get_operator().send_command(command, *volume, host.get_name());
    ASSERT_TRUE(simulation->run_for(200ms));
    get_fabric().abort_streams(placement_name, host.get_name());
    placement.get_process().crash();
    placement.start_service();
    ASSERT_TRUE(simulation->run_for(10s));
    ASSERT_EQ(&get_owner(), owner);
  }

  void expect_unchanged_owner() {
    const uint64_t epoch = volume->record.epoch();
    Host& expected_owner = get_owner();
    ASSERT_TRUE(simulation->run_for(kDelay));
    // The ownership checker allows a command to take effect at any time.
    if (volume->record.epoch() != epoch) {
      cluster->environment.report_violation("delayed command changed the owner");
    }
    EXPECT_TRUE(write_block(expected_owner));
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

TEST_P(DelayedCommandTest, MigrationDoesNotCommitALaterPreparation) {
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

TEST_P(DelayedCommandTest, ClaimDoesNotUndoAMigration) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  Host& claimant = *list_hosts(proto::ROLE_UNSPECIFIED).at(0);
  SimulatedKeyValueStore& client = claimant.get_key_values();
  // The host reads the record, and every request after that one is lost.
  const uint64_t initial_count = client.get_request_count();
  simulation->get_operator().send_command(Command::kForcedAttach, *volume, claimant.get_name());
  ASSERT_TRUE(cluster->run_until([&] { return client.get_request_count() > initial_count; }, 1s));
  client.get_options() = {.lost_request_probability = 1};
  ASSERT_TRUE(simulation->run_for(kDelay));
  ASSERT_TRUE(run_command(Command::kMigrate, *second_peer));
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

INSTANTIATE_TEST_SUITE_P(Seed, DelayedCommandTest, ::testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace remora::sim
