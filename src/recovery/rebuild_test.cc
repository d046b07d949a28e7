#include "recovery/rebuild.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "metadata/generation.h"
#include "metadata/generation_guard.h"
#include "metadata/keys.h"
#include "metadata/unproven_records.h"
#include "metadata/volume_records.h"
#include "proto/copy_limits.pb.h"
#include "replication/record/witnesses.h"

namespace remora::recovery {
namespace {

using testing::ElementsAre;

constexpr int kHostCount = 5;
constexpr uint64_t kGenerationId = 77;

std::string get_host_name(int index) { return fmt::format("host{}", index); }
uint64_t get_replica_id(uint64_t volume_id, int host_index) { return volume_id * 10 + host_index; }

// An attached volume in epoch 1, with members on `host_indexes`.
proto::VersionedRecord make_record(uint64_t id, Revision revision,
                                   std::initializer_list<int> host_indexes = {0, 1, 2}) {
  proto::VersionedRecord copy;
  copy.set_revision(revision);
  proto::VolumeRecord& record = *copy.mutable_record();
  record.set_id(id);
  record.set_name("db");
  record.set_size_bytes(kMiB);
  record.set_epoch(1);
  record.set_opened_epoch(1);
  record.mutable_attachment()->set_id(7);
  record.mutable_attachment()->set_host("host0");
  for (const int index : host_indexes) {
    proto::Member& member = *record.add_members();
    member.set_replica_id(get_replica_id(id, index));
    member.set_host(get_host_name(index));
    member.set_store_id(index + 1);
    member.set_role(proto::ROLE_FULL);
  }
  initialize_witnesses(record);
  return copy;
}

class RebuildTest : public testing::Test {
 protected:
  RebuildTest() {
    for (int index = 0; index < kHostCount; ++index) {
      inventories[get_host_name(index)].add_store_ids(index + 1);
    }
  }

  proto::Inventory::Replica& add_replica(int host_index, const proto::VersionedRecord& copy) {
    proto::Inventory::Replica& replica = *inventories[get_host_name(host_index)].add_replicas();
    replica.set_id(get_replica_id(copy.record().id(), host_index));
    replica.set_volume_id(copy.record().id());
    replica.set_commit_point(5);
    *replica.mutable_record() = copy;
    return replica;
  }
  void add_replicas(const proto::VersionedRecord& copy) {
    for (const proto::Member& member : copy.record().members()) {
      add_replica(static_cast<int>(member.store_id()) - 1, copy);
    }
  }
  static void add_keys(Snapshot& snapshot, const proto::VersionedRecord& copy) {
    for (const auto& put : metadata::make_volume_transaction({}, &copy.record()).puts) {
      snapshot[put.key] = {put.key, put.value, copy.revision()};
    }
  }
  // For the member of volume 1 on that host.
  static void add_tombstone(Snapshot& snapshot, int host_index, Revision revision) {
    const std::string key = metadata::get_tombstone_key(get_host_name(host_index),
                                                        ReplicaId(get_replica_id(1, host_index)));
    snapshot[key] = {key, "", revision};
  }
  void rebuild() { result = rebuild_metadata(etcd, backup, inventories, 0, declarations); }
  proto::VolumeRecord get_record(uint64_t id) const {
    const std::string key = metadata::get_volume_key(VolumeId(id));
    return *metadata::decode_value<proto::VolumeRecord>({key, result.values.at(key), 1});
  }
  bool has_tombstone(uint64_t id, int host_index) const {
    return result.values.contains(metadata::get_tombstone_key(
        get_host_name(host_index), ReplicaId(get_replica_id(id, host_index))));
  }

