// Scripted races and faults around clones. The checkers report most failures.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "metadata/clones.h"
#include "metadata/dependents.h"
#include "metadata/generation_guard.h"
#include "metadata/keys.h"
#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

class CloneScenarioTest : public IdleClusterFixture {
 protected:
  SnapshotClient& get_client() { return simulation->get_snapshot_client(); }
  bool wait_for_client() {
    return cluster->run_until([&] { return get_client().get_pending_count() == 0; }, 20s) &&
           get_client().get_last_status().ok();
  }
  proto::Snapshot create_snapshot(MonitoredVolume& source) {
    get_client().create_snapshots({&source});
    EXPECT_TRUE(wait_for_client());
    return *source.record.snapshots().rbegin();
  }
  // Makes `volume` a clone of the written volume, which becomes `parent`.
  void start_clone(size_t host_count = 6) {
    ASSERT_NO_FATAL_FAILURE(start_idle_cluster(host_count));
    parent = volume;
    for (const SectorRange& window : parent->data.get_windows())
      cluster->find_guest(*parent)->schedule_request(RequestKind::kWrite, window);
    ASSERT_TRUE(simulation->run_for(1s));
    snapshot = create_snapshot(*parent);
    ASSERT_TRUE(run_command(Command::kDetach, *owner));
    const std::string name = get_client().create_clone(*parent, snapshot);
    ASSERT_TRUE(wait_for_client());
    volume = &cluster->monitor.get_volume(name);
    ASSERT_TRUE(run_command(Command::kAttach, *first_peer));
  }
  // Undoes the first snapshot of the detached volume, and its clone. No daemon sees etcd's revision
  // decrease, and the checkers still expect the clone to have its parent.
  void roll_back_snapshot_and_clone() {
    ASSERT_NO_FATAL_FAILURE(start_idle_cluster(6));
    ASSERT_TRUE(run_command(Command::kDetach, *owner));
    const KeyValue entry = read_entry(*volume);
    snapshot = create_snapshot(*volume);
    roll_back_clone(create_clone(*volume, snapshot), entry);
    start_placement();
    ASSERT_TRUE(simulation->run_for(5s));
    ASSERT_FALSE(cluster->monitor.is_metadata_frozen());
  }
  void expect_parent_after_recovery() {
    ASSERT_TRUE(simulation->run_for(5s));
    EXPECT_TRUE(cluster->monitor.is_metadata_frozen());
    get_fabric().heal_partitions();
    ASSERT_NO_FATAL_FAILURE(recover_metadata());
    EXPECT_EQ(cluster->monitor.list_live_volumes().size(), 2);
    EXPECT_EQ(volume->record.snapshots_size(), 1);
    EXPECT_TRUE(simulation->check_recovery());
  }
  MonitoredVolume& create_clone(const MonitoredVolume& source, const proto::Snapshot& base) {
    const std::string name = get_client().create_clone(source, base);
    EXPECT_TRUE(wait_for_client());
    return cluster->monitor.get_volume(name);
  }
  KeyValue read_entry(const MonitoredVolume& monitored) {
    return cluster->environment.etcd.read(
        metadata::get_volume_key(VolumeId(monitored.record.id())));
  }
  // Undoes the creation of `clone`, before which its parent had `parent_entry`. No daemon sees
  // etcd's revision decrease. Stops the placement service.
  void roll_back_clone(const MonitoredVolume& clone, const KeyValue& parent_entry) {
    KeyValueService::Backup backup = cluster->environment.etcd.take_backup();
    *std::ranges::find(backup.entries, parent_entry.key, &KeyValue::key) = parent_entry;
    for (const auto& put : metadata::make_volume_transaction({}, &clone.record).puts)
      std::erase_if(backup.entries, [&](const KeyValue& entry) { return entry.key == put.key; });
    stop_placement();
    cluster->monitor.ignore_outdated_records();
    restore_backup(backup);
  }
  // Writes the record as a program of another version would.
  void replace_record(const MonitoredVolume& monitored, const proto::VolumeRecord& next) {
    ASSERT_TRUE(cluster->environment.etcd
                    .execute(metadata::make_volume_transaction(
                        {monitored.record, read_entry(monitored).revision}, &next))
                    .ok());
  }
  // Deletes `volume` as version 0.4.1 does, which knows no snapshots.
  void delete_without_check() {
    const Revision revision = read_entry(*volume).revision;
    Transaction deletion = metadata::make_volume_transaction({volume->record, revision}, nullptr);
    proto::Tombstone tombstone;
    tombstone.set_volume_id(volume->record.id());
    for (Transaction::Put& put : deletion.puts) put.value = metadata::encode_value(tombstone);
    deletion.puts.push_back({.key = metadata::kLastDeletionKey});
    deletion.puts.push_back(
        metadata::make_deletion_put(VolumeId(volume->record.id()), revision + 1));
    volume->is_rolled_back = true;
    cluster->monitor.ignore_outdated_records();
    ASSERT_TRUE(cluster->environment.etcd.execute(deletion).ok());
    // This restore changes nothing, but permits a freeze.
    restore_backup(cluster->environment.etcd.take_backup());
  }
  void cut_off_members_from_placement() {
    for (const proto::Member& member : volume->record.members())
      get_fabric().block_link(member.host(), cluster->placements.front()->get_process().get_name());
  }
  bool wait_for_flatten() {
    return cluster->run_until(
        [&] {
          const proto::Lineage& lineage = volume->record.lineage();
          return lineage.has_flattened_sequence() && !lineage.is_flattening();
        },
        20s);
  }

