// Schedules that random seeds do not reach. Each ends in a violation if the rule that names it in
// tests/mutations/rules.toml is removed.
#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

using SafetyRuleTest = IdleClusterFixture;

TEST_P(SafetyRuleTest, NewStoreHoldsNoCopyUntilItsWatermarkIsWritten) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(6));
  Host& host = *list_hosts(proto::ROLE_UNSPECIFIED).at(0);
  SimulatedKeyValueStore& client = host.get_key_values();
  host.get_process().crash();
  host.get_device().restore_snapshot({});

  // The first request after the store has opened writes the new watermark, and is lost.
  host.start_daemon();
  ASSERT_TRUE(cluster->run_until([&] { return host.get_device().get_store() != nullptr; }, 1s));
  const uint64_t initial_count = client.get_request_count();
  client.get_options() = {.timeout = 1h, .lost_request_probability = 1};
  ASSERT_TRUE(cluster->run_until([&] { return client.get_request_count() > initial_count; }, 1s));
  client.get_options() = {};
  ASSERT_TRUE(simulation->run_for(5ms));

  // The placement service has not yet noticed the restart, so it asks for a local copy.
  simulation->get_operator().send_command(Command::kPrepareMigration, *volume, host.get_name());
  EXPECT_FALSE(cluster->run_until([&] { return get_role(host) != proto::ROLE_UNSPECIFIED; }, 1s));
  if (!fetch_statistics(host)->stores(0).is_failed()) {
    cluster->environment.report_violation("store serves that the watermark lacks");
  }
  stop_placement();  // It would remove a member on a store that the host's record lacks.
  ASSERT_TRUE(simulation->run_for(5s));
  host.get_process().crash();
  host.start_daemon();
  ASSERT_TRUE(simulation->run_for(1s));
  start_placement();
  check_recovery_after_healing();
}

TEST_P(SafetyRuleTest, OwnerThatReleasedItsLeaseServesNoRead) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  // The stop closes the owner's store. With a fifth member, a takeover leaves it another unsealed.
  Host& fifth_member = *second_spare;
  ASSERT_TRUE(run_command(Command::kPrepareMigration, fifth_member));
  ASSERT_TRUE(simulation->run_for(1s));
  ASSERT_TRUE(write_block(*owner));

  // etcd applies the release, but the owner never hears of it, or of the takeover that follows.
  owner->get_key_values().get_options() = {.timeout = 1h, .lost_reply_probability = 1};
  owner->shut_down_daemon();
  ASSERT_TRUE(cluster->run_until([&] { return volume->record.leaseless_epoch() != 0; }, 1s));
  owner->get_key_values().set_reachable(false);
  partition_hosts({owner, second_peer}, {first_peer, spare, &fifth_member});
  simulation->get_operator().send_command(Command::kForcedAttach, *volume, first_peer->get_name());
  ASSERT_TRUE(cluster->run_until(
      [&] { return cluster->find_guest(*volume) != nullptr && &get_owner() == first_peer; },
      400ms));
  ASSERT_TRUE(write_block(*first_peer));
  ASSERT_FALSE(owner->get_guests().empty());
  EXPECT_FALSE(run_request(*owner, RequestKind::kRead, 1s));
  owner->get_key_values().get_options() = {};
  check_recovery_after_healing();
}

TEST_P(SafetyRuleTest, ReadWaitsForTheWritesThatARestartHasRepeated) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  owner->get_process().crash();
  partition_hosts({owner}, {first_peer, second_peer, spare});
  owner->start_daemon();
  ASSERT_TRUE(cluster->run_until([&] { return !owner->get_guests().empty(); }, 1s));
  // The takeover may adopt the same writes, so an earlier read could see them take effect twice.
  const uint64_t expected_write_count = get_write_count() + 2;
  for (int i = 0; i < 2; ++i) ASSERT_FALSE(run_request(*owner, RequestKind::kWrite, 1ms));
  for (Host* host : {first_peer, second_peer, spare}) {
    host->get_device().get_disk().get_options().latency = {10ms, 10ms};
  }
  get_fabric().heal_partitions();
  ASSERT_TRUE(run_request(*owner, RequestKind::kRead, 10s));
  if (get_write_count() < expected_write_count) {
    cluster->environment.report_violation("read overtook a repeated write");
  }
  check_recovery_after_healing();
}

