// When the placement service stops waiting for a member that is offline.
#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

constexpr Duration kReplacementDelay = 10s;

class AbsentMemberTest : public IdleClusterFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(start_cluster(6, [](Parameters& parameters) {
      remove_random_delays(parameters);
      parameters.placement_count = 1;
      parameters.host_replacement_delay = kReplacementDelay;
      parameters.node.copy_rates = {256 * kMiB, 256 * kMiB};
    }));
    cluster->parameters.workload.is_running = false;
    ASSERT_TRUE(simulation->poll_until_resolved([&] { return describe_divergence(*cluster); }));
    owner = &get_owner();
    first_peer = list_hosts(proto::ROLE_FULL).at(0);
    second_peer = list_hosts(proto::ROLE_FULL).at(1);
    spare = list_hosts(proto::ROLE_SPARE).at(0);
    second_spare = list_hosts(proto::ROLE_SPARE).at(1);
  }

  void stop_with_grant(Host& host) {
    simulation->get_operator().start_maintenance(host.get_name());
    ASSERT_TRUE(simulation->run_for(2s));
    ASSERT_EQ(read_maintenance_record(*cluster).entries(0).state(),
              proto::MAINTENANCE_STATE_GRANTED);
    host.lose_host();
  }

  bool is_takeover_running() const {
    return volume->record.opened_epoch() < volume->record.epoch();
  }

  static void restart_hosts(Hosts hosts, CrashKind kind) {
    for (Host* host : hosts) host->get_process().crash(kind);
    for (Host* host : hosts) host->start_daemon();
  }

  // Stops the daemons cleanly, and then switches the hosts off.
  void shut_down_hosts(Hosts hosts) {
    for (Host* host : hosts) host->shut_down_daemon();
    for (Host* host : hosts) {
      EXPECT_TRUE(cluster->run_until([&] { return host->get_process().is_crashed(); }, 10s));
      host->get_process().crash(CrashKind::kPowerLoss);
    }
  }

  // Each start lasts one event longer than the previous one, until the store has served.
  void crash_at_each_event_of_a_start(Host& host) {
    constexpr int kServingCrashCount = 20;
    for (int event_limit = 1, serving_count = 0; serving_count < kServingCrashCount;
         ++event_limit) {
      restart_hosts({&host}, CrashKind::kProcess);
      int event_count = 0;
      ASSERT_TRUE(cluster->run_until([&] { return ++event_count > event_limit; }, 5s));
      serving_count += host.is_in_service() ? 1 : 0;
    }
  }

  // No owner confirms the peers meanwhile.
  void expect_takeover_after_crashes_during_starts() {
    stop_placement();
    for (Host* host : {first_peer, second_peer})
      ASSERT_NO_FATAL_FAILURE(crash_at_each_event_of_a_start(*host));
    start_placement();
    ASSERT_TRUE(simulation->run_for(5s));
    if (!run_command(Command::kForcedAttach, *first_peer))
      cluster->environment.report_violation("a crash counts as a power loss");
    EXPECT_TRUE(write_block(*first_peer));
  }

  // Only `second_peer` keeps the last write, and its daemon is down.
  void roll_back_two_members() {
    StorageSnapshot owner_snapshot = prepare_rollback(*owner);
    StorageSnapshot peer_snapshot = prepare_rollback(*first_peer);
    for (Host* host : {spare, second_spare}) host->get_process().crash();
    ASSERT_TRUE(write_block(*owner));
    second_peer->get_process().crash();
    restart_from_snapshot(*owner, std::move(owner_snapshot));
    restart_from_snapshot(*first_peer, std::move(peer_snapshot));
    for (Host* host : {spare, second_spare}) host->start_daemon();
    ASSERT_TRUE(simulation->run_for(1s));
  }

  // `second_peer` stays a member.
  void start_removal_without_target() {
    for (const auto& host : cluster->hosts) {
      if (get_role(*host) != proto::ROLE_FULL) host->get_process().crash();
    }
    ASSERT_TRUE(simulation->run_for(1s));
    simulation->get_operator().remove_host(second_peer->get_name());
    ASSERT_TRUE(
        cluster->run_until([&] { return is_draining(*cluster, second_peer->get_name()); }, 5s));
  }

  // The duration exceeds the grace period of a mass restart.
  void expect_wait_until_healing() {
    ASSERT_TRUE(simulation->run_for(10 * kReplacementDelay));
    EXPECT_TRUE(is_takeover_running());
    EXPECT_FALSE(run_request(*owner, RequestKind::kRead, 1s));
    check_recovery_after_healing();
  }
};