  // Returns two hosts without a copy of the parent. The clone is attached to the first.
  std::array<Host*, 2> start_distant_clone() {
    start_clone(10);
    std::vector<Host*> others;
    for (const auto& host : cluster->hosts) {
      if (std::ranges::count(parent->record.members(), host->get_name(), &proto::Member::host) == 0)
        others.push_back(host.get());
    }
    EXPECT_TRUE(run_command(Command::kMigrate, *others.at(0)));
    EXPECT_TRUE(simulation->run_for(10s));
    return {others.at(0), others.at(1)};
  }
  // Makes `volume` a clone of itself that has no member on the hosts of the first volume's copies.
  // Returns the host of one of its full members.
  const Host& create_distant_clone() {
    parent = volume;
    snapshot = create_snapshot(*parent);
    const auto shares_host = [&] {
      return std::ranges::any_of(Hosts{owner, first_peer, second_peer}, [&](const Host* host) {
        return get_role(*host) != proto::ROLE_UNSPECIFIED;
      });
    };
    for (int count = 0; count < 20 && (volume == parent || shares_host()); ++count)
      volume = &create_clone(*parent, snapshot);
    EXPECT_FALSE(shares_host());
    const auto& members = volume->record.members();
    return cluster->get_host(
        std::ranges::find(members, proto::ROLE_FULL, &proto::Member::role)->host());
  }
  void disconnect_etcd() {
    for (const auto& host : cluster->hosts) host->get_key_values().set_reachable(false);
  }
  bool read_inherited_block(const Host& host) {
    const uint64_t end = volume->data.get_windows().back().end;
    Guest& guest = *host.get_guests().begin()->second;
    guest.schedule_request(RequestKind::kRead, {end - 1, end});
    return simulation->run_for(1s) && guest.is_idle();
  }

  MonitoredVolume* parent = nullptr;
  proto::Snapshot snapshot;
};

TEST_P(CloneScenarioTest, OneOfARacingCloneAndDeletionSucceeds) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  int clone_count = 0;
  int deletion_count = 0;
  for (int attempt = 0; attempt < 100; ++attempt) {
    snapshot = create_snapshot(*volume);
    get_client().delete_snapshot(*volume, snapshot);
    ASSERT_TRUE(simulation->run_for(attempt * 30us));
    const std::string name = get_client().create_clone(*volume, snapshot);
    wait_for_client();
    ASSERT_TRUE(simulation->run_for(10ms));
    if (cluster->monitor.list_live_volumes().size() == 1) {
      ++deletion_count;
    } else {
      ++clone_count;
      simulation->get_operator().send_command(Command::kDelete, cluster->monitor.get_volume(name),
                                              "");
      ASSERT_TRUE(simulation->run_for(1s));
      get_client().delete_snapshot(*volume, snapshot);
      ASSERT_TRUE(wait_for_client());
    }
    ASSERT_TRUE(volume->record.snapshots().empty());
  }
  EXPECT_GT(clone_count, 0);
  EXPECT_GT(deletion_count, 0);
}

