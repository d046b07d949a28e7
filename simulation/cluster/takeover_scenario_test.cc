// Takeovers that meet dead, restarted and rolled-back members, and prepared migrations.

#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

class TakeoverScenarioTest : public IdleClusterFixture {
 protected:
  bool wait_for_exclusion(const Host& host, bool is_excluded) {
    return cluster->run_until(
        [&] {
          return std::ranges::find(volume->record.members(), host.get_name(), &proto::Member::host)
                     ->is_excluded() == is_excluded;
        },
        10s);
  }

  // The owner's takeover then has three unconfirmed replies.
  void cut_power_and_lose_first_peer() {
    first_peer->lose_host();
    restart_cluster();
    ASSERT_TRUE(simulation->run_for(20s));
    ASSERT_LT(volume->record.opened_epoch(), volume->record.epoch());
  }

  void leave_last_write_only_on_absent_spare() {
    ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
    StorageSnapshot owner_snapshot = prepare_rollback(*owner);
    StorageSnapshot peer_snapshot = prepare_rollback(*first_peer);
    second_peer->get_process().crash();
    ASSERT_TRUE(write_block(*owner));
    spare->get_process().crash();
    restart_from_snapshot(*owner, std::move(owner_snapshot));
    restart_from_snapshot(*first_peer, std::move(peer_snapshot));
    second_peer->start_daemon();
  }
};

TEST_P(TakeoverScenarioTest, TwoHostsAreDestroyedWhileADeadMemberIsListed) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(7));
  stop_placement();  // It would replace the offline spare.
  spare->get_device().mark_damaged();
  spare->lose_host();
  std::ignore = wait_for_exclusion(*spare, true);
  ASSERT_TRUE(write_block(*owner));
  restart_from_snapshot(*owner, {});
  restart_from_snapshot(*first_peer, {});
  start_placement();
  ASSERT_TRUE(simulation->run_for(20s));
  // Three of five witnesses are gone, and only this one could have stored a later epoch.
  simulation->get_operator().remove_host(spare->get_name());
  ASSERT_TRUE(simulation->run_for(20s));
  if (!write_block(*owner))
    cluster->environment.report_violation("takeover waits for a dead member");
}

TEST_P(TakeoverScenarioTest, ThreeCopiesAreReportedOnlyOnceTheMembersHaveStoredAnExclusion) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  spare->get_process().crash();
  ASSERT_TRUE(cluster->run_until(
      [&] { return std::ranges::any_of(volume->record.members(), &proto::Member::is_excluded); },
      10s));
  owner->get_key_values().set_reachable(false);  // It misses the swap's reply.
  ASSERT_TRUE(simulation->run_for(1s));
  EXPECT_FALSE(run_command(Command::kShow, *owner));
  owner->get_key_values().set_reachable(true);
  ASSERT_TRUE(simulation->run_for(10s));
  EXPECT_TRUE(run_command(Command::kShow, *owner));
}

TEST_P(TakeoverScenarioTest, RecordShowsTheCommitsThatCountedAnExcludedMember) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(6));
  // The spares learn of neither the write nor its commit.
  stop_placement();
  partition_hosts({owner}, {spare, second_spare});
  ASSERT_TRUE(write_block(*owner));
  restart_from_snapshot(*first_peer, {});
  ASSERT_TRUE(wait_for_exclusion(*first_peer, true));
  for (const Host* host : {spare, second_spare})
    get_fabric().reset_streams(owner->get_name(), host->get_name());
  owner->get_process().crash();
  second_peer->get_process().crash();
  start_placement();
  ASSERT_TRUE(simulation->run_for(10s));
  for (Host* host : {owner, second_peer}) {
    host->get_device().mark_damaged();
    simulation->get_operator().remove_host(host->get_name());
  }
  ASSERT_TRUE(simulation->run_for(10s));
  ASSERT_TRUE(run_command(Command::kForcedAttach, *spare));
  EXPECT_TRUE(write_block(*spare));  // It must not reuse the sequence of the first write.
  check_recovery_after_healing();
}

TEST_P(TakeoverScenarioTest, ExcludedMemberCountsOnlyOnceTheRecordIncludesIt) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  spare->get_process().crash();
  ASSERT_TRUE(wait_for_exclusion(*spare, true));
  owner->get_key_values().set_reachable(false);
  spare->start_daemon();
  partition_hosts({owner}, {first_peer});
  if (run_request(*owner, RequestKind::kWrite, 5s)) {
    cluster->environment.report_violation("excluded member counted toward a commit");
  }
  owner->get_key_values().set_reachable(true);
  EXPECT_TRUE(wait_for_write(20s));
  check_recovery_after_healing();
}

TEST_P(TakeoverScenarioTest, MemberThatFailsDuringAnOutageOfEtcdCountsWhenItReturns) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  owner->get_key_values().set_reachable(false);
  first_peer->get_process().pause();
  ASSERT_TRUE(simulation->run_for(20s));
  first_peer->get_process().resume();
  second_peer->get_process().crash();
  EXPECT_TRUE(run_request(*owner, RequestKind::kWrite, 5s));
  check_recovery_after_healing();
}