TEST_P(SafetyRuleTest, UnansweredAbortDoesNotTakeOverFromADestinationThatHasWritten) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  ASSERT_TRUE(run_command(Command::kMigrate, *first_peer));
  simulation->get_operator().send_command(Command::kAbortMigration, *volume, "");
  ASSERT_TRUE(cluster->run_until([&] { return volume->record.has_successor(); }, 1s));
  get_fabric().block_link(owner->get_name(), first_peer->get_name());
  ASSERT_TRUE(write_block(*first_peer));
  EXPECT_FALSE(run_request(*owner, RequestKind::kWrite, 6s));
  check_recovery_after_healing();
  EXPECT_EQ(&get_owner(), first_peer);
}

TEST_P(SafetyRuleTest, RolledBackMemberRejectsAFencedOwner) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  StorageSnapshot snapshot = prepare_rollback(*spare);
  owner->get_key_values().set_reachable(false);
  // The takeover seals three members, and cannot record the epoch as opened.
  simulation->get_operator().send_command(Command::kForcedAttach, *volume, second_peer->get_name());
  ASSERT_TRUE(cluster->run_until([&] { return volume->record.is_forced(); }, 1s));
  partition_hosts({owner, first_peer}, {second_peer, spare, second_spare});
  const Replica& replica = *spare->get_device().get_store()->get_replicas().at(0);
  ASSERT_TRUE(cluster->run_until(
      [&] { return replica.get_promised_epoch() > Epoch(volume->record.opened_epoch()); }, 10s));
  second_peer->get_key_values().set_reachable(false);
  ASSERT_TRUE(simulation->run_for(1s));

  // The spare forgets the seal. With it, the old owner reaches three members that were not sealed.
  partition_hosts({second_peer}, {spare});
  restart_from_snapshot(*spare, std::move(snapshot));
  reconnect_hosts(*owner, *spare);
  EXPECT_FALSE(run_request(*owner, RequestKind::kWrite, 10s));
  check_recovery_after_healing();
}

TEST_P(SafetyRuleTest, TakeoverDoesNotRelyOnARestartedMemberAlone) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  StorageSnapshot snapshot = prepare_rollback(*second_peer);
  partition_hosts({owner}, {spare, second_spare});
  ASSERT_TRUE(write_block(*owner));

  // Of the three members that acknowledged the write, only the rolled-back one answers. With the
  // spares, it is a quorum of witnesses.
  for (const Host* host : {spare, second_spare})
    get_fabric().reset_streams(owner->get_name(), host->get_name());
  owner->get_process().crash();
  first_peer->get_process().crash();
  restart_from_snapshot(*second_peer, std::move(snapshot));
  ASSERT_TRUE(simulation->run_for(2s));
  EXPECT_FALSE(run_command(Command::kForcedAttach, *spare));
  check_recovery_after_healing();
}

TEST_P(SafetyRuleTest, TakeoverFindsAReleaseThatAMemberReceivedByFill) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  Host& destination = *first_peer;
  ASSERT_TRUE(run_command(Command::kPrepareMigration, destination));

  // The release misses the spares, and the destination cannot record the handover.
  StorageSnapshot snapshot = prepare_rollback(*second_peer);
  destination.get_key_values().set_reachable(false);
  partition_hosts({owner}, {spare, second_spare});
  ASSERT_TRUE(run_command(Command::kMigrate, destination));
  ASSERT_TRUE(simulation->run_for(100ms));
  restart_from_snapshot(*second_peer, std::move(snapshot));
  ASSERT_TRUE(simulation->run_for(2s));  // A fill completes the member, which is then confirmed.

  // Only the release leads the takeover to this write, which is in a tail of the reserved epoch.
  ASSERT_TRUE(write_block(destination));
  owner->get_process().crash();
  destination.get_process().crash();
  simulation->get_operator().send_command(Command::kForcedAttach, *volume, second_peer->get_name());
  ASSERT_TRUE(simulation->run_for(5s));
  check_recovery_after_healing();
}