TEST_P(CloneScenarioTest, DelayedCloneFailsAfterTheDeletionOfItsSnapshot) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  snapshot = create_snapshot(*volume);
  SimulatedKeyValueStore& store = cluster->placements.front()->get_key_values();
  store.delay_next_put(read_entry(*volume).key, 1s);
  get_client().create_clone(*volume, snapshot);
  ASSERT_TRUE(cluster->run_until([&] { return !store.has_pending_put_delay(); }, 1s));
  get_client().delete_snapshot(*volume, snapshot);
  ASSERT_TRUE(cluster->run_until([&] { return get_client().get_pending_count() == 1; }, 900ms));
  ASSERT_EQ(get_client().get_last_status(), absl::OkStatus());
  EXPECT_FALSE(wait_for_client());
  EXPECT_EQ(cluster->monitor.list_live_volumes().size(), 1);
  EXPECT_TRUE(volume->record.snapshots().empty());
}

TEST_P(CloneScenarioTest, CloneRacesWithTheDeletionsOfItsSiblingAndItsParent) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  const auto delete_clones = [&] {
    for (MonitoredVolume* other : cluster->monitor.list_live_volumes()) {
      if (other != volume) simulation->get_operator().send_command(Command::kDelete, *other, "");
    }
  };
  for (int attempt = 0; attempt < 100; ++attempt) {
    if (volume->record.snapshots().empty()) snapshot = create_snapshot(*volume);
    get_client().create_clone(*volume, snapshot);
    ASSERT_TRUE(wait_for_client());
    get_client().create_clone(*volume, snapshot);
    get_client().delete_snapshot(*volume, snapshot);
    ASSERT_TRUE(simulation->run_for(attempt * 30us));
    delete_clones();
    wait_for_client();
    delete_clones();
    ASSERT_TRUE(simulation->run_for(200ms));
  }
}

TEST_P(CloneScenarioTest, ParentStaysProtectedAfterTheLossOfEtcdAndTwoHosts) {
  ASSERT_NO_FATAL_FAILURE(start_clone());
  for (Host* host : {owner, second_peer}) {
    host->get_device().mark_damaged();
    host->lose_host();
  }
  restore_backup({});
  ASSERT_NO_FATAL_FAILURE(recover_metadata());
  ASSERT_TRUE(simulation->check_recovery());
  get_client().delete_snapshot(*parent, snapshot);
  EXPECT_FALSE(wait_for_client());
  EXPECT_TRUE(absl::IsFailedPrecondition(get_client().get_last_status()));
}

TEST_P(CloneScenarioTest, ParentStaysProtectedAfterAnUnnoticedRollback) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(6));
  snapshot = create_snapshot(*volume);
  const KeyValue entry = read_entry(*volume);
  owner->get_key_values().set_reachable(false);
  roll_back_clone(create_clone(*volume, snapshot), entry);
  start_placement();
  ASSERT_TRUE(simulation->run_for(5s));
  ASSERT_FALSE(cluster->monitor.is_metadata_frozen());
  get_client().delete_snapshot(*volume, snapshot);
  EXPECT_FALSE(wait_for_client());
  EXPECT_TRUE(cluster->monitor.is_metadata_frozen());
}

