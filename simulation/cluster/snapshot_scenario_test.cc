// Scripted faults around snapshots. SnapshotChecker reports most failures.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "metadata/keys.h"
#include "metadata/snapshots.h"
#include "proto/admin.pb.h"
#include "proto/volumes.pb.h"
#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

class SnapshotScenarioTest : public IdleClusterFixture {
 protected:
  SnapshotClient& get_client() { return simulation->get_snapshot_client(); }
  KeyValueService& get_etcd() { return cluster->environment.etcd; }
  KeyValue read_record_entry() {
    return get_etcd().read(metadata::get_volume_key(VolumeId(volume->record.id())));
  }
  bool wait_for_client() {
    return cluster->run_until([&] { return get_client().get_pending_count() == 0; }, 20s) &&
           get_client().get_last_status().ok();
  }
  bool create_snapshot() {
    get_client().create_snapshots({volume});
    return wait_for_client();
  }
  bool delete_snapshot(int index) {
    get_client().delete_snapshot(*volume, volume->record.snapshots(index));
    return wait_for_client();
  }
  // `first_peer` misses the creation of a second snapshot and the deletion of the first.
  void change_snapshots_of_detached_volume_without_peer() {
    ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
    ASSERT_TRUE(create_snapshot());
    ASSERT_TRUE(write_block(*owner));
    ASSERT_TRUE(run_command(Command::kDetach, *owner));
    ASSERT_TRUE(simulation->run_for(15s));
    first_peer->get_key_values().set_reachable(false);
    ASSERT_TRUE(create_snapshot());
    ASSERT_TRUE(delete_snapshot(0));
    ASSERT_TRUE(simulation->run_for(15s));
    ASSERT_GT(first_peer->get_device().get_store()->get_usage().retained_bytes, 0);
  }
  // Returns only the volume's record to `entry`, so that no daemon sees the revision decrease.
  void roll_back_record(const KeyValue& entry) {
    KeyValueService::Backup backup = get_etcd().take_backup();
    *std::ranges::find(backup.entries, entry.key, &KeyValue::key) = entry;
    stop_placement();
    cluster->monitor.ignore_outdated_records();
    restore_backup(backup);
    start_placement();
  }
  // The owner retains the cut, but never reads the record that lists it.
  void roll_back_snapshot_that_the_owner_missed() {
    ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
    const KeyValue entry = read_record_entry();
    owner->get_key_values().set_reachable(false);
    ASSERT_TRUE(create_snapshot());
    ASSERT_TRUE(write_block(*owner));
    roll_back_record(entry);
    owner->get_key_values().set_reachable(true);
    ASSERT_TRUE(simulation->run_for(5s));
    ASSERT_FALSE(cluster->monitor.is_metadata_frozen());
  }
  void expect_snapshot_after_recovery() {
    ASSERT_NO_FATAL_FAILURE(recover_metadata());
    EXPECT_EQ(volume->record.snapshots_size(), 1);
    EXPECT_TRUE(simulation->check_recovery());
  }
};

TEST_P(SnapshotScenarioTest, CreationAfterAnUnnoticedRollbackIsRefused) {
  ASSERT_NO_FATAL_FAILURE(roll_back_snapshot_that_the_owner_missed());
  EXPECT_FALSE(create_snapshot());
  EXPECT_TRUE(cluster->monitor.is_metadata_frozen());
  expect_snapshot_after_recovery();
}

TEST_P(SnapshotScenarioTest, OwnerKeepsACutThatItsRolledBackRecordLacks) {
  ASSERT_NO_FATAL_FAILURE(roll_back_snapshot_that_the_owner_missed());
  ASSERT_TRUE(simulation->run_for(15s));
  EXPECT_EQ(cluster->monitor.read_record(*volume).snapshots_decided_through(), 0);
  expect_snapshot_after_recovery();
}

TEST_P(SnapshotScenarioTest, LaterSwapOfARolledBackRecordKeepsTheStoredSnapshots) {
  ASSERT_NO_FATAL_FAILURE(roll_back_snapshot_that_the_owner_missed());
  simulation->get_operator().limit_volume(*volume, 1000);
  ASSERT_TRUE(simulation->run_for(15s));
  ASSERT_EQ(cluster->monitor.read_record(*volume).limits().iops(), 1000);
  expect_snapshot_after_recovery();
}

TEST_P(SnapshotScenarioTest, TakeoverFromARecordWithoutASnapshotIsRefused) {
  ASSERT_NO_FATAL_FAILURE(roll_back_snapshot_that_the_owner_missed());
  owner->get_process().crash();
  owner->start_daemon();
  ASSERT_TRUE(simulation->run_for(5s));
  ASSERT_GT(cluster->monitor.read_record(*volume).epoch(), volume->record.epoch());
  EXPECT_FALSE(write_block(*owner));
  expect_snapshot_after_recovery();
}

