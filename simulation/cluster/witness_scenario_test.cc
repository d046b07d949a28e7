// What a volume's witnesses prevent, and what they permit, when etcd cannot be trusted.
#include "replication/owner/read_lease.h"
#include "replication/record/ownership_state.h"
#include "replication/record/witnesses.h"
#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

class WitnessScenarioTest : public IdleClusterFixture {
 protected:
  const proto::Member& get_member(const Host& host) {
    return *std::ranges::find(volume->record.members(), host.get_name(), &proto::Member::host);
  }
  // Leaves `hosts` connected only to each other.
  void isolate_hosts(Hosts hosts) {
    for (const auto& other : cluster->hosts) {
      if (std::ranges::count(hosts, other.get()) == 0) partition_hosts(hosts, {other.get()});
    }
  }
  static void crash_hosts(Hosts hosts) {
    for (Host* host : hosts) host->get_process().crash();
  }
  static void destroy_host(Host& host) {
    host.get_device().mark_damaged();
    host.lose_host();
  }

  // The new epoch has no tail, which a takeover would have to copy to three hosts.
  void restart_owner() {
    owner->shut_down_daemon();
    ASSERT_TRUE(cluster->run_until([&] { return owner->get_process().is_crashed(); }, 10s));
    owner->start_daemon();
    ASSERT_TRUE(simulation->run_for(3s));
  }

  // Tries to force the volume to the first of `hosts`, and stops them. The other hosts learn of
  // that neither from them nor from etcd, which returns to its earlier state. Returns whether the
  // command has succeeded.
  bool roll_back_forced_attach(Hosts hosts) {
    for (const auto& host : cluster->hosts)
      host->get_key_values().set_reachable(std::ranges::count(hosts, host.get()) != 0);
    EXPECT_TRUE(simulation->run_for(10ms));
    const KeyValueService::Backup backup = cluster->environment.etcd.take_backup();
    Operator& client = simulation->get_operator();
    client.send_command(Command::kForcedAttach, *volume, (*hosts.begin())->get_name());
    // An earlier partition would fail the claimant's probe, so that no takeover would start.
    EXPECT_TRUE(cluster->run_until([&] { return volume->record.is_forced(); }, 1s));
    isolate_hosts(hosts);
    const bool is_attached =
        cluster->run_until([&] { return client.get_pending_count() == 0; }, 5s) &&
        client.get_last_status().ok();
    if (is_attached) std::ignore = write_block(**hosts.begin());
    for (const Host* host : hosts) {  // The end of the partition would deliver the seal.
      for (const auto& other : cluster->hosts)
        get_fabric().reset_streams(host->get_name(), other->get_name());
    }
    crash_hosts(hosts);
    stop_placement();
    cluster->monitor.ignore_outdated_records();
    restore_backup(backup);
    for (const auto& host : cluster->hosts) host->get_key_values().set_reachable(true);
    start_placement();
    return is_attached;
  }

  void expect_no_service(const Host& host) {
    EXPECT_FALSE(run_request(host, RequestKind::kRead, 20s));
    EXPECT_FALSE(run_request(host, RequestKind::kWrite, 20s));
    EXPECT_FALSE(cluster->monitor.is_metadata_frozen()) << "the rollback was noticed";
  }

  void expect_owner_after_recovery(const Host& host) {
    get_fabric().heal_partitions();
    for (const auto& each : cluster->hosts) each->start_daemon();
    ASSERT_NO_FATAL_FAILURE(recover_metadata());
    EXPECT_EQ(&get_owner(), &host);
    EXPECT_TRUE(simulation->check_recovery());
  }
};

TEST_P(WitnessScenarioTest, FencedOwnerServesNothingAfterAnUnnoticedRollback) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(7));
  ASSERT_TRUE(roll_back_forced_attach({first_peer, second_peer, spare}));
  expect_no_service(*owner);
  EXPECT_GT(cluster->monitor.read_record(*volume).members_size(), kWitnessHostCount);
  owner->get_process().crash();
  owner->start_daemon();
  ASSERT_TRUE(simulation->run_for(10s));
  EXPECT_TRUE(has_running_takeover(cluster->monitor.read_record(*volume)));
  expect_no_service(*owner);
  expect_owner_after_recovery(*first_peer);
}