TEST_P(CloneScenarioTest, ParentStaysProtectedAfterARollbackToItsFirstClone) {
  ASSERT_NO_FATAL_FAILURE(start_clone());
  const KeyValue entry = read_entry(*parent);
  roll_back_clone(create_clone(*parent, snapshot), entry);
  start_placement();
  ASSERT_TRUE(simulation->run_for(5s));
  get_client().flatten_volume(*volume);
  ASSERT_TRUE(simulation->run_for(10s));
  get_client().delete_snapshot(*parent, snapshot);
  EXPECT_FALSE(wait_for_client());
  EXPECT_TRUE(cluster->monitor.is_metadata_frozen());
  ASSERT_NO_FATAL_FAILURE(recover_metadata());
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(CloneScenarioTest, ParentStaysProtectedAfterARecoveryThatKnowsNoHostOfItsClone) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(10));
  snapshot = create_snapshot(*volume);
  MonitoredVolume& clone = create_clone(*volume, snapshot);
  std::set<std::string> clone_hosts;
  for (const proto::Member& member : clone.record.members()) clone_hosts.insert(member.host());
  for (const proto::Member& member : volume->record.members())
    ASSERT_FALSE(clone_hosts.contains(member.host()));
  for (const std::string& host : clone_hosts) cluster->get_host(host).set_absent(true);
  restore_backup({});
  restart_cluster();
  ASSERT_TRUE(simulation->run_for(5s));
  ASSERT_TRUE(simulation->get_metadata_loss().run_recovery_without_host_list(clone_hosts));
  ASSERT_TRUE(simulation->run_for(10s));
  // A clone that comes and goes must not erase the memory of the missing one.
  simulation->get_operator().send_command(Command::kDelete, create_clone(*volume, snapshot), "");
  ASSERT_TRUE(simulation->run_for(2s));
  get_client().delete_snapshot(*volume, snapshot);
  EXPECT_FALSE(wait_for_client());

  for (const std::string& host : clone_hosts) cluster->get_host(host).set_absent(false);
  ASSERT_NO_FATAL_FAILURE(recover_metadata());
  ASSERT_TRUE(simulation->run_for(10s));
  ASSERT_NE(read_entry(clone).revision, 0);
  simulation->get_operator().send_command(Command::kDelete, clone, "");
  ASSERT_TRUE(simulation->run_for(2s));
  get_client().delete_snapshot(*volume, snapshot);
  EXPECT_TRUE(wait_for_client());
}

// The removals wait for the parent, so only its digest protects it from the forced deletion.
TEST_P(CloneScenarioTest, ParentStaysProtectedAfterTheHostsOfItsCloneAreDeclaredLost) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(12));
  ASSERT_TRUE(run_command(Command::kDetach, *owner));
  snapshot = create_snapshot(*volume);
  const MonitoredVolume& clone = create_clone(*volume, snapshot);
  ASSERT_TRUE(simulation->run_for(5s));
  std::set<std::string> lost_hosts;
  for (const proto::Member& member : clone.record.members()) lost_hosts.insert(member.host());
  for (const proto::Member& member : volume->record.members()) {
    if (member.role() != proto::ROLE_FULL || member.host() != owner->get_name())
      lost_hosts.insert(member.host());
  }
  ASSERT_FALSE(lost_hosts.contains(owner->get_name()));
  for (const std::string& host : lost_hosts) cluster->get_host(host).set_absent(true);
  restore_backup({});
  ASSERT_TRUE(simulation->run_for(5s));
  ASSERT_TRUE(simulation->get_metadata_loss().run_partial_recovery(lost_hosts));
  ASSERT_TRUE(simulation->run_for(10s));
  for (const std::string& host : lost_hosts) simulation->get_operator().remove_host(host);
  ASSERT_TRUE(simulation->run_for(10s));
  ASSERT_TRUE(simulation->get_metadata_loss().run_partial_recovery(lost_hosts));
  ASSERT_TRUE(simulation->run_for(10s));
  const KeyValue generation = cluster->environment.etcd.read(metadata::kGenerationKey);
  EXPECT_FALSE(metadata::decode_generation(generation).record.may_lack_volumes());

  simulation->get_operator().force_deletion(*volume);
  ASSERT_TRUE(simulation->run_for(20s));
  EXPECT_NE(read_entry(*volume).revision, 0);
  EXPECT_THAT(std::string(simulation->get_operator().get_last_status().message()),
              testing::HasSubstr("had clones"));
}

TEST_P(CloneScenarioTest, DeletionNeedsTheAnswersOfItsMembers) {
  ASSERT_NO_FATAL_FAILURE(roll_back_snapshot_and_clone());
  cut_off_members_from_placement();
  EXPECT_FALSE(run_command(Command::kDelete, *owner));
  if (read_entry(*volume).revision == 0)
    return cluster->environment.report_violation("a deletion has taken silence for permission");
  EXPECT_TRUE(absl::IsFailedPrecondition(simulation->get_operator().get_last_status()));
}