TEST_P(SnapshotScenarioTest, AttachFromARecordWithoutASnapshotIsRefused) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  ASSERT_TRUE(run_command(Command::kDetach, *owner));
  const KeyValue entry = read_record_entry();
  ASSERT_TRUE(create_snapshot());
  roll_back_record(entry);
  ASSERT_TRUE(simulation->run_for(5s));
  EXPECT_FALSE(run_command(Command::kAttach, *owner));
  const proto::VolumeRecord record = cluster->monitor.read_record(*volume);
  EXPECT_LT(record.opened_epoch(), record.epoch());
  expect_snapshot_after_recovery();
}

TEST_P(SnapshotScenarioTest, SnapshotSurvivesTheLossOfEtcdAndTwoHosts) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(6));
  ASSERT_TRUE(create_snapshot());
  for (Host* host : {owner, first_peer}) {
    host->get_device().mark_damaged();
    host->lose_host();
  }
  restore_backup({});
  ASSERT_NO_FATAL_FAILURE(recover_metadata());
  EXPECT_EQ(volume->record.snapshots_size(), 1);
  ASSERT_TRUE(simulation->run_for(5s));
  EXPECT_TRUE(run_command(Command::kForcedAttach, *second_peer));
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(SnapshotScenarioTest, MemberThatMissedTheRecordRetainsTheSnapshot) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  for (Host* host : {owner, first_peer}) host->get_key_values().set_reachable(false);
  ASSERT_TRUE(create_snapshot());
  ASSERT_TRUE(write_block(*owner));
  check_recovery_after_healing();
}

TEST_P(SnapshotScenarioTest, SuccessorStampsASnapshotThatItsRecordLacks) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  ASSERT_TRUE(run_command(Command::kPrepareMigration, *first_peer));
  for (Host* host : {owner, first_peer}) host->get_key_values().set_reachable(false);
  ASSERT_TRUE(create_snapshot());
  simulation->get_operator().send_command(Command::kFirstWrite, *volume, "");
  EXPECT_TRUE(write_block(*first_peer));
  check_recovery_after_healing();
}

TEST_P(SnapshotScenarioTest, SnapshotOfADetachedVolumeIsStampedByTheNextOwner) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  ASSERT_TRUE(run_command(Command::kDetach, *owner));
  ASSERT_TRUE(create_snapshot());
  ASSERT_TRUE(run_command(Command::kAttach, *first_peer));
  EXPECT_TRUE(write_block(*first_peer));
  check_recovery_after_healing();
}

TEST_P(SnapshotScenarioTest, MemberThatMissedADetachAndItsSnapshotServesIt) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  simulation->get_operator().send_command(Command::kDetach, *volume, "");
  const Replica& replica = *first_peer->get_device().get_store()->get_replicas().front();
  ASSERT_TRUE(cluster->run_until([&] { return replica.get_release().epoch != Epoch(); }, 5s));
  partition_hosts({owner}, {first_peer});
  first_peer->get_key_values().set_reachable(false);
  ASSERT_TRUE(cluster->run_until([&] { return !volume->record.has_attachment(); }, 10s));
  ASSERT_TRUE(create_snapshot());
  stop_placement();
  ASSERT_LT(replica.get_commit_point(), Sequence(volume->record.snapshot_stamp()));
  for (Host* host : {owner, second_peer}) host->get_process().crash();
  first_peer->get_key_values().set_reachable(true);
  get_client().read_snapshot(*volume, volume->record.snapshots(0));
  EXPECT_TRUE(wait_for_client());
  EXPECT_GT(cluster->environment.counters["snapshot: read"], 0);
}

TEST_P(SnapshotScenarioTest, DeletionOfTheLastSnapshotFreesItsVersions) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  ASSERT_TRUE(create_snapshot());
  ASSERT_TRUE(write_block(*owner));
  ASSERT_TRUE(simulation->run_for(15s));
  Store& store = *first_peer->get_device().get_store();
  ASSERT_GT(store.get_usage().retained_bytes, 0);
  get_client().delete_snapshot(*volume, volume->record.snapshots(0));
  ASSERT_TRUE(wait_for_client());
  EXPECT_TRUE(cluster->run_until([&] { return store.get_usage().retained_bytes == 0; }, 30s));
}

TEST_P(SnapshotScenarioTest, DeletionOfTheLastSnapshotFreesItsVersionsWhileTheOwnerIsDown) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  ASSERT_TRUE(create_snapshot());
  ASSERT_TRUE(write_block(*owner));
  ASSERT_TRUE(simulation->run_for(15s));
  Store& store = *first_peer->get_device().get_store();
  ASSERT_GT(store.get_usage().retained_bytes, 0);
  owner->get_process().crash(CrashKind::kPowerLoss);
  ASSERT_TRUE(delete_snapshot(0));
  EXPECT_TRUE(cluster->run_until([&] { return store.get_usage().retained_bytes == 0; }, 30s));
}