TEST_P(TakeoverScenarioTest, TwoRolledBackMembersDoNotOutvoteAnAbsentOne) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  StorageSnapshot first_snapshot = prepare_rollback(*first_peer);
  StorageSnapshot second_snapshot = prepare_rollback(*second_peer);
  partition_hosts({owner}, {spare});
  ASSERT_TRUE(write_block(*owner));
  get_fabric().reset_streams(owner->get_name(), spare->get_name());
  owner->get_process().crash();
  restart_from_snapshot(*first_peer, std::move(first_snapshot));
  restart_from_snapshot(*second_peer, std::move(second_snapshot));
  ASSERT_TRUE(simulation->run_for(2s));
  EXPECT_FALSE(run_command(Command::kForcedAttach, *spare));
  check_recovery_after_healing();
}

// This is why three intact full members wait for a silent spare after a power loss.
TEST_P(TakeoverScenarioTest, ThreeRestartedMembersDoNotOutvoteAnAbsentSpare) {
  ASSERT_NO_FATAL_FAILURE(leave_last_write_only_on_absent_spare());
  ASSERT_TRUE(simulation->run_for(20s));
  EXPECT_LT(volume->record.opened_epoch(), volume->record.epoch());
  check_recovery_after_healing();
}

TEST_P(TakeoverScenarioTest, OperatorDoesNotDeclareTheLastCopiesOfARolledBackWriteLost) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  StorageSnapshot snapshot = prepare_rollback(*owner);
  cluster->environment.rolled_back_host = owner->get_name();
  for (Host* host : {second_peer, second_spare}) host->get_process().crash();
  ASSERT_TRUE(write_block(*owner));
  for (Host* host : {first_peer, spare}) host->set_absent(true);
  restore_backup({});
  restart_from_snapshot(*owner, std::move(snapshot));
  for (Host* host : {second_peer, second_spare}) host->start_daemon();
  ASSERT_TRUE(simulation->get_metadata_loss().run_partial_recovery(
      {first_peer->get_name(), spare->get_name()}));
  ASSERT_TRUE(simulation->run_for(20s));
  EXPECT_GE(Sequence(volume->record.last_end()), volume->durability.get_commit_point());
  for (Host* host : {first_peer, spare}) host->set_absent(false);
  ASSERT_NO_FATAL_FAILURE(recover_metadata());
  check_recovery_after_healing();
}

TEST_P(TakeoverScenarioTest, TakeoverAfterAPowerLossWaitsForADeadHostUntilItsRemoval) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  ASSERT_NO_FATAL_FAILURE(cut_power_and_lose_first_peer());
  ASSERT_TRUE(simulation->run_for(cluster->parameters.host_replacement_delay));
  EXPECT_LT(volume->record.opened_epoch(), volume->record.epoch());
  simulation->get_operator().remove_host(first_peer->get_name());
  ASSERT_TRUE(simulation->run_for(5s));
  EXPECT_TRUE(write_block(*owner));
}

TEST_P(TakeoverScenarioTest, IntactMemberDoesNotVouchForARestoredEtcd) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(3));
  owner->shut_down_daemon();
  ASSERT_TRUE(simulation->run_for(1s));
  const KeyValueService::Backup backup = cluster->environment.etcd.take_backup();
  ASSERT_TRUE(run_command(Command::kForcedAttach, *first_peer));
  for (Host* host : {first_peer, second_peer}) host->get_process().crash();
  stop_placement();
  restore_backup(backup);
  owner->start_daemon();
  ASSERT_TRUE(simulation->run_for(10s));
  EXPECT_FALSE(run_request(*owner, RequestKind::kRead, 1s));

  restart_cluster();
  ASSERT_NO_FATAL_FAILURE(recover_metadata());
  EXPECT_TRUE(simulation->check_recovery());
  EXPECT_EQ(&get_owner(), first_peer);
}

TEST_P(TakeoverScenarioTest, PreparationSurvivesARestartOfTheSource) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  ASSERT_TRUE(run_command(Command::kPrepareMigration, *first_peer));
  owner->get_process().crash();
  owner->start_daemon();
  ASSERT_TRUE(simulation->run_for(3s));
  ASSERT_TRUE(write_block(*owner));
  ASSERT_TRUE(run_request(*first_peer, RequestKind::kRead, 1s));
  simulation->get_operator().send_command(Command::kFirstWrite, *volume, "");
  // A takeover would wait for the source's lease.
  EXPECT_TRUE(run_request(*first_peer, RequestKind::kWrite, 50ms));
  check_recovery_after_healing();
}

TEST_P(TakeoverScenarioTest, MigrationFromADeadSourceIsAbortedUntilTheDestinationWrites) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  for (const bool has_written : {false, true}) {
    ASSERT_TRUE(run_command(Command::kPrepareMigration, *first_peer));
    owner->get_process().crash();
    ASSERT_TRUE(run_command(Command::kMigrate, *first_peer));
    ASSERT_TRUE(!has_written || write_block(*first_peer));
    owner->start_daemon();
    ASSERT_TRUE(simulation->run_for(1s));
    EXPECT_EQ(run_command(Command::kAbortMigration, *owner), !has_written);
    ASSERT_TRUE(simulation->run_for(30s));
    EXPECT_EQ(&get_owner(), has_written ? first_peer : owner);
    first_peer->get_process().crash();  // Ends the aborted attachment's guest.
    first_peer->start_daemon();
    ASSERT_TRUE(simulation->run_for(3s));
  }
  check_recovery_after_healing();
}

INSTANTIATE_TEST_SUITE_P(Seed, TakeoverScenarioTest, ::testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace remora::sim