TEST_P(CloneScenarioTest, SilentMembersKeepAParentThatAForcedDeletionHasOverlooked) {
  ASSERT_NO_FATAL_FAILURE(roll_back_snapshot_and_clone());
  cut_off_members_from_placement();
  simulation->get_operator().force_deletion(*volume);
  ASSERT_TRUE(cluster->run_until([&] { return read_entry(*volume).revision == 0; }, 5s));
  expect_parent_after_recovery();
}

// The clone is created as by version 0.5.0, which stores no digest.
TEST_P(CloneScenarioTest, MembersKeepTheParentOfAnOldCloneThatAnOldLeaderDeletes) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(6));
  ASSERT_TRUE(run_command(Command::kDetach, *owner));
  snapshot = create_snapshot(*volume);
  stop_placement();
  proto::VolumeRecord clone;
  clone.set_id(volume->record.id() + 1);
  clone.set_name("clone");
  clone.set_size_bytes(snapshot.size_bytes());
  *clone.mutable_lineage() = *metadata::make_lineage(volume->record, snapshot.name());
  *clone.mutable_members() = volume->record.members();
  clone.set_witness_quorum(volume->record.witness_quorum());
  for (proto::Member& member : *clone.mutable_members())
    member.set_replica_id(member.replica_id() + 1);
  ASSERT_TRUE(
      cluster->environment.etcd.execute(metadata::make_volume_transaction({}, &clone)).ok());
  start_placement();
  ASSERT_TRUE(simulation->run_for(5s));
  ASSERT_NO_FATAL_FAILURE(delete_without_check());
  expect_parent_after_recovery();
}

// The member has missed the end of the last dependent.
TEST_P(CloneScenarioTest, ReturningMemberObeysTheDeletionOfAFormerParent) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(6));
  ASSERT_TRUE(run_command(Command::kDetach, *owner));
  snapshot = create_snapshot(*volume);
  MonitoredVolume& clone = create_clone(*volume, snapshot);
  ASSERT_TRUE(simulation->run_for(1s));
  first_peer->get_process().crash();
  simulation->get_operator().send_command(Command::kDelete, clone, "");
  ASSERT_TRUE(simulation->run_for(5s));
  EXPECT_FALSE(metadata::has_dependents(volume->record));
  ASSERT_TRUE(run_command(Command::kDelete, *owner));
  first_peer->start_daemon();
  ASSERT_TRUE(simulation->run_for(5s));
  EXPECT_TRUE(first_peer->get_device().get_store()->get_replicas().empty());
}

// Three members have missed the end of the last dependent, and etcd loses their tombstones.
TEST_P(CloneScenarioTest, RecoveryKeepsTheForcedDeletionOfAFormerParent) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(8));
  ASSERT_TRUE(run_command(Command::kDetach, *owner));
  snapshot = create_snapshot(*volume);
  const std::array clones{&create_clone(*volume, snapshot), &create_clone(*volume, snapshot)};
  ASSERT_TRUE(simulation->run_for(1s));
  for (Host* host : {owner, first_peer, second_peer}) host->get_process().crash();
  for (const MonitoredVolume* deleted : {clones[0], clones[1], volume}) {
    simulation->get_operator().force_deletion(*deleted);
    ASSERT_TRUE(simulation->run_for(15s));
    ASSERT_EQ(read_entry(*deleted).revision, 0);
  }
  restore_backup({});
  restart_cluster();
  ASSERT_TRUE(simulation->run_for(5s));
  ASSERT_NO_FATAL_FAILURE(recover_metadata());
  EXPECT_EQ(read_entry(*volume).revision, 0);
}

// Version 0.5.0 recorded no `dependent_snapshot_ids`.
TEST_P(CloneScenarioTest, IndirectCloneProtectsAnAncestorThatAnOldFlattenHasReleased) {
  ASSERT_NO_FATAL_FAILURE(start_clone());
  for (const SectorRange& window : volume->data.get_windows())
    cluster->find_guest(*volume)->schedule_request(RequestKind::kWrite, window);
  ASSERT_TRUE(simulation->run_for(1s));
  create_clone(*volume, create_snapshot(*volume));
  proto::VolumeRecord flattened = volume->record;
  flattened.mutable_lineage()->set_flattened_sequence(flattened.snapshot_stamp());
  ASSERT_NO_FATAL_FAILURE(replace_record(*volume, flattened));
  ASSERT_TRUE(simulation->run_for(1s));
  get_client().delete_snapshot(*parent, snapshot);
  EXPECT_FALSE(wait_for_client());
}