TEST_P(AbsentMemberTest, TakeoverWaitsForTwoMissingStoresAfterTheReplacementDelay) {
  StorageSnapshot snapshot = prepare_rollback(*owner);
  spare->get_process().crash();
  ASSERT_TRUE(write_block(*owner));
  for (Host* peer : {first_peer, second_peer}) {
    peer->get_process().crash();
    peer->get_device().set_mounted(false);
    peer->start_daemon();
  }
  restart_from_snapshot(*owner, std::move(snapshot));
  spare->start_daemon();
  ASSERT_TRUE(simulation->run_for(5 * kReplacementDelay));
  EXPECT_LT(volume->record.opened_epoch(), volume->record.epoch());
  for (Host* peer : {first_peer, second_peer}) peer->get_device().set_mounted(true);
  check_recovery_after_healing();
}

TEST_P(AbsentMemberTest, NoTimeoutAbandonsTheOnlyHolderOfAWrite) {
  ASSERT_NO_FATAL_FAILURE(roll_back_two_members());
  expect_wait_until_healing();
}

TEST_P(AbsentMemberTest, CleanShutdownDoesNotHideAnEarlierRollback) {
  ASSERT_NO_FATAL_FAILURE(roll_back_two_members());
  shut_down_hosts({owner, first_peer});
  for (Host* host : {owner, first_peer}) host->start_daemon();
  expect_wait_until_healing();
}

TEST_P(AbsentMemberTest, RemovalOfARunningHostDoesNotDeclareItLost) {
  ASSERT_NO_FATAL_FAILURE(start_removal_without_target());
  ASSERT_NO_FATAL_FAILURE(roll_back_two_members());
  expect_wait_until_healing();
}

TEST_P(AbsentMemberTest, RestartEndsTheDeclarationThatAHostIsLost) {
  second_peer->get_process().crash();
  ASSERT_NO_FATAL_FAILURE(start_removal_without_target());
  stop_placement();
  second_peer->start_daemon();
  ASSERT_TRUE(simulation->run_for(2s));
  ASSERT_NO_FATAL_FAILURE(roll_back_two_members());
  start_placement();
  expect_wait_until_healing();
}

TEST_P(AbsentMemberTest, AnswerInTheSameBootEndsTheDeclarationThatAHostIsLost) {
  second_peer->get_process().pause();
  ASSERT_NO_FATAL_FAILURE(start_removal_without_target());
  second_peer->get_process().resume();
  ASSERT_TRUE(simulation->run_for(2s));
  ASSERT_NO_FATAL_FAILURE(roll_back_two_members());
  expect_wait_until_healing();
}

TEST_P(AbsentMemberTest, ImagesOfAnEarlierCleanShutdownDoNotOutvoteAnAbsentMember) {
  shut_down_hosts({owner, first_peer});
  StorageSnapshot owner_snapshot = owner->get_device().take_snapshot();
  StorageSnapshot peer_snapshot = first_peer->get_device().take_snapshot();
  for (Host* host : {owner, first_peer}) host->start_daemon();
  ASSERT_TRUE(simulation->run_for(2s));
  spare->get_process().crash();
  ASSERT_TRUE(write_block(*owner));
  shut_down_hosts({owner, first_peer, second_peer});
  restart_from_snapshot(*owner, std::move(owner_snapshot));
  restart_from_snapshot(*first_peer, std::move(peer_snapshot));
  spare->start_daemon();
  expect_wait_until_healing();
}

TEST_P(AbsentMemberTest, TakeoverAfterACleanShutdownDoesNotWaitForAHostInMaintenance) {
  ASSERT_NO_FATAL_FAILURE(stop_with_grant(*spare));
  shut_down_hosts({owner, first_peer, second_peer});
  for (Host* host : {owner, first_peer, second_peer}) host->start_daemon();
  ASSERT_TRUE(simulation->run_for(3s));
  EXPECT_TRUE(write_block(*owner));
}

TEST_P(AbsentMemberTest, ThreeIntactMembersOfFiveDoNotWaitForTheOtherTwo) {
  for (Host* host : {second_peer, spare}) host->lose_host();
  const Hosts remaining_hosts{owner, first_peer, list_hosts(proto::ROLE_SPARE).at(1)};
  shut_down_hosts(remaining_hosts);
  for (Host* host : remaining_hosts) host->start_daemon();
  ASSERT_TRUE(simulation->run_for(3s));
  EXPECT_TRUE(write_block(*owner));
}

TEST_P(AbsentMemberTest, TakeoverAfterACrashOfAllDaemonsDoesNotWaitForADeadHost) {
  spare->lose_host();
  restart_hosts({owner, first_peer, second_peer}, CrashKind::kProcess);
  ASSERT_TRUE(simulation->run_for(3s));
  EXPECT_TRUE(write_block(*owner));
}