  Snapshot etcd;
  Snapshot backup;
  Inventories inventories;
  Declarations declarations;
  RebuiltMetadata result;
};

TEST_F(RebuildTest, TakesTheNewestRecordAndDeletesOnlyTheReplicasThatItOmits) {
  add_keys(etcd, make_record(1, 10));
  add_replica(0, make_record(1, 10));
  add_replicas(make_record(1, 20, {1, 2, 3}));
  rebuild();
  EXPECT_EQ(get_record(1).members(2).host(), "host3");
  EXPECT_EQ(Epoch(get_record(1).epoch()), metadata::get_first_epoch(1));
  EXPECT_EQ(get_record(1).opened_epoch(), 1);
  EXPECT_TRUE(has_tombstone(1, 0));
  EXPECT_FALSE(has_tombstone(1, 1));
}

TEST_F(RebuildTest, HostsThatReturnAfterTheirRemovalProveNoEarlierRecord) {
  add_replicas(make_record(1, 10));
  const auto is_proven_after_removals_at = [&](Revision revision) {
    inventories["host4"].clear_removed_hosts();
    for (const char* name : {"host0", "host1"}) {
      proto::RemovedHost& removal = *inventories["host4"].add_removed_hosts();
      removal.set_name(name);
      removal.set_revision(revision);
    }
    rebuild();
    return metadata::is_data_proven(get_record(1));
  };
  EXPECT_TRUE(is_proven_after_removals_at(9));
  EXPECT_FALSE(is_proven_after_removals_at(11));
}

TEST_F(RebuildTest, UndoesADeletionOnlyForWritesThatItsSalvageLacks) {
  add_replicas(make_record(1, 10));
  proto::VolumeDeletion& marker = *inventories["host4"].add_volume_markers();
  marker.set_volume_id(1);
  marker.set_revision(11);
  const auto is_restored_after_salvage_through = [&](uint64_t sequence) {
    proto::Tombstone tombstone;
    tombstone.set_volume_id(1);
    tombstone.mutable_salvaged_end()->set_sequence(sequence);
    for (const int host_index : {0, 1, 2}) add_tombstone(etcd, host_index, 11);
    for (auto& [key, entry] : etcd) entry.value = metadata::encode_value(tombstone);
    rebuild();
    return result.values.contains(metadata::get_volume_key(VolumeId(1))) && !has_tombstone(1, 0);
  };
  EXPECT_FALSE(is_restored_after_salvage_through(5));
  EXPECT_TRUE(is_restored_after_salvage_through(4));
}

TEST_F(RebuildTest, KeepsTheLastSalvageUntilItsVolumeIsDeleted) {
  const std::string key = metadata::get_salvage_key(VolumeId(1));
  add_replicas(make_record(1, 10));
  etcd[key] = {key, "first", 11};
  rebuild();
  EXPECT_EQ(result.values[key], "first");

  backup[key] = {key, "second", 12};
  rebuild();
  EXPECT_EQ(result.values[key], "second");

  proto::VolumeDeletion& marker = *inventories["host4"].add_volume_markers();
  marker.set_volume_id(1);
  marker.set_revision(13);
  rebuild();
  EXPECT_FALSE(result.values.contains(key));
  EXPECT_TRUE(result.obsolete_keys.contains(key));
}

TEST_F(RebuildTest, IgnoresAGuestClaimWhileTheStoredRecordIsImporting) {
  proto::VersionedRecord copy = make_record(1, 10);
  proto::VolumeRecord claim = copy.record();
  claim.set_epoch(2);
  claim.set_is_forced(true);
  claim.mutable_attachment()->set_id(8);
  *copy.mutable_claim() = claim;
  copy.mutable_record()->set_is_importing(true);
  copy.mutable_record()->mutable_attachment()->set_transfer_id(3);
  add_replicas(copy);
  rebuild();
  EXPECT_TRUE(get_record(1).is_importing());
  EXPECT_EQ(get_record(1).attachment().id(), 7);
}

// Volume 1 is a parent. Its clones have the ids 2, 4 and 8.
class DependentsRebuildTest : public RebuildTest {
 protected:
  static proto::VersionedRecord make_parent(uint64_t digest) {
    proto::VersionedRecord copy = make_record(1, 10);
    copy.mutable_record()->set_snapshots_version(digest);
    proto::Snapshot& snapshot = *copy.mutable_record()->add_snapshots();
    snapshot.set_id(9);
    snapshot.set_dependents_digest(digest);
    return copy;
  }
  static proto::VersionedRecord make_clone(uint64_t id) {
    proto::VersionedRecord copy = make_record(id, 10, {2, 3, 4});
    copy.mutable_record()->set_name(fmt::format("clone{}", id));
    copy.mutable_record()->mutable_lineage()->add_ancestors()->set_snapshot_id(9);
    return copy;
  }
  uint64_t rebuild_missing_digest() {
    rebuild();
    return get_record(1).snapshots(0).missing_dependents_digest();
  }
};

TEST_F(DependentsRebuildTest, MarksClonesAsMissingUntilTheyAreFoundOrGivenUp) {
  add_replicas(make_parent(2U | 4U | 8U));
  add_replicas(make_clone(2));
  declarations.accepted_volumes = {"db"};
  EXPECT_EQ(rebuild_missing_digest(), 4U | 8U);

  etcd[metadata::get_volume_key(VolumeId(1))] = {.value = metadata::encode_value(get_record(1)),
                                                 .revision = 5};
  EXPECT_EQ(rebuild_missing_digest(), 0);
  declarations.accepted_volumes = {};
  add_replicas(make_clone(4));
  EXPECT_EQ(rebuild_missing_digest(), 8);
  add_replicas(make_clone(8));
  EXPECT_EQ(rebuild_missing_digest(), 0);
}

TEST_F(DependentsRebuildTest, DigestThatLagsOneCloneOrAnIntactEtcdMarksNothing) {
  add_replicas(make_parent(2));
  add_replicas(make_clone(2));
  add_replicas(make_clone(4));
  EXPECT_EQ(rebuild_missing_digest(), 0);
  add_replicas(make_clone(8));
  add_keys(etcd, make_parent(2));
  EXPECT_EQ(rebuild_missing_digest(), 0);
}

TEST_F(DependentsRebuildTest, ReportsACloneWithoutItsParentAsIncomplete) {
  proto::VersionedRecord clone = make_clone(2);
  clone.mutable_record()->mutable_lineage()->mutable_ancestors(0)->set_volume_id(1);
  add_replicas(clone);
  rebuild();
  EXPECT_THAT(result.report.incomplete_volumes(), ElementsAre("clone2"));

  proto::VersionedRecord parent = make_parent(0);
  add_replicas(parent);
  rebuild();
  EXPECT_THAT(result.report.incomplete_volumes(), ElementsAre());

  parent.set_revision(11);
  parent.mutable_record()->set_snapshots_version(1);
  parent.mutable_record()->clear_snapshots();
  add_keys(etcd, parent);
  rebuild();
  EXPECT_THAT(result.report.incomplete_volumes(), ElementsAre("clone2"));
}

TEST_F(DependentsRebuildTest, DeletesAnUnopenedCloneOnlyAfterTheDeletionOfItsParent) {
  proto::VersionedRecord clone = make_clone(2);
  clone.mutable_record()->mutable_lineage()->mutable_ancestors(0)->set_volume_id(1);
  clone.mutable_record()->set_epoch(0);
  clone.mutable_record()->set_opened_epoch(0);
  clone.mutable_record()->clear_attachment();
  for (const int host_index : {3, 4}) add_replica(host_index, clone).set_commit_point(0);
  proto::VersionedRecord parent = make_parent(0);
  add_replicas(parent);
  const auto is_clone_restored = [&] {
    rebuild();
    return result.values.contains(metadata::get_volume_key(VolumeId(2)));
  };
  EXPECT_TRUE(is_clone_restored());

  parent.set_revision(11);
  parent.mutable_record()->set_snapshots_version(1);
  parent.mutable_record()->mutable_snapshots(0)->set_deletion_id(1);
  add_keys(etcd, parent);
  EXPECT_FALSE(is_clone_restored());
  parent.mutable_record()->clear_snapshots();
  add_keys(etcd, parent);
  EXPECT_FALSE(is_clone_restored());
  EXPECT_TRUE(has_tombstone(2, 3));

  etcd.clear();
  const Transaction::Put deletion = metadata::make_deletion_put(VolumeId(1), 12);
  etcd[deletion.key] = {deletion.key, deletion.value, 12};
  EXPECT_FALSE(is_clone_restored());
  add_keys(etcd, clone);
  EXPECT_TRUE(is_clone_restored());

  etcd.erase(metadata::get_volume_key(VolumeId(2)));
  clone.set_revision(13);
  clone.mutable_record()->set_epoch(1);
  clone.mutable_record()->set_opened_epoch(1);
  add_replica(2, clone);
  EXPECT_TRUE(is_clone_restored());
  EXPECT_FALSE(has_tombstone(2, 3));
}

TEST_F(DependentsRebuildTest, RolledBackEtcdDoesNotAccountForALaterClone) {
  add_keys(etcd, make_parent(2));
  add_replicas(make_parent(2U | 4U));
  add_replicas(make_clone(2));
  EXPECT_EQ(rebuild_missing_digest(), 4);
}

TEST_F(DependentsRebuildTest, KeepsTheReplicasOfARefusedDeletionAlsoWithoutProof) {
  const Transaction::Put deletion = metadata::make_deletion_put(VolumeId(1), 11);
  etcd[deletion.key] = {deletion.key, deletion.value, 11};
  add_replicas(make_parent(2));
  rebuild();
  EXPECT_EQ(result.report.volume_count(), 1);

  for (const char* host : {"host1", "host2"}) inventories.erase(host);
  rebuild();
  EXPECT_EQ(result.report.volume_count(), 0);
  EXPECT_FALSE(has_tombstone(1, 0));
}

TEST_F(DependentsRebuildTest, DeletionStandsOnlyIfItHasCheckedTheStoredVersion) {
  add_replicas(make_parent(2));
  for (const uint64_t checked_version : {1, 2, 3}) {
    const Transaction::Put deletion = metadata::make_deletion_put(VolumeId(1), 11, checked_version);
    etcd[deletion.key] = {deletion.key, deletion.value, 11};
    rebuild();
    EXPECT_EQ(result.report.volume_count(), checked_version < 2 ? 1 : 0) << checked_version;
  }
}

TEST_F(RebuildTest, RemovesASingleDeletedMemberIfThreeOthersRemain) {
  const auto delete_replica = [&](uint64_t volume_id, int host_index) {
    inventories[get_host_name(host_index)].add_deleted_replica_ids(
        get_replica_id(volume_id, host_index));
  };
  add_replica(0, make_record(1, 10, {0, 1, 2, 3}));
  add_replica(0, make_record(2, 10, {0, 1, 2}));
  add_replica(0, make_record(3, 10, {0, 1, 2, 3, 4}));
  for (const uint64_t volume_id : {1, 2, 3}) delete_replica(volume_id, 1);
  delete_replica(3, 2);
  rebuild();
  EXPECT_EQ(get_record(1).members_size(), 3);
  EXPECT_EQ(get_record(1).members(1).host(), "host2");
  EXPECT_EQ(get_record(2).members_size(), 3);
  EXPECT_EQ(get_record(3).members_size(), 5);
  EXPECT_FALSE(has_tombstone(3, 0));
}

TEST_F(RebuildTest, IgnoresAClaimOfAnOutdatedRecordWhateverItsRevision) {
  proto::VersionedRecord claim = make_record(1, 1'000'000);
  claim.mutable_record()->set_epoch(2);
  add_keys(etcd, claim);
  add_replicas(make_record(1, 20, {2, 3, 4}));
  rebuild();
  EXPECT_EQ(get_record(1).members(2).host(), "host4");
}

TEST_F(RebuildTest, DropsTheTombstoneOfAMemberOfALaterEpochThanEtcdRecords) {
  add_keys(etcd, make_record(1, 30, {1, 2, 3}));
  const std::string key = metadata::get_tombstone_key("host0", ReplicaId(get_replica_id(1, 0)));
  etcd[key] = {key, "", 30};
  proto::VersionedRecord successor = make_record(1, 20);
  successor.mutable_record()->set_epoch(3);
  successor.mutable_record()->set_opened_epoch(3);
  add_replicas(successor);
  rebuild();
  EXPECT_FALSE(has_tombstone(1, 0));
  EXPECT_TRUE(result.obsolete_keys.contains(key));
  ASSERT_EQ(get_record(1).members_size(), 3);
  EXPECT_EQ(get_record(1).members(0).host(), "host0");
}

TEST_F(RebuildTest, AppliesOnlyACommittedDetach) {
  for (const uint64_t release_sequence : {5, 6}) {
    proto::Release& release = *add_replica(0, make_record(release_sequence, 10)).mutable_release();
    release.set_epoch(1);
    release.set_sequence(release_sequence);
  }
  rebuild();
  EXPECT_FALSE(get_record(5).has_attachment());
  EXPECT_EQ(get_record(5).last_end(), 5);
  EXPECT_TRUE(get_record(6).has_attachment());
}

TEST_F(RebuildTest, KeepsADeletedVolumeDeletedUnlessItsHostsAreLost) {
  add_keys(etcd, make_record(1, 10));
  rebuild();
  EXPECT_THAT(result.report.deleted_volumes(), ElementsAre("db"));
  EXPECT_TRUE(result.obsolete_keys.contains(metadata::get_volume_name_key("db")));

  for (const int index : {0, 1, 2}) inventories.erase(get_host_name(index));
  rebuild();
  EXPECT_THAT(result.report.incomplete_volumes(), ElementsAre("db"));
  EXPECT_TRUE(result.values.contains(metadata::get_host_key("host1")));
}

TEST_F(RebuildTest, NewerVolumeKeepsTheNameAndTheOlderOneKeepsItsData) {
  add_replica(0, make_record(2, 10));
  add_replicas(make_record(1, 20));
  rebuild();
  EXPECT_EQ(get_record(1).name(), "db");
  EXPECT_THAT(result.report.renamed_volumes(), ElementsAre("db.0000000000000002"));

  const std::string key = metadata::get_tombstone_key("host0", ReplicaId(get_replica_id(2, 0)));
  backup[key] = {key, "", 15};
  rebuild();
  EXPECT_EQ(result.report.volume_count(), 1);
  EXPECT_TRUE(has_tombstone(2, 0));
}

TEST_F(RebuildTest, TakesUnattachedVolumesSizesAndPoliciesFromTheBackup) {
  proto::VersionedRecord unattached = make_record(2, 30);
  unattached.mutable_record()->set_name("new");
  unattached.mutable_record()->clear_attachment();
  unattached.mutable_record()->set_opened_epoch(0);
  add_keys(backup, unattached);
  proto::VersionedRecord resized = make_record(1, 25);
  resized.mutable_record()->set_size_bytes(kGiB);
  add_keys(backup, resized);
  add_replicas(make_record(1, 20));
  const std::string policy_key = metadata::get_host_policy_key("host4");
  backup[policy_key] = {policy_key, "draining", 5};
  rebuild();
  EXPECT_EQ(get_record(1).size_bytes(), kGiB);
  EXPECT_EQ(get_record(2).opened_epoch(), 0);
  EXPECT_EQ(result.values.at(policy_key), "draining");
}

TEST_F(RebuildTest, LeavesAVolumeAloneIfItsReplicasKnowMoreThanItsRecord) {
  add_replica(0, make_record(1, 10)).set_last_written_epoch(2);
  add_replica(0, make_record(2, 10)).clear_record();
  rebuild();
  EXPECT_THAT(result.report.unrecoverable_volumes(), ElementsAre("db", "0000000000000002"));
  EXPECT_EQ(result.report.volume_count(), 0);
  EXPECT_FALSE(has_tombstone(2, 0));
}

class PartialRebuildTest : public RebuildTest {
 protected:
  void lose_hosts(std::initializer_list<int> indexes) {
    for (const int index : indexes) {
      inventories.erase(get_host_name(index));
      declarations.lost_hosts.insert(get_host_name(index));
    }
    for (const std::string& host : declarations.lost_hosts) {
      inventories.begin()->second.add_registered_hosts(host);
    }
  }
  // Makes the result the content of etcd.
  void open_generation() {
    etcd.clear();
    const Revision revision = metadata::tag_revision(result.report.generation(), 2);
    for (const auto& [key, value] : result.values) etcd[key] = {key, value, revision};
    proto::Generation generation;
    generation.set_number(result.report.generation());
    generation.set_id(kGenerationId);
    etcd[metadata::kGenerationKey] = {metadata::kGenerationKey, metadata::encode_value(generation),
                                      3};
  }
  static proto::VersionedRecord make_detached_record(Revision revision,
                                                     std::initializer_list<int> host_indexes) {
    proto::VersionedRecord copy = make_record(1, revision, host_indexes);
    copy.mutable_record()->clear_attachment();
    return copy;
  }
};

TEST_F(PartialRebuildTest, UnprovenRecordDeletesNothingAndKeepsItsRank) {
  add_replica(0, make_detached_record(10, {0, 1, 2}));
  add_replica(3, make_detached_record(5, {0, 1, 3}));
  const Inventories all_inventories = inventories;
  lose_hosts({1, 2, 4});
  rebuild();
  EXPECT_THAT(get_record(1).missing_proof().awaited_hosts(), ElementsAre("host1", "host2"));
  EXPECT_THAT(result.report.unsurveyed_hosts(), ElementsAre("host1", "host2", "host4"));
  EXPECT_FALSE(has_tombstone(1, 3));

  open_generation();
  inventories = all_inventories;
  declarations = {};
  add_replicas(make_detached_record(20, {1, 2, 4}));
  rebuild();
  EXPECT_FALSE(get_record(1).has_missing_proof());
  EXPECT_EQ(get_record(1).members(2).host(), "host4");
  EXPECT_FALSE(has_tombstone(1, 4));
}

// Known issue G52: version 0.4.0 has deleted the host's record without writing a RemovedHost.
TEST_F(PartialRebuildTest, HostThatWasRemovedSinceTheBackupIsNotAbsent) {
  add_replicas(make_record(1, 10));
  proto::HostRecord host;
  host.set_name("host9");
  host.set_address("192.0.2.9:7400");
  const std::string key = metadata::get_host_key(host.name());
  backup[key] = {key, metadata::encode_value(host), 2};
  rebuild();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(result.report.unsurveyed_hosts(), ElementsAre()) << "G52",
                          "G52");