TEST_P(CloneScenarioTest, DeletionKeepsAParentWhoseSnapshotWasRolledBack) {
  ASSERT_NO_FATAL_FAILURE(roll_back_snapshot_and_clone());
  EXPECT_FALSE(run_command(Command::kDelete, *owner));
  expect_parent_after_recovery();
}

TEST_P(CloneScenarioTest, ForcedDeletionKeepsAParentWhoseSnapshotWasRolledBack) {
  ASSERT_NO_FATAL_FAILURE(roll_back_snapshot_and_clone());
  simulation->get_operator().force_deletion(*volume);
  expect_parent_after_recovery();
}

TEST_P(CloneScenarioTest, FlattenKeepsConcurrentWritesAndFreesTheParent) {
  ASSERT_NO_FATAL_FAILURE(start_clone());
  get_client().flatten_volume(*volume);
  ASSERT_TRUE(cluster->run_until([&] { return volume->record.lineage().is_flattening(); }, 5s));
  // The writes overtake the flatten's first reads of the parent.
  const auto count_disk_reads = [&] {
    uint64_t read_count = 0;
    for (const auto& host : cluster->hosts)
      read_count += host->get_device().get_disk().get_counters().read_count;
    return read_count;
  };
  ASSERT_TRUE(cluster->run_until(
      [&, initial_count = count_disk_reads()] { return count_disk_reads() > initial_count; }, 5s));
  for (const auto& host : cluster->hosts) host->get_device().get_disk().set_hung(true);
  for (const SectorRange& window : volume->data.get_windows()) {
    for (uint64_t begin = window.begin; begin + kSectorsPerBlock <= window.end;
         begin += 3 * kSectorsPerBlock) {
      cluster->find_guest(*volume)->schedule_request(RequestKind::kWrite,
                                                     {begin, begin + kSectorsPerBlock});
      ASSERT_TRUE(simulation->run_for(100us));
    }
  }
  for (const auto& host : cluster->hosts) host->get_device().get_disk().set_hung(false);
  ASSERT_TRUE(wait_for_flatten());
  get_client().delete_snapshot(*parent, snapshot);
  EXPECT_TRUE(wait_for_client());
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(CloneScenarioTest, SnapshotFromBeforeAFlattenProtectsTheParent) {
  ASSERT_NO_FATAL_FAILURE(start_clone());
  create_snapshot(*volume);
  get_client().flatten_volume(*volume);
  ASSERT_TRUE(wait_for_flatten());
  get_client().delete_snapshot(*parent, snapshot);
  EXPECT_FALSE(wait_for_client());
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(CloneScenarioTest, FlattenWithoutCopiesKeepsTheAncestorsOfASnapshot) {
  ASSERT_NO_FATAL_FAILURE(start_clone());
  for (const SectorRange& window : volume->data.get_windows())
    cluster->find_guest(*volume)->schedule_request(RequestKind::kWrite, window);
  ASSERT_TRUE(simulation->run_for(1s));
  const proto::Snapshot earlier = create_snapshot(*volume);
  get_client().flatten_volume(*volume);
  ASSERT_TRUE(wait_for_flatten());
  ASSERT_EQ(create_snapshot(*volume).sequence(), earlier.sequence());
  get_client().delete_snapshot(*parent, snapshot);
  EXPECT_FALSE(wait_for_client());

  get_client().delete_snapshot(*volume, earlier);
  ASSERT_TRUE(wait_for_client());
  get_client().delete_snapshot(*parent, snapshot);
  EXPECT_TRUE(wait_for_client());
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(CloneScenarioTest, FlattenKeepsTheParentOfASnapshotThatWasRolledBack) {
  ASSERT_NO_FATAL_FAILURE(start_clone());
  ASSERT_TRUE(write_block(*first_peer));
  ASSERT_TRUE(simulation->run_for(10s));
  KeyValueService& etcd = cluster->environment.etcd;
  const KeyValue entry = etcd.read(metadata::get_volume_key(VolumeId(volume->record.id())));
  proto::VolumeRecord record = volume->record;
  // The owner never reads the record that lists the snapshot.
  first_peer->get_key_values().set_reachable(false);
  create_snapshot(*volume);
  KeyValueService::Backup backup = etcd.take_backup();
  *std::ranges::find(backup.entries, entry.key, &KeyValue::key) = entry;
  stop_placement();
  cluster->monitor.ignore_outdated_records();
  restore_backup(backup);
  first_peer->get_key_values().set_reachable(true);
  // The command's own confirmation may expose the rollback, so the test stores the request.
  record.mutable_lineage()->set_is_flattening(true);
  ASSERT_TRUE(
      etcd.execute(metadata::make_volume_transaction({volume->record, entry.revision}, &record))
          .ok());
  ASSERT_TRUE(simulation->run_for(20s));
  ASSERT_FALSE(cluster->monitor.is_metadata_frozen());
  if (etcd.read_prefix(metadata::get_clone_prefix(parent->record.id(), snapshot.id())).empty())
    return cluster->environment.report_violation("a lost snapshot's parent is unprotected");

  start_placement();
  ASSERT_NO_FATAL_FAILURE(recover_metadata());
  EXPECT_EQ(volume->record.snapshots_size(), 1);
  ASSERT_TRUE(simulation->run_for(10s));  // The placement service loads the recovered records.
  get_client().flatten_volume(*volume);
  ASSERT_TRUE(wait_for_client());
  ASSERT_TRUE(wait_for_flatten());
  get_client().delete_snapshot(*parent, snapshot);
  EXPECT_FALSE(wait_for_client());
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(CloneScenarioTest, FlattenContinuesAfterACrashOfTheOwner) {
  ASSERT_NO_FATAL_FAILURE(start_clone());
  get_client().flatten_volume(*volume);
  ASSERT_TRUE(
      cluster->run_until([&] { return volume->durability.get_commit_point() != Sequence(); }, 5s));
  first_peer->get_process().crash(CrashKind::kPowerLoss);
  check_recovery_after_healing();
  EXPECT_TRUE(wait_for_flatten());
}

TEST_P(CloneScenarioTest, InheritedBlocksNeedNoEtcdAfterASwitchover) {
  allows_clock_drift = false;  // Over a long preparation, it causes a takeover, which needs etcd.
  const auto [source, destination] = start_distant_clone();
  ASSERT_TRUE(run_command(Command::kPrepareMigration, *destination));
  ASSERT_TRUE(simulation->run_for(150s));  // The cache closes unused ancestors.
  disconnect_etcd();
  ASSERT_TRUE(write_block(*destination));
  EXPECT_TRUE(read_inherited_block(*destination));
}

TEST_P(CloneScenarioTest, MigrationNeedsADestinationThatReachesTheParent) {
  const auto [source, destination] = start_distant_clone();
  partition_hosts({destination}, {owner, first_peer, second_peer});
  EXPECT_FALSE(run_command(Command::kPrepareMigration, *destination));
  EXPECT_THAT(simulation->get_operator().get_last_status().message(),
              testing::HasSubstr("cannot read its ancestor"));
  ASSERT_TRUE(simulation->run_for(1s));
  EXPECT_EQ(&get_owner(), source);
  get_fabric().heal_partitions();
  EXPECT_TRUE(run_command(Command::kMigrate, *destination));
}

TEST_P(CloneScenarioTest, UnpreparedMigrationNeedsADestinationThatReachesTheParent) {
  const auto [source, destination] = start_distant_clone();
  partition_hosts({destination}, {owner, first_peer, second_peer});
  const bool has_migrated = run_command(Command::kMigrate, *destination);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_migrated) << "G151", "G151");
  get_fabric().heal_partitions();
}

TEST_P(CloneScenarioTest, UnpreparedMigrationNeedsNoEtcd) {
  const auto [source, destination] = start_distant_clone();
  destination->get_key_values().set_reachable(false);
  ASSERT_TRUE(run_command(Command::kMigrate, *destination));
  EXPECT_TRUE(write_block(*destination));
}

TEST_P(CloneScenarioTest, InheritedBlocksNeedNoEtcdAfterTheParentHasMoved) {
  const auto [source, unused_host] = start_distant_clone();
  for (Host* host : {owner, first_peer, spare, second_spare})
    simulation->get_operator().set_draining(host->get_name(), true);
  ASSERT_TRUE(simulation->run_for(60s));
  for (Host* host : {owner, first_peer})
    ASSERT_EQ(std::ranges::count(parent->record.members(), host->get_name(), &proto::Member::host),
              0);
  disconnect_etcd();
  second_peer->get_process().crash();
  EXPECT_TRUE(read_inherited_block(*source));
}

TEST_P(CloneScenarioTest, RollbackOfOwnBlocksNeedsNoParent) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(12));
  const Host& host = create_distant_clone();
  ASSERT_TRUE(run_command(Command::kAttach, host));
  const auto write_first_and_last_block = [&] {
    start_write_of_last_sector(host);
    return simulation->run_for(1s) && write_block(host);
  };
  ASSERT_TRUE(write_first_and_last_block());
  const proto::Snapshot target = create_snapshot(*volume);
  ASSERT_TRUE(write_first_and_last_block());
  ASSERT_TRUE(run_command(Command::kDetach, host));
  for (Host* parent_host : {owner, first_peer, second_peer}) parent_host->get_process().crash();
  simulation->get_transfer_client().roll_back_volume(*volume, target, host.get_name());
  EXPECT_TRUE(cluster->run_until(
      [&] { return cluster->environment.counters["record: rollback finished"] == 1; }, 20s));
}