TEST_P(SafetyRuleTest, FillThatMissesAResizeCopiesTheNewChunks) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  Host& target = *first_peer;
  partition_hosts({&target}, {second_peer, spare});
  ASSERT_NO_FATAL_FAILURE(start_blocked_fill(target));

  // The source's coverage includes a write to a chunk that the target has not heard of.
  // The confirmation of a resize would make the target read the new size from etcd.
  target.get_key_values().set_reachable(false);
  partition_hosts({owner}, {&target});
  const uint64_t chunk_count = get_chunk_count(volume->record.size_bytes());
  while (get_chunk_count(volume->record.size_bytes()) == chunk_count) {
    ASSERT_TRUE(run_command(Command::kResize, *owner));
  }
  start_write_of_last_sector(*owner);
  ASSERT_TRUE(simulation->run_for(300ms));
  // Otherwise the end of the partition delivers the write.
  get_fabric().reset_streams(owner->get_name(), target.get_name());
  reconnect_hosts(target, *second_peer);
  ASSERT_TRUE(simulation->run_for(5s));
  check_recovery_after_healing();
}

TEST_P(SafetyRuleTest, TakeoverKeepsAWriteThatSurvivesOnlyInAFill) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  Host& target = *first_peer;
  partition_hosts({&target}, {second_peer, spare});
  ASSERT_NO_FATAL_FAILURE(start_blocked_fill(target));

  // An exclusion of `target` would record the commit point in etcd.
  owner->get_key_values().set_reachable(false);
  // The fill copies a write that is above the last commit point that its target received.
  StorageSnapshot snapshot = prepare_rollback(*spare);
  partition_hosts({owner}, {&target});
  ASSERT_TRUE(write_block(*owner));
  ASSERT_TRUE(simulation->run_for(300ms));
  reconnect_hosts(target, *second_peer);
  ASSERT_TRUE(simulation->run_for(3500ms));  // An exclusion would record the commit point.

  // All three members that acknowledged the write lose it.
  get_fabric().reset_streams(owner->get_name(), target.get_name());
  restart_from_snapshot(*owner, {});
  restart_from_snapshot(*second_peer, {});
  restart_from_snapshot(*spare, std::move(snapshot));
  get_fabric().heal_partitions();
  ASSERT_TRUE(simulation->run_for(10s));
  EXPECT_TRUE(write_block(*owner));
  check_recovery_after_healing();
}

TEST_P(SafetyRuleTest, FillAddsNoCoverageForABlockThatItsSourceHasTrimmed) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  // With a fourth full member, the spare can be trimmed while the target is incomplete.
  Host& destination = *second_spare;
  Host& target = *first_peer;
  ASSERT_TRUE(run_command(Command::kPrepareMigration, destination));
  cluster->parameters.node.copy_rates = {kBlockBytes / 5, kBlockBytes / 5};
  spare->get_process().crash();
  spare->start_daemon();
  ASSERT_TRUE(simulation->run_for(2s));

  // The spare is the only source of two writes. The second slice waits 5 s in its throttle.
  owner->get_device().set_full(true);
  get_fabric().get_options().connect_timeout = 0s;
  partition_hosts({&target}, {second_peer, &destination});
  for (const Host* source : {second_peer, &destination}) {
    get_fabric().reset_streams(target.get_name(), source->get_name());
  }
  ASSERT_NO_FATAL_FAILURE(start_blocked_fill(target));
  ASSERT_NO_FATAL_FAILURE(start_blocked_fill(target));
  owner->get_device().set_full(false);
  ASSERT_TRUE(simulation->run_for(10s));
  EXPECT_TRUE(check_stored_data(*cluster));
  check_recovery_after_healing();
}

TEST_P(SafetyRuleTest, PromotedSpareIgnoresADelayedTrim) {
  constexpr Duration kDelay = 20s;
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  get_fabric().stall_streams(owner->get_name(), spare->get_name(), kDelay);
  ASSERT_TRUE(simulation->run_for(300ms));  // The owner sends a heartbeat, with a trim.
  get_fabric().abort_streams(owner->get_name(), spare->get_name());
  simulation->get_operator().set_draining(second_peer->get_name(), true);
  ASSERT_TRUE(cluster->run_until([&] { return get_role(*second_peer) == proto::ROLE_UNSPECIFIED; },
                                 kDelay / 2));
  ASSERT_TRUE(simulation->run_for(kDelay));
  check_recovery_after_healing();
}