TEST_P(WitnessScenarioTest, FencedOwnerServesNothingAfterEverySealedStoreIsReplaced) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(7));
  ASSERT_TRUE(roll_back_forced_attach({first_peer, second_peer, spare}));
  for (Host* host : {first_peer, second_peer, spare}) restart_from_snapshot(*host, {});
  get_fabric().heal_partitions();
  expect_no_service(*owner);
}

TEST_P(WitnessScenarioTest, FencedOwnerOfThreeHostsServesNothingAfterAnUnnoticedRollback) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(3));
  ASSERT_NO_FATAL_FAILURE(restart_owner());
  ASSERT_TRUE(roll_back_forced_attach({first_peer, second_peer}));
  expect_no_service(*owner);
  expect_owner_after_recovery(*first_peer);
}

TEST_P(WitnessScenarioTest, FencedOwnerOfFourHostsServesNothingAfterAnUnnoticedRollback) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  ASSERT_TRUE(roll_back_forced_attach({first_peer, second_peer, spare}));
  expect_no_service(*owner);
  expect_owner_after_recovery(*first_peer);
}

TEST_P(WitnessScenarioTest, FencedOwnerOfThreeMembersServesNothingAfterTwoStoresAreReplaced) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  ASSERT_NO_FATAL_FAILURE(restart_owner());
  simulation->get_operator().set_draining(spare->get_name(), true);
  ASSERT_TRUE(simulation->run_for(2s));
  ASSERT_EQ(volume->record.members_size(), 3);
  ASSERT_TRUE(roll_back_forced_attach({first_peer, second_peer, spare}));
  for (Host* host : {first_peer, second_peer}) restart_from_snapshot(*host, {});
  get_fabric().heal_partitions();
  expect_no_service(*owner);
}

TEST_P(WitnessScenarioTest, FencedOwnerOnThreeHostsServesNothingAfterTwoStoresAreReplaced) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(3));
  ASSERT_NO_FATAL_FAILURE(restart_owner());
  ASSERT_TRUE(roll_back_forced_attach({first_peer, second_peer}));
  for (Host* host : {first_peer, second_peer}) restart_from_snapshot(*host, {});
  get_fabric().heal_partitions();
  expect_no_service(*owner);
}

TEST_P(WitnessScenarioTest, ForcedAttachWaivesTwoLostStoresOfThreeAndKeepsTheGuest) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(3));
  const uint64_t attachment_id = volume->record.attachment().id();
  crash_hosts({first_peer, second_peer});
  for (Host* host : {first_peer, second_peer}) restart_from_snapshot(*host, {});
  ASSERT_TRUE(simulation->run_for(2s));
  ASSERT_FALSE(run_request(*owner, RequestKind::kWrite, 20s));
  ASSERT_TRUE(run_command(Command::kForcedAttach, *owner));
  owner->get_process().crash();
  owner->start_daemon();
  ASSERT_TRUE(simulation->run_for(10s));
  EXPECT_EQ(volume->record.attachment().id(), attachment_id);
  EXPECT_TRUE(run_request(*owner, RequestKind::kWrite, 10s));
  check_recovery_after_healing();
}

TEST_P(WitnessScenarioTest, FenceFinishesAfterTheLossOfTwoStoresOfThree) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(3));
  crash_hosts({first_peer, second_peer});
  for (Host* host : {first_peer, second_peer}) restart_from_snapshot(*host, {});
  ASSERT_TRUE(simulation->run_for(5s));
  simulation->get_operator().send_command(Command::kFence, *volume, owner->get_name());
  EXPECT_TRUE(cluster->run_until([&] { return !has_guest(volume->record); }, 30s));
  check_recovery_after_healing();
}

TEST_P(WitnessScenarioTest, DetachAfterTheLossOfTwoStoresOfThreeNamesTheRemedy) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(3));
  crash_hosts({first_peer, second_peer});
  for (Host* host : {first_peer, second_peer}) restart_from_snapshot(*host, {});
  ASSERT_TRUE(simulation->run_for(5s));
  Operator& client = simulation->get_operator();
  client.send_command(Command::kDetach, *volume, "");
  ASSERT_TRUE(cluster->run_until([&] { return client.get_pending_count() == 0; }, 60s));
  EXPECT_NE(client.get_last_status().message().find("--force"), std::string::npos)
      << client.get_last_status();
}