  proto::RemovedHost& removal = *inventories["host0"].add_removed_hosts();
  removal.set_name(host.name());
  removal.set_revision(3);
  rebuild();
  EXPECT_THAT(result.report.unsurveyed_hosts(), ElementsAre());
}

TEST_F(PartialRebuildTest, DetachedRecordKeepsItsOpenedEpoch) {
  add_replicas(make_detached_record(10, {0, 1, 2}));
  rebuild();
  EXPECT_EQ(get_record(1).opened_epoch(), 1);
}

// Version 0.4.0 raised the opened epoch of an outdated record.
TEST_F(PartialRebuildTest, ReplicaAheadOfEveryMemberGetsNoTombstone) {
  add_replicas(make_detached_record(20, {0, 1, 2}));
  add_replica(3, make_record(1, 10, {2, 3, 4})).set_commit_point(6);
  rebuild();
  EXPECT_FALSE(has_tombstone(1, 3));
}

TEST_F(PartialRebuildTest, DataIsProvenByAllWitnessesButTwoWhateverOtherHostsAreAbsent) {
  add_replicas(make_record(1, 10, {0, 1, 2, 3, 4}));
  lose_hosts({3, 4, 5, 6, 7});
  rebuild();
  EXPECT_FALSE(get_record(1).has_missing_proof());

  lose_hosts({2});
  rebuild();
  EXPECT_FALSE(metadata::is_data_proven(get_record(1)));
  EXPECT_THAT(get_record(1).missing_proof().awaited_hosts(),
              ElementsAre("host2", "host3", "host4"));
}

TEST_F(PartialRebuildTest, WitnessWithoutItsStoredRecordProvesNothing) {
  using Fault = void (*)(proto::Inventory&);
  const std::map<std::string, Fault> faults{
      {"replaced store", [](proto::Inventory& inventory) { inventory.set_store_ids(0, 99); }},
      {"rolled-back store",
       [](proto::Inventory& inventory) {
         proto::Inventory::Store& store = *inventory.add_stores();
         store.set_id(inventory.store_ids(0));
         store.set_is_rolled_back(true);
       }},
      {"deleted replica", [](proto::Inventory& inventory) {
         inventory.add_deleted_replica_ids(get_replica_id(1, 2));
       }}};
  add_replicas(make_record(1, 10, {0, 1, 2, 3, 4}));
  lose_hosts({0, 1});
  inventories["host2"].clear_replicas();
  const proto::Inventory intact_inventory = inventories["host2"];
  for (const auto& [name, apply_fault] : faults) {
    etcd.clear();
    apply_fault(inventories["host2"] = intact_inventory);
    for (int repetition = 0; repetition < 3; ++repetition) {
      rebuild();
      EXPECT_FALSE(metadata::is_data_proven(get_record(1))) << name;
      open_generation();
    }
  }
}

TEST_F(PartialRebuildTest, RecordWithoutWitnessesNeedsAllMembers) {
  proto::VersionedRecord copy = make_record(1, 10, {0, 1, 2, 3});
  copy.mutable_record()->clear_witness_quorum();
  for (proto::Member& member : *copy.mutable_record()->mutable_members()) member.clear_is_witness();
  add_replicas(copy);
  rebuild();
  EXPECT_FALSE(get_record(1).has_missing_proof());

  lose_hosts({3});
  rebuild();
  EXPECT_FALSE(metadata::is_data_proven(get_record(1)));
}

TEST_F(PartialRebuildTest, BackupWhoseStoresWereReplacedRevivesNoVolume) {
  proto::VersionedRecord copy = make_record(1, 10);
  for (proto::Member& member : *copy.mutable_record()->mutable_members()) member.set_store_id(99);
  add_keys(backup, copy);
  rebuild();
  EXPECT_THAT(result.report.omitted_volumes(), ElementsAre("db"));
  EXPECT_EQ(result.report.volume_count(), 0);
}

// No source names host4, which has joined after every list of hosts.
TEST_F(PartialRebuildTest, HostThatNobodyNamesMayHoldANewerRecord) {
  add_replicas(make_record(1, 10, {0, 1, 2}));
  for (const int index : {0, 1, 4}) add_replica(index, make_record(1, 20, {0, 1, 2, 4}));
  inventories.erase("host4");
  lose_hosts({0, 1});
  rebuild();
  EXPECT_FALSE(metadata::is_data_proven(get_record(1)));
}

TEST_F(PartialRebuildTest, RepetitionKeepsTheHostsOfOmittedVolumesUntilTheyAreSurveyed) {
  const Inventories all_inventories = inventories;
  lose_hosts({2, 3, 4});
  rebuild();
  declarations = {};
  inventories["host0"].clear_registered_hosts();
  for (int repetition = 0; repetition < 2; ++repetition) {
    open_generation();
    rebuild();
    EXPECT_TRUE(result.may_lack_volumes);
    EXPECT_THAT(result.report.unsurveyed_hosts(), ElementsAre("host2", "host3", "host4"));
  }
  inventories = all_inventories;
  rebuild();
  EXPECT_FALSE(result.may_lack_volumes);
  EXPECT_TRUE(result.obsolete_keys.contains(metadata::get_omitted_volumes_key("host2")));
}

TEST_F(PartialRebuildTest, HostThatIsDeclaredLostCountsAsRemoved) {
  const Inventories all_inventories = inventories;
  add_replicas(make_record(1, 10, {0, 2, 3, 4}));
  lose_hosts({2, 3, 4});
  rebuild();
  open_generation();
  proto::HostPolicy policy;
  const auto may_lack_volumes = [&] {
    const std::string key = metadata::get_host_policy_key("host2");
    etcd[key] = {key, metadata::encode_value(policy), 4};
    rebuild();
    return result.may_lack_volumes;
  };
  policy.set_is_draining(true);
  policy.set_is_retiring(true);
  EXPECT_TRUE(may_lack_volumes());
  policy.set_is_declared_lost(true);
  EXPECT_FALSE(may_lack_volumes());

  // The host answers, but has not read its store.
  inventories["host2"] = all_inventories.at("host2");
  inventories["host2"].clear_store_ids();
  inventories["host2"].add_stores()->set_id(99);
  EXPECT_TRUE(may_lack_volumes());
  inventories.erase("host2");

  proto::Generation generation =
      metadata::decode_generation(etcd.at(metadata::kGenerationKey)).record;
  generation.set_is_frozen(true);
  etcd[metadata::kGenerationKey].value = metadata::encode_value(generation);
  EXPECT_TRUE(may_lack_volumes());
}

TEST_F(PartialRebuildTest, AttachmentOfAnUnknownVolumeEndsOnlyIfAllOfItsHostsAreSurveyed) {
  inventories["host0"].add_owned_volume_ids(1);
  proto::AttachedVolume& attached = *inventories["host0"].add_attached_volumes();
  attached.set_id(1);
  for (const int index : {2, 3, 4}) attached.add_member_hosts(get_host_name(index));
  const std::string key = metadata::get_omitted_volumes_key("host0");
  rebuild();
  EXPECT_THAT(result.ended_volume_ids, ElementsAre(VolumeId(1)));
  EXPECT_FALSE(result.values.contains(key));

  inventories.erase("host4");  // No other source names it.
  rebuild();
  EXPECT_THAT(result.ended_volume_ids, ElementsAre());
  EXPECT_TRUE(result.values.contains(key));
}

TEST_F(PartialRebuildTest, RestoredEtcdWhoseStoresWereReplacedKeepsOnlyUnattachedVolumes) {
  add_keys(etcd, make_record(1, 10));
  proto::VersionedRecord unattached = make_detached_record(11, {0, 1, 2});
  unattached.mutable_record()->set_id(2);
  unattached.mutable_record()->set_name("new");
  unattached.mutable_record()->set_opened_epoch(0);
  add_keys(etcd, unattached);
  for (auto& [host, inventory] : inventories) inventory.clear_store_ids();
  rebuild();
  EXPECT_EQ(result.report.volume_count(), 2);
  proto::Generation generation;
  generation.set_is_frozen(true);
  etcd[metadata::kGenerationKey] = {metadata::kGenerationKey, metadata::encode_value(generation),
                                    12};
  rebuild();
  EXPECT_THAT(result.report.omitted_volumes(), ElementsAre("db"));
  EXPECT_EQ(result.report.volume_count(), 1);
}

TEST_F(PartialRebuildTest, AcceptanceAbandonsMembersOnAtMostTwoHosts) {
  add_replicas(make_record(1, 10, {0, 1, 2}));
  declarations.accepted_volumes = {"db"};
  lose_hosts({1, 2});
  rebuild();
  EXPECT_FALSE(get_record(1).has_missing_proof());
  EXPECT_EQ(get_record(1).members_size(), 1);
  EXPECT_FALSE(has_tombstone(1, 2));

  add_replica(3, make_record(1, 20, {0, 1, 2, 3}));
  lose_hosts({0});
  rebuild();
  EXPECT_FALSE(metadata::is_data_proven(get_record(1)));
  EXPECT_EQ(get_record(1).members_size(), 4);
}

TEST_F(PartialRebuildTest, AcceptanceAbandonsAThirdMemberOnlyIfItIsExcludedAndCovered) {
  proto::VersionedRecord copy = make_record(1, 10, {0, 1, 2, 3, 4});
  copy.mutable_record()->mutable_members(0)->set_is_excluded(true);
  copy.mutable_record()->set_committed_sequence(5);
  add_replicas(copy);
  declarations.accepted_volumes = {"db"};
  lose_hosts({0, 1, 2});
  for (const uint64_t complete_through : {4, 5}) {
    inventories["host3"].mutable_replicas(0)->set_complete_through(complete_through);
    rebuild();
    EXPECT_EQ(metadata::is_data_proven(get_record(1)), complete_through == 5);
  }
}

// The claimant would skip the check of `missing_proof`.
TEST_F(PartialRebuildTest, RecordDoesNotPassForTheResultOfAnEarlierSwap) {
  proto::VersionedRecord copy = make_record(1, 10);
  copy.mutable_record()->set_swap_token(42);
  add_replicas(copy);
  rebuild();
  EXPECT_NE(get_record(1).swap_token(), 42);
}

TEST_F(PartialRebuildTest, AbsentHostKeepsItsWatermarkOnlyIfEtcdWasIntact) {
  lose_hosts({4});
  rebuild();
  EXPECT_FALSE(result.obsolete_keys.contains(metadata::get_watermark_key("host4")));
  proto::Generation generation;
  generation.set_is_frozen(true);
  etcd[metadata::kGenerationKey] = {metadata::kGenerationKey, metadata::encode_value(generation),
                                    5};
  rebuild();
  EXPECT_TRUE(result.obsolete_keys.contains(metadata::get_watermark_key("host4")));
}

TEST_F(PartialRebuildTest, AttachmentIsUnprovenIfTheAbsentMembersSufficeForATakeover) {
  add_replicas(make_record(1, 10, {0, 1, 2, 3}));
  lose_hosts({2, 3});
  rebuild();
  EXPECT_TRUE(get_record(1).missing_proof().is_data_current());
}

TEST_F(PartialRebuildTest, VolumeThatMayHaveMovedToAbsentHostsIsNotReportedAsDeleted) {
  add_keys(backup, make_record(1, 10));
  for (const int index : {0, 1, 2}) {
    inventories[get_host_name(index)].add_deleted_replica_ids(get_replica_id(1, index));
  }
  lose_hosts({3, 4, 5});
  rebuild();
  EXPECT_THAT(result.report.omitted_volumes(), ElementsAre("db"));
  EXPECT_THAT(result.report.deleted_volumes(), ElementsAre());
}

// The two markers may stem from removals, and the volume may live on the absent hosts.
TEST_F(PartialRebuildTest, DeletionMarkersDoNotDeleteAnUnprovenVolume) {
  add_replica(0, make_record(1, 10, {0, 1, 2, 3}));
  for (const int index : {1, 2}) {
    inventories[get_host_name(index)].add_deleted_replica_ids(get_replica_id(1, index));
  }
  lose_hosts({3, 4, 5});
  rebuild();
  EXPECT_EQ(get_record(1).members_size(), 4);
  EXPECT_FALSE(metadata::is_data_proven(get_record(1)));
  EXPECT_FALSE(has_tombstone(1, 0));
}

// Hosts 0 and 1 have deleted outdated members, and the absent hosts have current copies.
TEST_F(PartialRebuildTest, DeletionMarkersDoNotDeleteAVolumeWithThreePossibleCopies) {
  add_replica(2, make_detached_record(10, {0, 1, 2, 3, 4}));
  for (const int index : {0, 1}) {
    inventories[get_host_name(index)].add_deleted_replica_ids(get_replica_id(1, index));
  }
  lose_hosts({3, 4});
  rebuild();
  EXPECT_EQ(result.report.volume_count(), 1);
  EXPECT_FALSE(has_tombstone(1, 2));
}

// A recovery without the backup has restored the deleted volume.
TEST_F(PartialRebuildTest, RecordOfALaterGenerationSupersedesATombstone) {
  for (const int index : {0, 1, 2}) add_tombstone(backup, index, 15);
  const proto::VersionedRecord restored =
      make_detached_record(metadata::tag_revision(1, 2), {0, 1, 2});
  const auto expect_volume_is_kept = [&] {
    rebuild();
    ASSERT_EQ(result.report.volume_count(), 1);
    EXPECT_EQ(get_record(1).members_size(), 3);
    for (const int index : {0, 1, 2}) EXPECT_FALSE(has_tombstone(1, index));
  };
  const Inventories empty_inventories = inventories;
  add_replicas(make_detached_record(10, {0, 1, 2}));
  add_keys(etcd, restored);
  expect_volume_is_kept();

  etcd.clear();
  inventories = empty_inventories;
  add_replicas(restored);
  expect_volume_is_kept();

  for (const int index : {0, 1, 2}) add_tombstone(etcd, index, metadata::tag_revision(1, 9));
  rebuild();
  EXPECT_EQ(result.report.volume_count(), 0);
  EXPECT_TRUE(has_tombstone(1, 0));
}

// Its replica may have a record of a later generation.
TEST_F(PartialRebuildTest, AbsentHostGetsOnlyTheTombstonesOfAnIntactEtcd) {
  add_tombstone(backup, 3, 15);
  add_tombstone(etcd, 4, 20);
  lose_hosts({3, 4});
  rebuild();
  EXPECT_FALSE(has_tombstone(1, 3));
  EXPECT_TRUE(has_tombstone(1, 4));

  add_keys(backup, make_record(2, 30));  // etcd lacks this revision.
  rebuild();
  EXPECT_FALSE(has_tombstone(1, 4));
}

// Volume 1 was deleted after its record with revision 10.
class DeletedVolumeRebuildTest : public PartialRebuildTest {
 protected:
  static constexpr Revision kDeletionRevision = 11;