TEST_P(CloneScenarioTest, RollbackOfTheParentsBlocksNeedsNoGrandparent) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(12));
  const Host* host = nullptr;
  const auto write_first_and_last_block = [&] {
    if (!run_command(Command::kAttach, *host)) return false;
    start_write_of_last_sector(*host);
    return simulation->run_for(1s) && write_block(*host) && run_command(Command::kDetach, *host);
  };
  host = &create_distant_clone();
  ASSERT_TRUE(write_first_and_last_block());
  host = &create_distant_clone();
  const proto::Snapshot target = create_snapshot(*volume);
  ASSERT_TRUE(write_first_and_last_block());
  for (Host* ancestor_host : {owner, first_peer, second_peer}) ancestor_host->get_process().crash();
  simulation->get_transfer_client().roll_back_volume(*volume, target, host->get_name());
  EXPECT_TRUE(cluster->run_until(
      [&] { return cluster->environment.counters["record: rollback finished"] == 1; }, 20s));
}

// Known issue G212: nothing protects the parent of a deleted clone whose members keep their writes.
TEST_P(CloneScenarioTest, ParentOutlivesADeletedCloneThatARecoveryCanRestore) {
  ASSERT_NO_FATAL_FAILURE(start_clone());
  ASSERT_TRUE(write_block(*first_peer));
  ASSERT_TRUE(run_command(Command::kDetach, *first_peer));
  ASSERT_TRUE(simulation->run_for(5s));
  MonitoredVolume salvaged(cluster->environment, volume->record);
  for (const proto::Member& member : volume->record.members())
    salvaged.record.mutable_missing_proof()->add_awaited_hosts(member.host());
  Operator& client = simulation->get_operator();
  client.finish_salvage(salvaged, Sequence(volume->record.last_end()));
  ASSERT_TRUE(simulation->run_for(1s));
  client.force_deletion(*volume);
  ASSERT_TRUE(simulation->run_for(10s));
  ASSERT_EQ(read_entry(*volume).revision, 0);
  client.send_command(Command::kDelete, *parent, "");
  ASSERT_TRUE(simulation->run_for(10s));
  const auto& members = salvaged.record.members();
  ASSERT_TRUE(std::ranges::any_of(members, [&](const proto::Member& member) {
    return !cluster->get_host(member.host()).get_device().get_store()->get_replicas().empty();
  }));
  const bool has_parent = read_entry(*parent).revision != 0;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_parent) << "G212", "G212");
}

INSTANTIATE_TEST_SUITE_P(Seeds, CloneScenarioTest, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace remora::sim