TEST_P(WitnessScenarioTest, DetachedVolumeOnThreeHostsRepairsTwoLostStoresByItself) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(3));
  ASSERT_TRUE(run_command(Command::kDetach, *owner));
  crash_hosts({first_peer, second_peer});
  for (Host* host : {first_peer, second_peer}) restart_from_snapshot(*host, {});
  ASSERT_TRUE(simulation->run_for(30s));
  for (Host* host : {first_peer, second_peer})
    EXPECT_EQ(host->get_device().get_store()->get_replicas().size(), 1);
  check_recovery_after_healing();
}

// Neither the removed witness nor the lost host stores the removal.
TEST_P(WitnessScenarioTest, HostLostAtTheRemovalOfAFourthWitnessIsReplaced) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  simulation->get_operator().set_draining(spare->get_name(), true);
  ASSERT_TRUE(cluster->run_until([&] { return volume->record.members_size() == 3; }, 5s));
  destroy_host(*first_peer);
  EXPECT_TRUE(run_request(*owner, RequestKind::kWrite, 10s));
}

TEST_P(WitnessScenarioTest, TwoOfFourWitnessesProveNoRecordFromBeforeTheRemovalOfTheFourth) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  simulation->get_operator().set_draining(spare->get_name(), true);
  ASSERT_TRUE(cluster->run_until([&] { return volume->record.members_size() == 3; }, 5s));
  first_peer->get_process().crash();
  EXPECT_TRUE(run_request(*owner, RequestKind::kWrite, 10s));
  check_recovery_after_healing();
}

TEST_P(WitnessScenarioTest, TakeoverWaitsForExcludedWitnesses) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  partition_hosts({owner}, {spare, second_spare});
  ASSERT_TRUE(simulation->run_for(8s));
  ASSERT_TRUE(get_member(*spare).is_excluded() && get_member(*second_spare).is_excluded());
  const bool is_attached = roll_back_forced_attach({first_peer, second_peer});
  EXPECT_FALSE(is_attached);
  get_fabric().heal_partitions();
  EXPECT_TRUE(run_request(*owner, RequestKind::kRead, 20s));
}

TEST_P(WitnessScenarioTest, NoTakeoverIsHiddenByAnExclusionThatOnlyUnseenMembersStored) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  const uint64_t attachment_id = volume->record.attachment().id();
  partition_hosts({owner, first_peer, second_peer}, {spare, second_spare});
  ASSERT_TRUE(simulation->run_for(8s));
  ASSERT_TRUE(get_member(*spare).is_excluded() && get_member(*second_spare).is_excluded());
  const bool is_attached = roll_back_forced_attach({first_peer, second_peer});
  restore_backup({});
  get_fabric().heal_partitions();
  ASSERT_TRUE(simulation->get_metadata_loss().run_partial_recovery(
      {first_peer->get_name(), second_peer->get_name()}));
  const proto::VolumeRecord rebuilt = cluster->monitor.read_record(*volume);
  EXPECT_FALSE(is_attached && !rebuilt.has_missing_proof() &&
               rebuilt.attachment().id() == attachment_id);
}

TEST_P(WitnessScenarioTest, TakeoverOfFourMembersInALargerClusterNeedsThree) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  simulation->get_operator().set_draining(second_spare->get_name(), true);
  ASSERT_TRUE(simulation->run_for(2s));
  ASSERT_EQ(volume->record.members_size(), 4);
  ASSERT_NO_FATAL_FAILURE(restart_owner());
  if (roll_back_forced_attach({first_peer, second_peer}))
    cluster->environment.report_violation("takeover served without a quorum of witnesses");
}

TEST_P(WitnessScenarioTest, SealOfFourHostsCountsAnExcludedWitnessAsMissing) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  ASSERT_NO_FATAL_FAILURE(restart_owner());
  spare->get_process().crash();
  ASSERT_TRUE(cluster->run_until([&] { return get_member(*spare).is_excluded(); }, 10s));
  if (roll_back_forced_attach({first_peer}))
    cluster->environment.report_violation("seal left three witnesses to the former owner");
}