TEST_P(AbsentMemberTest, MembersStayIntactAcrossRestartsWithoutAnOwner) {
  restart_hosts({first_peer, second_peer}, CrashKind::kPowerLoss);
  ASSERT_TRUE(simulation->run_for(5s));  // The owner confirms them.
  owner->lose_host();
  for (int round = 0; round < 2; ++round) {
    shut_down_hosts({first_peer, second_peer});
    for (Host* host : {first_peer, second_peer}) host->start_daemon();
    ASSERT_TRUE(simulation->run_for(1s));
    restart_hosts({first_peer, second_peer}, CrashKind::kProcess);
    ASSERT_TRUE(simulation->run_for(1s));
  }
  EXPECT_TRUE(run_command(Command::kForcedAttach, *first_peer));
  EXPECT_TRUE(write_block(*first_peer));
}

TEST_P(AbsentMemberTest, MembersStayIntactAcrossCrashesDuringAStart) {
  owner->lose_host();
  expect_takeover_after_crashes_during_starts();
}

TEST_P(AbsentMemberTest, MembersStayIntactAcrossCrashesAfterACleanReboot) {
  owner->lose_host();
  shut_down_hosts({first_peer, second_peer});
  expect_takeover_after_crashes_during_starts();
}

TEST_P(AbsentMemberTest, PowerLossDuringAStartEndsTheProofOfACrash) {
  owner->lose_host();
  for (Host* host : {first_peer, second_peer}) {
    restart_hosts({host}, CrashKind::kProcess);
    ASSERT_TRUE(cluster->run_until([&] { return host->get_device().get_store() != nullptr; }, 5s));
    restart_hosts({host}, CrashKind::kPowerLoss);
  }
  ASSERT_TRUE(simulation->run_for(1s));
  EXPECT_FALSE(run_command(Command::kForcedAttach, *first_peer));
}

TEST_P(AbsentMemberTest, ProofOfAnEarlierCrashDoesNotHideARollback) {
  restart_hosts({owner, first_peer}, CrashKind::kProcess);
  ASSERT_TRUE(simulation->run_for(3s));
  ASSERT_NO_FATAL_FAILURE(roll_back_two_members());
  expect_wait_until_healing();
}

TEST_P(AbsentMemberTest, LossOfTheSpareDuringAMaintenanceIsRepaired) {
  ASSERT_NO_FATAL_FAILURE(stop_with_grant(*first_peer));
  ASSERT_TRUE(write_block(*owner));
  restart_from_snapshot(*spare, {});
  EXPECT_TRUE(cluster->run_until([&] { return has_three_complete_copies(*cluster, *volume); },
                                 kReplacementDelay));
}

INSTANTIATE_TEST_SUITE_P(Seed, AbsentMemberTest, ::testing::Range<uint64_t>(1, 5));

// The volume's record lists five members, of which no host has created the replica yet.
class UncreatedReplicaTest : public AbsentMemberTest {
 protected:
  void SetUp() override {
    simulation.emplace(GetParam(), spdlog::level::off, [](Parameters& parameters) {
      remove_random_delays(parameters);
      parameters.host_count = parameters.domain_count = 5;
      parameters.placement_count = parameters.volume_count = parameters.max_device_count = 1;
      parameters.host_replacement_delay = 1h;
      parameters.loses_metadata = false;
      parameters.workload.mean_burst_interval = 100ms;
      parameters.workload.kinds = {RequestKind::kRead, RequestKind::kWrite};
    });
    ASSERT_TRUE(simulation->start_cluster());
    cluster = &simulation->get_cluster();
    volume = cluster->monitor.list_live_volumes().front();
    cluster->parameters.workload.is_running = false;
    ASSERT_EQ(volume->record.epoch(), 0);
  }
  Host& get_member_host(int index) {
    return cluster->get_host(volume->record.members(index).host());
  }
};

TEST_P(UncreatedReplicaTest, ReplicaCreatedAfterAProvenRestartIsIntact) {
  for (const int index : {0, 1}) get_member_host(index).lose_host();
  restart_hosts({&get_member_host(2)}, CrashKind::kProcess);
  ASSERT_TRUE(simulation->run_for(1s));
  EXPECT_TRUE(run_command(Command::kForcedAttach, get_member_host(3)));
}

TEST_P(UncreatedReplicaTest, ReplicaThatARollbackHasRemovedIsNotIntact) {
  Host& rolled_back = get_member_host(2);
  ASSERT_TRUE(simulation->run_for(100ms));
  StorageSnapshot snapshot = rolled_back.get_device().take_snapshot();
  ASSERT_TRUE(run_command(Command::kForcedAttach, get_member_host(0)));
  ASSERT_TRUE(write_block(get_member_host(0)));
  for (const int index : {0, 1}) get_member_host(index).get_process().crash();
  restart_from_snapshot(rolled_back, std::move(snapshot));
  ASSERT_TRUE(simulation->run_for(1s));
  EXPECT_FALSE(run_command(Command::kForcedAttach, get_member_host(3)));
  check_recovery_after_healing();
}

INSTANTIATE_TEST_SUITE_P(Seed, UncreatedReplicaTest, ::testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace remora::sim