TEST_P(SafetyRuleTest, CommitPointDoesNotApplyTheTailOfAnEarlierEpoch) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  Host& claimant = *first_peer;
  partition_hosts({owner}, {&claimant, second_peer, spare});
  start_write_of_last_sector(*owner);  // Only the owner's replica has it.
  simulation->get_operator().send_command(Command::kForcedAttach, *volume, claimant.get_name());
  ASSERT_TRUE(cluster->run_until([&] { return volume->record.is_forced(); }, 1s));

  // That replica answers the seal after the end is chosen, and before it is recorded.
  claimant.get_key_values().get_options().latency = {900ms, 900ms};
  ASSERT_TRUE(simulation->run_for(300ms));
  reconnect_hosts(*owner, claimant);
  ASSERT_TRUE(simulation->run_for(1200ms));

  // While its next reply is blocked, it receives the new epoch's commit points, but not the end.
  get_fabric().block_link(owner->get_name(), claimant.get_name());
  claimant.get_key_values().get_options() = {};
  ASSERT_TRUE(simulation->run_for(700ms));
  ASSERT_TRUE(write_block(claimant));
  ASSERT_TRUE(write_block(claimant));
  check_recovery_after_healing();
}

TEST_P(SafetyRuleTest, MemberThatAnswersTheSealLateGetsTheRecordBeforeAnyWrite) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(3));
  Host& claimant = *first_peer;
  second_peer->get_process().pause();
  ASSERT_TRUE(run_command(Command::kForcedAttach, claimant));
  for (int count = 0; count < 48; ++count) {  // Three frames.
    ASSERT_FALSE(run_request(claimant, RequestKind::kWrite, 1ms));
  }

  // A heartbeat that followed these writes would arrive after the first one's acknowledgement.
  get_fabric().get_options() = {.latency = {5ms, 5ms}, .window_bytes = 2 * kBlockBytes};
  second_peer->get_process().resume();
  EXPECT_TRUE(wait_for_write(1s));
  get_fabric().get_options() = {};
  check_recovery_after_healing();
}

TEST_P(SafetyRuleTest, TakeoverDoesNotWaitForAStoreThatItsHostReportsAsLost) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  // The claimant's host records show no loss, as after one within the boot that a member records.
  Host& claimant = *spare;
  claimant.get_key_values().get_options().watch_lag = {1h, 1h};
  partition_hosts({owner}, {second_peer});  // The old owner confirms no member.
  second_peer->get_process().crash(CrashKind::kPowerLoss);
  second_peer->start_daemon();
  restart_from_snapshot(*owner, {});
  restart_from_snapshot(*first_peer, {});
  ASSERT_TRUE(simulation->run_for(2s));
  const uint64_t old_epoch = volume->record.epoch();
  simulation->get_operator().send_command(Command::kForcedAttach, *volume, claimant.get_name());
  ASSERT_TRUE(cluster->run_until([&] { return volume->record.epoch() > old_epoch; }, 5s));
  stop_placement();  // It would abandon the lost members.
  if (!cluster->run_until([&] { return volume->record.opened_epoch() > old_epoch; }, 5s)) {
    cluster->environment.report_violation("takeover waits for a lost store");
  }
  start_placement();
  claimant.get_key_values().get_options() = {};
  claimant.get_process().crash();
  check_recovery_after_healing();
}