TEST_P(WitnessScenarioTest, MembersRefuseAClaimThatLacksTheHoldersOfAWrite) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(7));
  const std::vector<Host*> substitutes = list_hosts(proto::ROLE_UNSPECIFIED);
  for (Host* host : {spare, second_spare}) get_fabric().isolate_process(host->get_name());
  for (Host* host : {first_peer, second_peer, spare, second_spare})
    host->get_key_values().set_reachable(false);
  const KeyValueService::Backup backup = cluster->environment.etcd.take_backup();
  ASSERT_TRUE(simulation->run_for(15s));
  partition_hosts({owner}, {first_peer, second_peer});
  ASSERT_TRUE(run_request(*owner, RequestKind::kWrite, 10s));

  crash_hosts({owner, substitutes.at(0), substitutes.at(1)});
  stop_placement();
  cluster->monitor.ignore_outdated_records();
  restore_backup(backup);
  start_placement();
  for (Host* host : {spare, second_spare}) get_fabric().reconnect_process(host->get_name());
  spare->get_key_values().set_reachable(true);
  ASSERT_TRUE(simulation->run_for(5s));
  if (run_command(Command::kForcedAttach, *spare))
    cluster->environment.report_violation("takeover served with an outdated membership");
  EXPECT_TRUE(has_running_takeover(cluster->monitor.read_record(*volume)));
}

TEST_P(WitnessScenarioTest, ExcludedWitnessesVoteForTheirOwnInclusion) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  crash_hosts({spare, second_spare});
  ASSERT_TRUE(simulation->run_for(8s));
  ASSERT_TRUE(get_member(*spare).is_excluded() && get_member(*second_spare).is_excluded());
  crash_hosts({first_peer, second_peer});
  for (Host* host : {spare, second_spare}) host->start_daemon();
  EXPECT_TRUE(run_request(*owner, RequestKind::kWrite, 5s));
  check_recovery_after_healing();
}

TEST_P(WitnessScenarioTest, VolumeServesWithoutTwoMembersAndEtcd) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  cluster->environment.etcd.set_available(false);
  crash_hosts({first_peer, second_peer});
  ASSERT_TRUE(simulation->run_for(10s));
  EXPECT_TRUE(write_block(*owner));
  EXPECT_TRUE(run_request(*owner, RequestKind::kRead, 1s));
  cluster->environment.etcd.set_available(true);
  check_recovery_after_healing();
}

TEST_P(WitnessScenarioTest, TwoOfThreeWitnessesAdmitASpare) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  simulation->get_operator().set_draining(spare->get_name(), true);
  ASSERT_TRUE(simulation->run_for(2s));
  ASSERT_EQ(volume->record.members_size(), 3);
  first_peer->get_process().crash();
  EXPECT_TRUE(run_request(*owner, RequestKind::kWrite, 5s));
  check_recovery_after_healing();
}

TEST_P(WitnessScenarioTest, WritesWithoutAQuorumResumeOnlyOnceEveryAbsentHostIsRemoved) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(8));
  const auto lost_hosts = {first_peer, spare, second_spare};
  for (Host* host : lost_hosts) destroy_host(*host);
  ASSERT_FALSE(write_block(*owner));
  for (const Host* host : lost_hosts) {
    if (wait_for_write(20s)) cluster->environment.report_violation("commit without a quorum");
    simulation->get_operator().remove_host(host->get_name());
  }
  EXPECT_TRUE(wait_for_write(20s));
  EXPECT_TRUE(run_request(*owner, RequestKind::kRead, 1s));
}

TEST_P(WitnessScenarioTest, ExcludedWitnessIsDismissedOnceFiveOthersRemain) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(6));
  Host& destination = *list_hosts(proto::ROLE_UNSPECIFIED).at(0);
  ASSERT_TRUE(run_command(Command::kPrepareMigration, destination));
  stop_placement();
  first_peer->get_process().crash();
  ASSERT_TRUE(simulation->run_for(8s));
  EXPECT_FALSE(is_possible_witness(volume->record, get_member(*first_peer)));
  EXPECT_TRUE(has_all_witnesses(volume->record));
}

TEST_P(WitnessScenarioTest, LeaseOnASlowClockEndsBeforeTheWaitOnAFastOne) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(3));
  Process slow_process(cluster->environment.scheduler, "slow", {.clock_rate_permille = 890});
  Process fast_process(cluster->environment.scheduler, "fast", {.clock_rate_permille = 1110});
  ReadLease lease(slow_process);
  lease.extend(slow_process.get_time());
  Timer wait_timer(fast_process);
  wait_timer.start(ReadLease::kExpiryWait, [&] {
    if (lease.is_valid()) cluster->environment.report_violation("lease outlasts a takeover's wait");
  });
  EXPECT_TRUE(simulation->run_for(2 * ReadLease::kExpiryWait));
}

INSTANTIATE_TEST_SUITE_P(Seed, WitnessScenarioTest, ::testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace remora::sim