TEST_P(SnapshotScenarioTest, IdleVolumeIsCutAgainAtTheSequenceOfADeletedSnapshot) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  ASSERT_TRUE(create_snapshot());
  ASSERT_TRUE(delete_snapshot(0));
  EXPECT_TRUE(create_snapshot());
}

TEST_P(SnapshotScenarioTest, MemberOfADetachedVolumeReceivesTheChangesThatItMissed) {
  ASSERT_NO_FATAL_FAILURE(change_snapshots_of_detached_volume_without_peer());
  stop_placement();
  start_placement();
  ASSERT_TRUE(simulation->run_for(20s));
  first_peer->get_key_values().set_reachable(true);
  Store& store = *first_peer->get_device().get_store();
  EXPECT_TRUE(cluster->run_until([&] { return store.get_usage().retained_bytes == 0; }, 30s));
}

TEST_P(SnapshotScenarioTest, VerificationUpdatesAMemberThatMissedASnapshot) {
  ASSERT_NO_FATAL_FAILURE(change_snapshots_of_detached_volume_without_peer());
  first_peer->get_key_values().set_reachable(true);
  std::optional<absl::StatusOr<proto::VerifyVolumeResponse>> response;
  proto::NamedVolumeRequest request;
  request.set_name(volume->record.name());
  simulation->get_operator().get_leader_channel().call(
      rpc::kVerifyVolume, request, 20s, [&](auto result) { response = std::move(result); });
  ASSERT_TRUE(cluster->run_until([&] { return response.has_value(); }, 30s));
  ASSERT_EQ(response->status(), absl::OkStatus());
  EXPECT_THAT((*response)->problems(), testing::IsEmpty());
}

TEST_P(SnapshotScenarioTest, DeletionSucceedsAfterARecoveryWithoutTheOwner) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(6));
  ASSERT_TRUE(create_snapshot());
  owner->get_process().crash();
  ASSERT_TRUE(simulation->get_metadata_loss().run_partial_recovery({owner->get_name()}));
  ASSERT_TRUE(simulation->run_for(5s));
  EXPECT_TRUE(delete_snapshot(0));
}

TEST_P(SnapshotScenarioTest, DeletionSucceedsAfterTheOwnerHasFailedDuringItsTakeover) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  ASSERT_TRUE(create_snapshot());
  const uint64_t epoch = volume->record.epoch();
  partition_hosts({owner}, {first_peer, second_peer, spare, second_spare});
  owner->get_process().crash();
  owner->start_daemon();
  ASSERT_TRUE(cluster->run_until([&] { return volume->record.epoch() > epoch; }, 10s));
  owner->get_process().crash();
  ASSERT_TRUE(simulation->run_for(30s));
  EXPECT_TRUE(delete_snapshot(0));
}

TEST_P(SnapshotScenarioTest, ConcurrentDeletionsOfOneVolumeSucceed) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  for (int count = 0; count < 100; ++count) ASSERT_TRUE(create_snapshot());
  const uint64_t initial_count = cluster->placements[0]->get_key_values().get_request_count();
  const proto::VolumeRecord record = volume->record;
  for (const proto::Snapshot& snapshot : record.snapshots())
    get_client().delete_snapshot(*volume, snapshot);
  ASSERT_TRUE(wait_for_client());
  EXPECT_EQ(volume->record.snapshots_size(), 0);
  EXPECT_LT(cluster->placements[0]->get_key_values().get_request_count() - initial_count,
            20 * record.snapshots_size());
}

// The first volume's owner coordinates the group, so its own cut precedes the other by the stall.
TEST_P(SnapshotScenarioTest, GroupIsOfOneInstantOnASlowNetwork) {
  ASSERT_NO_FATAL_FAILURE(start_cluster(5, [](Parameters& parameters) {
    remove_random_delays(parameters);
    parameters.volume_count = 2;
    parameters.disk_bytes = 1024 * parameters.store.segment_bytes;
    parameters.workload.max_sector_count = kSectorsPerBlock;
    parameters.workload.unaligned_probability = 0;
  }));
  const std::vector<MonitoredVolume*> volumes = cluster->monitor.list_live_volumes();
  const std::string other_host = list_hosts(proto::ROLE_SPARE).at(0)->get_name();
  simulation->get_operator().send_command(Command::kMigrate, *volumes.at(1), other_host);
  ASSERT_TRUE(simulation->run_for(10s));
  ASSERT_EQ(volumes.at(1)->record.attachment().host(), other_host);
  cluster->parameters.workload.mean_burst_interval = 1ms;
  ASSERT_TRUE(simulation->run_for(300ms));
  for (int round = 0; round < 10; ++round) {
    get_client().create_snapshots(volumes);
    while (get_client().get_pending_count() > 0) {
      get_fabric().stall_streams(get_owner().get_name(), other_host, 8ms);
      ASSERT_TRUE(simulation->run_for(8ms + 10us));
    }
    ASSERT_EQ(get_client().get_last_status(), absl::OkStatus());
  }
}