  void add_volume_markers(std::initializer_list<int> host_indexes,
                          Revision revision = kDeletionRevision,
                          std::initializer_list<uint64_t> generation_ids = {}) {
    for (const int index : host_indexes) {
      proto::VolumeDeletion& marker = *inventories[get_host_name(index)].add_volume_markers();
      marker.set_volume_id(1);
      marker.set_revision(revision);
      marker.mutable_generation_ids()->Assign(generation_ids.begin(), generation_ids.end());
    }
  }
  void add_deletion_key(Snapshot& snapshot, uint64_t volume_id = 1) const {
    const auto put = metadata::make_deletion_put(VolumeId(volume_id), kDeletionRevision);
    ASSERT_EQ(put.key, deletion_key);
    snapshot[put.key] = {put.key, put.value, kDeletionRevision};
  }
  void open_empty_generation() {
    rebuild();
    open_generation();
  }
  uint32_t count_rebuilt_volumes() {
    rebuild();
    return result.report.volume_count();
  }

  const std::string deletion_key = metadata::get_deletion_key(VolumeId(1));
};

TEST_F(DeletedVolumeRebuildTest, VolumeMarkerOfOneUnlistedHostOutranksARecord) {
  add_replicas(make_detached_record(10, {0, 1, 2}));
  add_volume_markers({3});
  EXPECT_EQ(count_rebuilt_volumes(), 0);
  EXPECT_TRUE(has_tombstone(1, 0));
  EXPECT_TRUE(result.values.contains(deletion_key));
}

TEST_F(DeletedVolumeRebuildTest, ReplicasOfFormerMembersDoNotUndoADeletion) {
  add_replica(0, make_record(1, 5, {0, 1, 2}));
  add_replica(1, make_record(1, 7, {1, 2, 3}));
  add_replica(2, make_record(1, 10, {2, 3, 4}));
  add_volume_markers({3, 4});
  rebuild();
  EXPECT_THAT(result.report.deleted_volumes(), ElementsAre("db"));
}

TEST_F(DeletedVolumeRebuildTest, VolumeStaysDeletedIfTwoMembersOfItsRecordHaveLostTheirStores) {
  add_replica(0, make_detached_record(10, {0, 1, 2}));
  for (const int index : {1, 2}) inventories[get_host_name(index)].set_store_ids(0, 90 + index);
  add_volume_markers({1, 2});
  EXPECT_EQ(count_rebuilt_volumes(), 0);
  EXPECT_TRUE(has_tombstone(1, 0));
}

TEST_F(DeletedVolumeRebuildTest, ReplicaIsKeptWhileThreeMembersAreOnUnsurveyedHosts) {
  add_replica(0, make_detached_record(10, {0, 1, 2, 3}));
  add_volume_markers({4});
  lose_hosts({1, 2, 3});
  EXPECT_EQ(count_rebuilt_volumes(), 0);
  EXPECT_FALSE(has_tombstone(1, 0));
}

TEST_F(DeletedVolumeRebuildTest, DeletionOutranksOnlyTheRecordsOfGenerationsThatItNames) {
  proto::Inventory::Replica& replica =
      add_replica(0, make_detached_record(metadata::tag_revision(1, 20), {0, 1, 2}));
  add_volume_markers({3}, metadata::tag_revision(1, 500), {101});
  add_volume_markers({4}, metadata::tag_revision(2, 5), {101, 102});
  for (const uint64_t generation_id : {0, 999, 101}) {
    replica.set_generation_id(generation_id);
    EXPECT_EQ(count_rebuilt_volumes(), generation_id == 101 ? 0 : 1);
    EXPECT_EQ(has_tombstone(1, 0), generation_id == 101);
    EXPECT_EQ(result.values.contains(deletion_key), generation_id == 101);
  }
}

TEST_F(DeletedVolumeRebuildTest, DeletionInARepeatedGenerationDoesNotOutrankEtcd) {
  add_replicas(make_detached_record(10, {0, 1, 2}));
  rebuild();
  open_generation();
  add_volume_markers({3}, metadata::tag_revision(1, 500), {kGenerationId + 1});
  EXPECT_EQ(count_rebuilt_volumes(), 1);
}

TEST_F(DeletedVolumeRebuildTest, DeletionEndsOnlyTheAttachmentOfAnEarlierRecord) {
  proto::AttachedVolume& attached = *inventories["host0"].add_attached_volumes();
  attached.set_id(1);
  add_volume_markers({4});
  lose_hosts({1, 2, 3});
  for (const Revision revision : {kDeletionRevision - 1, kDeletionRevision}) {
    attached.set_revision(revision);
    rebuild();
    EXPECT_EQ(result.ended_volume_ids.contains(VolumeId(1)), revision < kDeletionRevision);
  }
}

// The rebuilt record of an attached volume is a claim, so the replica's copy remains the newest.
TEST_F(DeletedVolumeRebuildTest, VolumeMarkersDoNotDeleteAVolumeThatARecoveryHasRestored) {
  proto::Inventory::Replica& replica = add_replica(0, make_record(1, 10));
  ASSERT_EQ(count_rebuilt_volumes(), 1);
  open_generation();
  add_volume_markers({3, 4});
  ASSERT_EQ(count_rebuilt_volumes(), 1);

  *replica.mutable_record()->mutable_claim() = get_record(1);
  etcd.clear();
  EXPECT_EQ(count_rebuilt_volumes(), 1);
}

TEST_F(DeletedVolumeRebuildTest, DeletionKeyOutranksOnlyAnEarlierBackupOfItsVolume) {
  open_empty_generation();
  lose_hosts({0, 1, 2});
  add_keys(backup, make_detached_record(10, {0, 1, 2}));
  add_deletion_key(etcd, 1 + (uint64_t{1} << 32));
  EXPECT_EQ(count_rebuilt_volumes(), 1);

  add_deletion_key(etcd);
  EXPECT_EQ(count_rebuilt_volumes(), 0);
  EXPECT_FALSE(result.obsolete_keys.contains(deletion_key));
  EXPECT_FALSE(has_tombstone(1, 0));

  add_keys(backup, make_detached_record(metadata::tag_revision(1, 2), {0, 1, 2}));
  EXPECT_EQ(count_rebuilt_volumes(), 1);
}

TEST_F(DeletedVolumeRebuildTest, DeletionKeyDeletesNoReplicaOfARestoredVolume) {
  add_deletion_key(etcd);
  add_deletion_key(backup);
  add_replica(0, make_detached_record(metadata::tag_revision(1, 2), {0, 1, 2}));
  EXPECT_EQ(count_rebuilt_volumes(), 1);
  EXPECT_FALSE(has_tombstone(1, 0));
  EXPECT_TRUE(result.obsolete_keys.contains(deletion_key));
}

// An unfinished recovery's keys have the low revisions of an empty etcd.
TEST_F(PartialRebuildTest, RepetitionOfAnUnfinishedRecoveryKeepsTheNames) {
  add_replica(0, make_record(2, 10));
  add_replicas(make_detached_record(20, {1, 2, 3}));
  rebuild();
  for (const auto& [key, value] : result.values) etcd[key] = {key, value, 2};
  rebuild();
  EXPECT_EQ(get_record(1).name(), "db");
  EXPECT_EQ(get_record(2).name(), "db.0000000000000002");
}

TEST_F(RebuildTest, DeletionMarkerShowsThatABackupPredatesTheFirstAttachment) {
  proto::VersionedRecord unattached = make_record(1, 10);
  unattached.mutable_record()->clear_attachment();
  unattached.mutable_record()->set_opened_epoch(0);
  add_keys(backup, unattached);
  inventories["host0"].add_deleted_replica_ids(get_replica_id(1, 0));
  rebuild();
  EXPECT_THAT(result.report.deleted_volumes(), ElementsAre("db"));
}

TEST_F(RebuildTest, LaterDeletionInEtcdOutranksABackupWhoseStoresWereReplaced) {
  add_keys(backup, make_record(1, 10));
  for (auto& [host, inventory] : inventories) inventory.clear_store_ids();
  etcd[metadata::kLastDeletionKey] = {metadata::kLastDeletionKey, "", 11};
  rebuild();
  EXPECT_THAT(result.report.deleted_volumes(), ElementsAre("db"));
}

// The volume was never attached, and the unfinished recovery had yet to write its record.
TEST_F(RebuildTest, LastDeletionKeyOfAnUnfinishedRecoveryOutranksNoBackup) {
  proto::VersionedRecord unattached = make_record(1, 10);
  unattached.mutable_record()->clear_attachment();
  unattached.mutable_record()->set_opened_epoch(0);
  add_keys(backup, unattached);
  rebuild();
  const std::string key = metadata::kLastDeletionKey;
  etcd[key] = {key, result.values.at(key), 11};
  rebuild();
  EXPECT_THAT(result.report.deleted_volumes(), ElementsAre());
  EXPECT_EQ(result.report.volume_count(), 1);
}

TEST_F(RebuildTest, EndsRemovalsPausesAndGrantsUnlessEtcdWasIntact) {
  const auto add_key = [](Snapshot& snapshot, const std::string& key, const auto& message) {
    snapshot[key] = {key, metadata::encode_value(message), 5};
  };
  proto::HostPolicy drain;
  drain.set_is_draining(true);
  proto::HostPolicy removal = drain;
  removal.set_is_retiring(true);
  proto::CopyLimits limits;
  limits.set_is_paused(true);
  limits.set_host_bytes_per_second(kMiB);
  proto::Generation generation;
  generation.set_is_frozen(true);
  generation.set_was_intact(true);
  add_key(backup, metadata::get_host_policy_key("host0"), removal);
  add_key(etcd, metadata::get_host_policy_key("host1"), removal);
  add_key(etcd, metadata::kCopyLimitsKey, limits);
  add_key(etcd, metadata::kGenerationKey, generation);
  rebuild();
  EXPECT_EQ(result.values.at(metadata::get_host_policy_key("host0")),
            metadata::encode_value(drain));
  EXPECT_FALSE(result.values.contains(metadata::kCopyLimitsKey));
  EXPECT_FALSE(result.obsolete_keys.contains(metadata::kMaintenanceKey));

  generation.set_was_intact(false);
  add_key(etcd, metadata::kGenerationKey, generation);
  rebuild();
  limits.set_is_paused(false);
  EXPECT_EQ(result.values.at(metadata::get_host_policy_key("host1")),
            metadata::encode_value(drain));
  EXPECT_EQ(result.values.at(metadata::kCopyLimitsKey), metadata::encode_value(limits));
  EXPECT_TRUE(result.obsolete_keys.contains(metadata::kMaintenanceKey));
  EXPECT_THAT(result.report.draining_hosts(), ElementsAre("host0", "host1"));
}

TEST_F(RebuildTest, ChoosesAGenerationAboveAnUnfinishedSeal) {
  add_replica(0, make_record(1, 10)).set_promised_epoch(metadata::get_first_epoch(3).value());
  rebuild();
  EXPECT_EQ(result.report.generation(), 4);
}

}  // namespace
}  // namespace remora::recovery