TEST_P(SafetyRuleTest, OwnerDoesNotReturnAWriteThatOnlyALaterEpochCommitted) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  // With a fifth member, a takeover commits on three and leaves two unsealed.
  Host& claimant = *second_spare;
  Host& target = *first_peer;
  ASSERT_TRUE(run_command(Command::kPrepareMigration, claimant));
  partition_hosts({&target}, {second_peer, spare, &claimant});
  ASSERT_NO_FATAL_FAILURE(start_blocked_fill(target));

  // A write reaches a third member, whose reply is blocked. The takeover adopts the write.
  owner->get_key_values().set_reachable(false);
  partition_hosts({owner}, {spare, &claimant});
  get_fabric().block_link(second_peer->get_name(), owner->get_name());
  ASSERT_FALSE(run_request(*owner, RequestKind::kWrite, 5ms));
  const uint64_t old_epoch = volume->record.epoch();
  simulation->get_operator().send_command(Command::kForcedAttach, *volume, spare->get_name());
  ASSERT_TRUE(cluster->run_until([&] { return volume->record.opened_epoch() > old_epoch; }, 300ms));
  ASSERT_TRUE(simulation->run_for(5ms));
  reconnect_hosts(target, *second_peer);
  reconnect_hosts(target, claimant);
  ASSERT_TRUE(simulation->run_for(20ms));

  // Within the old lease, a slow local read is hedged to the fill's target, which has the write.
  // Only the local member answers the next read, with the previous content.
  Latency& disk_latency = owner->get_device().get_disk().get_options().latency;
  const Latency normal_latency = std::exchange(disk_latency, {1s, 1s});
  EXPECT_FALSE(run_request(*owner, RequestKind::kRead, 10ms));
  disk_latency = normal_latency;
  ASSERT_TRUE(simulation->run_for(270ms));
  partition_hosts({owner}, {&target});
  EXPECT_TRUE(run_request(*owner, RequestKind::kRead, 10ms));
  check_recovery_after_healing();
}

TEST_P(SafetyRuleTest, NewStoreDoesNotServeTheMemberOfALostOne) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  stop_placement();  // It would add a member on the new store.
  restart_from_snapshot(*first_peer, {});
  ASSERT_TRUE(simulation->run_for(10s));
  ASSERT_TRUE(first_peer->is_in_service());
  if (!first_peer->get_device().get_store()->get_replicas().empty()) {
    cluster->environment.report_violation("lost replica created in another store");
  }
  start_placement();
  check_recovery_after_healing();
}

TEST_P(SafetyRuleTest, SourceDoesNotSendATakeoversRecordToItsSuccessor) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  Operator& client = simulation->get_operator();
  ASSERT_TRUE(run_command(Command::kPrepareMigration, *first_peer));
  ASSERT_TRUE(simulation->run_for(100ms));  // No earlier etcd request or watch update is pending.

  // The drain makes the source start a swap, which a forced claim overtakes.
  SimulatedKeyValueStore& key_values = owner->get_key_values();
  key_values.get_options() = {.latency = {100ms, 100ms}, .watch_lag = {1s, 1s}};
  const uint64_t initial_count = key_values.get_request_count();
  client.set_draining(second_peer->get_name(), true);
  ASSERT_TRUE(
      cluster->run_until([&] { return key_values.get_request_count() > initial_count; }, 5s));
  client.send_command(Command::kForcedAttach, *volume, spare->get_name());
  ASSERT_TRUE(cluster->run_until([&] { return volume->record.is_forced(); }, 50ms));
  partition_hosts({spare, second_spare}, {owner, first_peer, second_peer});

  // The source receives the swap's result, and then the release's third acknowledgement, in one
  // event loop iteration.
  second_peer->get_process().pause();
  client.send_command(Command::kMigrate, *volume, first_peer->get_name());
  ASSERT_TRUE(simulation->run_for(20ms));
  owner->get_process().pause();
  ASSERT_TRUE(simulation->run_for(200ms));
  // In one iteration, the control thread posts the result to the volume's thread.
  bool has_run_iteration = false;
  owner->get_process().post(0s, [&] { has_run_iteration = true; });
  ASSERT_TRUE(simulation->run_for(1ms));
  owner->get_process().resume();
  ASSERT_TRUE(cluster->run_until([&] { return has_run_iteration; }, 1ms));
  owner->get_process().pause();
  second_peer->get_process().resume();
  ASSERT_TRUE(simulation->run_for(20ms));
  key_values.get_options() = {};
  owner->get_process().resume();
  ASSERT_TRUE(simulation->run_for(1s));
  check_recovery_after_healing();
  EXPECT_EQ(&get_owner(), spare);
}

INSTANTIATE_TEST_SUITE_P(Seed, SafetyRuleTest, ::testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace remora::sim