TEST_P(SnapshotScenarioTest, VerificationCancelsTheEarlierOnesOfItsVolume) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  ASSERT_TRUE(create_snapshot());
  Operator& client = simulation->get_operator();
  for (int count = 0; count < 30; ++count) client.send_command(Command::kVerify, *volume, "");
  ASSERT_TRUE(cluster->run_until([&] { return client.get_pending_count() == 0; }, 30s));
  EXPECT_GE(cluster->environment.counters["command: volume verify"], 1);
  EXPECT_GE(cluster->environment.counters["command: volume verify failed"], 15);
}

TEST_P(SnapshotScenarioTest, OnlyTheTargetCannotBeDeletedWhileARollbackVerifiesIt) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  ASSERT_TRUE(create_snapshot());
  ASSERT_TRUE(create_snapshot());
  ASSERT_TRUE(write_block(*owner));
  ASSERT_TRUE(run_command(Command::kDetach, *owner));
  TransferClient& transfers = simulation->get_transfer_client();
  transfers.roll_back_volume(*volume, volume->record.snapshots(0), owner->get_name());
  ASSERT_TRUE(
      cluster->run_until([&] { return simulation->get_operator().get_pending_count() == 0; }, 5s));
  owner->get_process().pause();
  ASSERT_TRUE(simulation->run_for(20ms));
  ASSERT_FALSE(volume->record.is_importing());
  EXPECT_FALSE(delete_snapshot(0));
  ASSERT_THAT(get_client().get_last_status().ToString(), testing::HasSubstr("has not finished"));
  get_client().delete_snapshot(*volume, volume->record.snapshots(1));
  ASSERT_TRUE(simulation->run_for(20ms));
  ASSERT_FALSE(volume->record.is_importing());
  owner->get_process().resume();
  EXPECT_TRUE(wait_for_client());
  ASSERT_TRUE(cluster->run_until([&] { return transfers.get_pending_count() == 0; }, 20s));
  EXPECT_EQ(cluster->environment.counters["record: rollback finished"], 1);
  EXPECT_TRUE(delete_snapshot(0));
}

// Known issue G207: only the leader's memory has the target of a rollback that is being verified.
TEST_P(SnapshotScenarioTest, NewLeaderKeepsTheTargetThatARollbackVerifies) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  ASSERT_TRUE(create_snapshot());
  ASSERT_TRUE(write_block(*owner));
  ASSERT_TRUE(run_command(Command::kDetach, *owner));
  TransferClient& transfers = simulation->get_transfer_client();
  transfers.roll_back_volume(*volume, volume->record.snapshots(0), owner->get_name());
  ASSERT_TRUE(
      cluster->run_until([&] { return simulation->get_operator().get_pending_count() == 0; }, 5s));
  owner->get_process().pause();
  ASSERT_TRUE(simulation->run_for(20ms));
  ASSERT_FALSE(delete_snapshot(0));
  transfers.interrupt_transfers(TransferClient::Exit::kKill);  // Its next request is delayed.
  stop_placement();
  owner->get_process().resume();
  start_placement();
  ASSERT_TRUE(simulation->run_for(10s));
  ASSERT_NE(volume->record.attachment().transfer_id(), 0);
  const bool is_deleted = delete_snapshot(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_deleted) << "G207", "G207");
}

TEST_P(SnapshotScenarioTest, RollbackReservesOnlyItsCountedBlocks) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  ASSERT_TRUE(create_snapshot());
  ASSERT_TRUE(run_command(Command::kDetach, *owner));
  ASSERT_TRUE(simulation->run_for(15s));
  uint64_t live_bytes = 0;
  for (Host* host : {owner, first_peer, second_peer})
    live_bytes = std::max(live_bytes, host->get_device().get_store()->get_usage().live_bytes);
  simulation->get_transfer_client().roll_back_volume(*volume, volume->record.snapshots(0),
                                                     owner->get_name());
  ASSERT_TRUE(cluster->run_until([&] { return volume->record.is_importing(); }, 5s));
  EXPECT_GT(volume->record.reserved_copy_bytes(), 0);
  EXPECT_LE(volume->record.reserved_copy_bytes(), live_bytes);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SnapshotScenarioTest, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace remora::sim
