// Scripted losses of etcd's data. Random seeds cover them too, with other faults.
#include <gmock/gmock.h>

#include "metadata/generation_guard.h"
#include "metadata/keys.h"
#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

class MetadataLossTest : public IdleClusterFixture {
 protected:
  KeyValueService& get_etcd() { return cluster->environment.etcd; }
  bool is_frozen() {
    return metadata::decode_generation(get_etcd().read(metadata::kGenerationKey))
        .record.is_frozen();
  }
  bool do_writes_progress() {
    const uint64_t write_count = get_write_count();
    return simulation->run_for(3s) && get_write_count() > write_count;
  }
  void force_attach(const Host& host) {
    simulation->get_operator().send_command(Command::kForcedAttach, *volume, host.get_name());
  }
  // Forces the volume to `first_peer`, whose replica alone stores the opened record, and empties
  // etcd.
  void force_attach_that_one_host_stores() {
    ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
    const uint64_t epoch = volume->record.epoch();
    force_attach(*first_peer);
    ASSERT_TRUE(cluster->run_until([&] { return volume->record.opened_epoch() > epoch; }, 5s));
    for (Host* host : {owner, second_peer, spare}) host->get_process().crash();
    ASSERT_TRUE(simulation->run_for(5s));
    ASSERT_EQ(simulation->get_operator().get_pending_count(), 1) << "served without a quorum";
    first_peer->get_process().crash();
    restore_backup({});
    restart_cluster();
  }
  // Faultless etcd requests keep the scripts' timing.
  void start_quiet_cluster(size_t host_count) {
    start_cluster(host_count, [](Parameters& parameters) { parameters.key_values = {}; });
  }

  // Migrates the volume to `second_peer`, stops all processes, and restores an earlier etcd backup.
  void restore_record_with_two_counted_members() {
    ASSERT_NO_FATAL_FAILURE(start_idle_cluster(3));
    stop_placement();
    restart_from_snapshot(*first_peer, {});
    ASSERT_TRUE(cluster->run_until(
        [&] { return std::ranges::any_of(volume->record.members(), &proto::Member::is_excluded); },
        10s));
    const KeyValueService::Backup backup = get_etcd().take_backup();
    owner_snapshot = owner->get_device().take_snapshot();
    start_placement();
    ASSERT_TRUE(simulation->run_for(30s));
    ASSERT_TRUE(run_command(Command::kMigrate, *second_peer));
    ASSERT_TRUE(write_block(*second_peer));

    for (const auto& host : cluster->hosts) host->get_process().crash();
    stop_placement();
    restore_backup(backup);
  }

  // Calls `stop_process` for all hosts but the claimant as soon as a takeover has opened its epoch.
  void check_unstored_epoch_serves_no_read(absl::FunctionRef<void(Process&)> stop_process) {
    Host& claimant = *list_hosts(proto::ROLE_FULL).at(0);
    const uint64_t epoch = volume->record.epoch();
    simulation->get_operator().send_command(Command::kDetach, *volume, "");
    ASSERT_TRUE(simulation->run_for(5s));
    const uint64_t read_count = cluster->environment.counters["guest: read"];
    force_attach(claimant);
    ASSERT_TRUE(cluster->run_until(
        [&] {
          return volume->has_guest() && volume->record.opened_epoch() == volume->record.epoch();
        },
        10s));
    ASSERT_GT(volume->record.epoch(), epoch);
    // The seal's lease would allow reads for another second.
    for (const auto& host : cluster->hosts) {
      if (host.get() != &claimant) stop_process(host->get_process());
    }
    cluster->schedule_bursts(500ms);
    ASSERT_TRUE(simulation->run_for(900ms));
    if (cluster->environment.counters["guest: read"] != read_count) {
      cluster->environment.report_violation("an epoch served that no member knows of");
    }
  }

  StorageSnapshot owner_snapshot;  // From the time of the restored backup.
};

TEST_P(MetadataLossTest, GuestKeepsRunningOnAnEmptyEtcdAndThroughTheRecovery) {
  start_quiet_cluster(5);
  const uint64_t attachment_id = volume->record.attachment().id();
  restore_backup({});
  EXPECT_TRUE(do_writes_progress());
  EXPECT_TRUE(is_frozen());
  recover_metadata();
  EXPECT_TRUE(do_writes_progress());
  EXPECT_EQ(volume->record.attachment().id(), attachment_id);
  EXPECT_EQ(cluster->environment.counters["guest: failed request"], 0);
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(MetadataLossTest, RestartedHostsNoticeARollbackFromTheirStores) {
  start_quiet_cluster(6);
  const KeyValueService::Backup backup = get_etcd().take_backup();
  const Host& destination = start_migration();
  ASSERT_TRUE(simulation->run_for(10s));
  restart_cluster();
  restore_backup(backup);
  ASSERT_TRUE(simulation->run_for(5s));
  if (!is_frozen()) cluster->environment.report_violation("rollback of etcd not noticed");
  recover_metadata();
  EXPECT_EQ(&get_owner(), &destination);
  EXPECT_TRUE(do_writes_progress());
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(MetadataLossTest, MembersRefuseAnOwnerThatWasDownDuringItsReplacement) {
  start_quiet_cluster(5);
  const KeyValueService::Backup backup = get_etcd().take_backup();
  Host& former_owner = get_owner();
  former_owner.get_process().crash();
  const Host& owner = *list_hosts(proto::ROLE_FULL).at(0);
  force_attach(owner);
  ASSERT_TRUE(simulation->run_for(5s));

  // Nobody who could notice the rollback reaches etcd.
  stop_placement();
  for (const auto& host : cluster->hosts) {
    host->get_key_values().set_reachable(host.get() == &former_owner);
  }
  restore_backup(backup);
  former_owner.start_daemon();
  ASSERT_TRUE(simulation->run_for(10s));
  EXPECT_FALSE(is_frozen());

  for (const auto& host : cluster->hosts) host->get_key_values().set_reachable(true);
  start_placement();
  recover_metadata();
  EXPECT_EQ(&get_owner(), &owner);
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(MetadataLossTest, DrainedHostsDoNotRecreateTheirReplicas) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(7));
  const KeyValueService::Backup backup = get_etcd().take_backup();
  const Host& destination = start_migration();
  const auto former_members = {owner, first_peer, second_peer, spare};
  for (Host* host : former_members) simulation->get_operator().set_draining(host->get_name(), true);
  ASSERT_TRUE(simulation->run_for(30s));
  ASSERT_TRUE(write_block(destination));

  for (const auto& host : cluster->hosts) host->get_process().crash();
  stop_placement();
  restore_backup(backup);
  for (Host* host : former_members) host->start_daemon();
  ASSERT_TRUE(simulation->run_for(10s));
  if (!is_frozen()) cluster->environment.report_violation("rollback of etcd not noticed");

  restart_cluster();
  recover_metadata();
  EXPECT_EQ(&get_owner(), &destination);
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(MetadataLossTest, RunningHostsDoNotRecreateTheirDeletedReplicas) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(7));
  const KeyValueService::Backup old_backup = get_etcd().take_backup();
  const Host& destination = start_migration();
  const auto former_members = {owner, first_peer, second_peer, spare};
  for (Host* host : former_members) simulation->get_operator().set_draining(host->get_name(), true);
  ASSERT_TRUE(simulation->run_for(30s));
  ASSERT_TRUE(write_block(destination));
  stop_placement();
  for (const auto& host : cluster->hosts) {
    if (get_role(*host) != proto::ROLE_UNSPECIFIED) host->get_process().crash();
  }

  // Only the volume's keys are rolled back, and the only host that boots is empty. So no check of a
  // revision or watermark precedes the former owner's seal.
  const auto is_volume_entry = [](const KeyValue& entry) {
    return entry.key.starts_with(metadata::kVolumePrefix) ||
           entry.key.starts_with(metadata::kOrderPrefix);
  };
  KeyValueService::Backup backup = get_etcd().take_backup();
  std::erase_if(backup.entries, is_volume_entry);
  std::ranges::copy_if(old_backup.entries, std::back_inserter(backup.entries), is_volume_entry);
  restore_backup(backup);
  restart_from_snapshot(*owner, {});
  ASSERT_TRUE(simulation->run_for(10s));
  EXPECT_THAT(metadata::decode_generation(get_etcd().read(metadata::kGenerationKey)).record.cause(),
              testing::HasSubstr("which was deleted"));

  restart_cluster();
  recover_metadata();
  EXPECT_EQ(&get_owner(), &destination);
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(MetadataLossTest, SealOfAnOutdatedRecordWithTwoCountedMembersNeedsAReply) {
  ASSERT_NO_FATAL_FAILURE(restore_record_with_two_counted_members());
  restart_from_snapshot(*owner, {});
  ASSERT_TRUE(simulation->run_for(10s));

  restart_cluster();
  recover_metadata();
  EXPECT_TRUE(simulation->check_recovery());
  EXPECT_EQ(&get_owner(), second_peer);
}

// The owner's own reply satisfies the witnesses' rule, and its store is as old as the backup.
TEST_P(MetadataLossTest, SealOfTwoCountedMembersNeedsATrustedReply) {
  ASSERT_NO_FATAL_FAILURE(restore_record_with_two_counted_members());
  restart_from_snapshot(*owner, std::move(owner_snapshot));
  ASSERT_TRUE(simulation->run_for(10s));
  const proto::VolumeRecord record = cluster->monitor.read_record(*volume);
  EXPECT_LT(record.opened_epoch(), record.epoch());
  EXPECT_FALSE(is_frozen());
}

TEST_P(MetadataLossTest, RebuiltRecordOmitsAMemberWhoseRemovalNoReplicaStored) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  simulation->get_operator().set_draining(first_peer->get_name(), true);
  ASSERT_TRUE(
      cluster->run_until([&] { return get_role(*first_peer) == proto::ROLE_UNSPECIFIED; }, 30s));
  // The owner misses the swap's reply, so no member stores the new record. Its replica still
  // answers the probe that `first_peer` needs to delete the removed replica and then its tombstone.
  owner->get_key_values().set_reachable(false);
  const std::string tombstone_prefix = metadata::get_tombstone_prefix(first_peer->get_name());
  ASSERT_TRUE(
      cluster->run_until([&] { return get_etcd().read_prefix(tombstone_prefix).empty(); }, 2s));
  owner->lose_host();
  restore_backup({});
  second_peer->get_process().crash();  // Its reply to the seal is then unconfirmed.
  second_peer->start_daemon();
  recover_metadata();
  ASSERT_TRUE(simulation->run_for(20s));
  if (!run_command(Command::kForcedAttach, *second_peer)) {
    cluster->environment.report_violation("takeover waits for a deleted replica");
  }
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(MetadataLossTest, MemberCountsOnlyOnceThreeHostsKnowOfIt) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(6));
  // The first peer has the write, and then a heartbeat that does not finish. A third host is
  // missing.
  partition_hosts({owner}, {second_peer, spare, second_spare});
  ASSERT_FALSE(run_request(*owner, RequestKind::kWrite, 50ms));
  first_peer->get_process().pause();
  ASSERT_TRUE(run_command(Command::kPrepareMigration, *list_hosts(proto::ROLE_UNSPECIFIED).at(0)));
  if (wait_for_write(500ms)) {
    cluster->environment.report_violation("commit counted a member that a recovery could omit");
  }
  first_peer->get_process().resume();
  if (wait_for_write(500ms)) cluster->environment.report_violation("a new member has voted");
  reconnect_hosts(*owner, *second_peer);
  EXPECT_TRUE(wait_for_write(5s));
  check_recovery_after_healing();
}

// Otherwise a recovery that surveys every member of the earlier record would trust it.
TEST_P(MetadataLossTest, NewMembersCountOnlyOnceThreeWitnessesKnowOfThem) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(8));
  for (const auto& host : cluster->hosts) {  // No host can relay a heartbeat.
    for (Host* witness : {first_peer, second_peer, spare, second_spare}) {
      if (witness != host.get()) partition_hosts({host.get()}, {witness});
    }
  }
  owner->get_device().get_disk().get_options().latency = {40s, 40s};
  if (run_request(*owner, RequestKind::kWrite, 20s)) {
    cluster->environment.report_violation("commit counted only members that no earlier one knows");
  }
  EXPECT_GE(volume->record.members_size(), 8);
  for (const Host* host : {first_peer, second_peer}) reconnect_hosts(*owner, *host);
  if (wait_for_write(10s)) cluster->environment.report_violation("two witnesses were a quorum");
  reconnect_hosts(*owner, *spare);
  EXPECT_TRUE(wait_for_write(10s));
}

TEST_P(MetadataLossTest, HandoverThatEtcdNeverRecordedSurvives) {
  start_quiet_cluster(6);
  Host& destination = *list_hosts(proto::ROLE_UNSPECIFIED).at(0);
  Operator& administrator = simulation->get_operator();
  administrator.send_command(Command::kPrepareMigration, *volume, destination.get_name());
  ASSERT_TRUE(cluster->run_until([&] { return administrator.get_pending_count() == 0; }, 10s));
  ASSERT_TRUE(simulation->run_for(100ms));
  restore_backup({});
  administrator.send_command(Command::kFirstWrite, *volume, "");
  ASSERT_TRUE(simulation->run_for(2s));
  EXPECT_TRUE(do_writes_progress());
  restart_cluster();
  recover_metadata();
  EXPECT_EQ(&get_owner(), &destination);
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(MetadataLossTest, ReleaseDoesNotOvertakeTheRecordThatNamesItsSuccessor) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(3));
  // Each member has a heartbeat running, behind a slow write, so the next one waits.
  for (const auto& host : cluster->hosts) {
    host->get_device().get_disk().get_options().latency = {500ms, 500ms};
  }
  ASSERT_FALSE(run_request(*owner, RequestKind::kWrite, 300ms));
  ASSERT_TRUE(run_command(Command::kPrepareMigration, *first_peer));
  simulation->get_operator().send_command(Command::kMigrate, *volume, first_peer->get_name());
  const Epoch epoch(volume->record.epoch());
  ASSERT_TRUE(
      cluster->run_until([&] { return volume->ownership.get_last_release_epoch() == epoch; }, 5s));
  ASSERT_TRUE(simulation->run_for(1ms));
  owner->get_process().crash();
  restore_backup({});
  for (const auto& host : cluster->hosts) host->get_device().get_disk().get_options() = {};
  owner->start_daemon();
  recover_metadata();
  EXPECT_TRUE(simulation->check_recovery());
}

// Four hosts require no quorum of witnesses, which would also delay the service.
TEST_P(MetadataLossTest, TakeoverServesOnlyOnceItsMembersKnowOfIt) {
  start_quiet_cluster(4);
  check_unstored_epoch_serves_no_read([](Process& process) { process.pause(); });
}

TEST_P(MetadataLossTest, TakeoverWaitsForPausedWitnesses) {
  start_quiet_cluster(5);
  check_unstored_epoch_serves_no_read([](Process& process) { process.pause(); });
}

TEST_P(MetadataLossTest, TakeoverWaitsForCrashedWitnesses) {
  start_quiet_cluster(5);
  check_unstored_epoch_serves_no_read([](Process& process) { process.crash(); });
}

TEST_P(MetadataLossTest, OwnerThatMissesTheNewGenerationCommitsNothing) {
  start_quiet_cluster(5);
  get_owner().get_key_values().set_reachable(false);
  restore_backup(get_etcd().take_backup());
  recover_metadata();
  ASSERT_TRUE(simulation->run_for(1s));
  if (do_writes_progress()) cluster->environment.report_violation("write committed after the seal");
  get_owner().get_key_values().set_reachable(true);
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(MetadataLossTest, GuestThatMissedTheDeletionOfItsVolumeFailsAfterTheRecovery) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  owner->get_process().pause();
  partition_hosts({owner}, {first_peer, second_peer, spare});
  ASSERT_TRUE(run_command(Command::kForcedDetach, *owner));
  simulation->get_operator().force_deletion(*volume);
  ASSERT_TRUE(simulation->run_for(20s));
  ASSERT_TRUE(volume->is_deleted());
  restore_backup({});
  owner->get_process().resume();
  Guest& guest = *owner->get_guests().begin()->second;
  guest.schedule_request(RequestKind::kWrite, {0, 1});
  recover_metadata();
  EXPECT_TRUE(cluster->run_until(
      [&] { return cluster->environment.counters["guest: failed request"] > 0; }, 30s));
}

TEST_P(MetadataLossTest, RecoveryFinishesWithoutAHostThatFailsDuringTheSeal) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  simulation->get_metadata_loss().start_recovery();
  ASSERT_TRUE(cluster->run_until([&] { return is_frozen(); }, 10s));
  spare->get_process().pause();
  ASSERT_TRUE(simulation->run_for(100ms));
  EXPECT_TRUE(run_request(*owner, RequestKind::kWrite, 60s));
  spare->get_process().resume();
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(MetadataLossTest, RecoveryOutlastsAnOutageOfEtcdAfterItsSeal) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  simulation->get_metadata_loss().start_recovery();
  ASSERT_TRUE(cluster->run_until([&] { return is_frozen(); }, 10s));
  spare->get_process().pause();
  ASSERT_TRUE(simulation->run_for(100ms));
  get_etcd().set_available(false);
  ASSERT_TRUE(simulation->run_for(150s));
  spare->get_process().resume();
  get_etcd().set_available(true);
  EXPECT_TRUE(run_request(*owner, RequestKind::kWrite, 60s));
  EXPECT_EQ(cluster->environment.counters["command: recover failed"], 0);
}

TEST_P(MetadataLossTest, GuestResumesAfterARecoveryIsKilledPastItsSeal) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  simulation->get_metadata_loss().start_recovery();
  ASSERT_TRUE(cluster->run_until([&] { return is_frozen(); }, 10s));
  spare->get_process().pause();
  ASSERT_TRUE(simulation->run_for(100ms));
  simulation->get_metadata_loss().kill_recovery();
  spare->get_process().resume();
  EXPECT_TRUE(run_request(*owner, RequestKind::kWrite, 60s));
  recover_metadata();
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(MetadataLossTest, GuestResumesAfterARecoveryIsKilledAndAHostFails) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  simulation->get_metadata_loss().start_recovery();
  ASSERT_TRUE(cluster->run_until([&] { return is_frozen(); }, 10s));
  spare->get_process().pause();
  ASSERT_TRUE(simulation->run_for(100ms));
  simulation->get_metadata_loss().kill_recovery();
  EXPECT_TRUE(run_request(*owner, RequestKind::kWrite, 90s));
}

TEST_P(MetadataLossTest, PlacementServiceStartsNoRecoveryByItself) {
  start_quiet_cluster(4);
  restore_backup({});
  ASSERT_TRUE(simulation->run_for(60s));
  EXPECT_TRUE(is_frozen());
}

TEST_P(MetadataLossTest, RecoveryWaitsForAnAbsentMount) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  first_peer->get_process().crash();
  first_peer->get_device().set_mounted(false);
  first_peer->start_daemon();
  ASSERT_TRUE(simulation->run_for(3s));
  restore_backup({});
  MetadataLoss& metadata_loss = simulation->get_metadata_loss();
  metadata_loss.start_recovery();
  ASSERT_TRUE(simulation->run_for(30s));
  if (!metadata_loss.is_pending()) {
    cluster->environment.report_violation("metadata recovered without an unmounted store");
  }
  first_peer->get_device().set_mounted(true);
  ASSERT_TRUE(cluster->run_until([&] { return !metadata_loss.is_pending(); }, 60s));
  EXPECT_TRUE(simulation->check_recovery());
}

// Had the recovery missed every replica of the volume, the erase check would find it deleted.
TEST_P(MetadataLossTest, StoreThatTheRecoveryDidNotSeeIsNotErased) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  Device& device = first_peer->get_device();
  first_peer->get_process().crash();
  const StorageSnapshot hidden_store = device.take_snapshot();
  restore_backup({});
  restart_from_snapshot(*first_peer, {});  // The directory under an absent mount.
  recover_metadata();
  ASSERT_TRUE(simulation->run_for(30s));

  restart_from_snapshot(*first_peer, hidden_store);
  ASSERT_TRUE(simulation->run_for(5s));
  if (!first_peer->find_store_failure("has not seen it")) {
    cluster->environment.report_violation("store erased that the recovery has not seen");
  }
  restart_from_snapshot(*first_peer, {});
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(MetadataLossTest, StoreThatTheRecoveryHasNotSeenIsReadmitted) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  Device& device = first_peer->get_device();
  const StoreId store_id = device.get_store()->get_watermark().store_id;
  first_peer->get_process().crash();
  restore_backup({});
  const StorageSnapshot hidden_store = restart_from_snapshot(*first_peer, {});
  recover_metadata();
  ASSERT_TRUE(simulation->run_for(30s));
  restart_from_snapshot(*first_peer, hidden_store);
  ASSERT_TRUE(simulation->run_for(5s));
  ASSERT_TRUE(first_peer->find_store_failure("has not seen it"));

  EXPECT_TRUE(simulation->check_recovery());
  EXPECT_GT(cluster->environment.counters["command: host readmit-store"], 0);
  EXPECT_FALSE(first_peer->find_store_failure("has not seen it"));
  EXPECT_EQ(device.get_store()->get_watermark().store_id, store_id);
}

// VolumeMonitor checks each recovery.
TEST_P(MetadataLossTest, PowerLossAfterACommandDoesNotUndoIt) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  for (const Command command : {Command::kResize, Command::kLimit, Command::kDetach,
                                Command::kResize, Command::kLimit, Command::kDelete}) {
    ASSERT_TRUE(run_command(command, *owner));
    restart_cluster();
    restore_backup({});
    ASSERT_NO_FATAL_FAILURE(recover_metadata());
    ASSERT_TRUE(simulation->run_for(15s));
  }
}

// The hosts confirm the rebuilt record, whose revision is higher but which lacks the resize.
TEST_P(MetadataLossTest, ResizeThatARecoveryHasUndoneFails) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  ASSERT_TRUE(run_command(Command::kDetach, *owner));
  ASSERT_TRUE(simulation->run_for(5s));
  const uint64_t size_bytes = volume->record.size_bytes();
  const KeyValueService::Backup backup = get_etcd().take_backup();
  const auto set_hosts_connected = [this](bool is_connected) {
    for (const auto& host : cluster->hosts) host->get_key_values().set_reachable(is_connected);
  };
  set_hosts_connected(false);
  Operator& administrator = simulation->get_operator();
  administrator.send_command(Command::kResize, *volume, "");
  ASSERT_TRUE(cluster->run_until([&] { return volume->record.size_bytes() > size_bytes; }, 1s));
  ASSERT_TRUE(simulation->run_for(100ms));
  restore_backup(backup);
  set_hosts_connected(true);
  ASSERT_NO_FATAL_FAILURE(recover_metadata());
  ASSERT_EQ(volume->record.size_bytes(), size_bytes);
  ASSERT_EQ(administrator.get_pending_count(), 1);
  ASSERT_TRUE(cluster->run_until([&] { return administrator.get_pending_count() == 0; }, 20s));
  EXPECT_FALSE(administrator.get_last_status().ok());
}

// The confirmation creates empty replicas, which are unconfirmed after a boot.
TEST_P(MetadataLossTest, ConfirmedChangeGivesANewVolumeNoEpoch) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  simulation->get_operator().create_volume();
  ASSERT_TRUE(simulation->run_for(1s));
  volume = &cluster->monitor.get_volume("volume1");
  ASSERT_TRUE(run_command(Command::kLimit, *owner));
  restart_cluster();
  ASSERT_TRUE(simulation->run_for(30s));
  EXPECT_EQ(volume->record.epoch(), 0);
  ASSERT_TRUE(run_command(Command::kAttach, *spare));
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(MetadataLossTest, ResizeOfADeletedVolumeAwaitsNoConfirmation) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  ASSERT_TRUE(run_command(Command::kDetach, *owner));
  ASSERT_TRUE(simulation->run_for(5s));
  const uint64_t size_bytes = volume->record.size_bytes();
  Operator& administrator = simulation->get_operator();
  administrator.send_command(Command::kResize, *volume, "");
  ASSERT_TRUE(cluster->run_until([&] { return volume->record.size_bytes() > size_bytes; }, 1s));
  for (const auto& host : cluster->hosts) host->get_key_values().set_reachable(false);
  ASSERT_TRUE(simulation->run_for(10ms));
  administrator.force_deletion(*volume);
  ASSERT_TRUE(cluster->run_until([&] { return volume->is_deleted(); }, 5s));
  for (const auto& host : cluster->hosts) host->get_key_values().set_reachable(true);
  EXPECT_TRUE(cluster->run_until([&] { return administrator.get_pending_count() == 0; }, 5s));
}

// etcd applies an earlier process's publication after the host has registered a new address.
TEST_P(MetadataLossTest, RecoveryIgnoresADelayedPublicationOfAnAddress) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  const std::string outdated_record =
      get_etcd().read(metadata::get_host_key(spare->get_name())).value;
  for (Host* host : {spare, first_peer}) host->get_process().crash();
  spare->swap_addresses(*first_peer);
  for (Host* host : {spare, first_peer}) host->start_daemon();
  ASSERT_TRUE(simulation->run_for(5s));
  const Transaction::Put put{metadata::get_address_key(spare->get_name()), outdated_record};
  ASSERT_TRUE(get_etcd().execute({.puts = {put}}).ok());
  ASSERT_NO_FATAL_FAILURE(recover_metadata());
  EXPECT_EQ(cluster->environment.counters["command: recover failed"], 0);
}

TEST_P(MetadataLossTest, StoreThatWasUnreadableDuringTheRecoveryRejoins) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  const StoreId store_id = first_peer->get_device().get_store()->get_watermark().store_id;
  restore_backup({});
  first_peer->get_device().get_disk().get_options().read_failure_probability = 1;
  restart_from_snapshot(*first_peer, first_peer->get_device().take_snapshot());
  recover_metadata();
  ASSERT_TRUE(simulation->run_for(15s));
  ASSERT_TRUE(write_block(*owner));

  first_peer->get_process().crash();
  first_peer->get_device().get_disk().get_options() = {};
  check_recovery_after_healing();
  EXPECT_EQ(cluster->environment.counters["host: store readmitted after a recovery"], 0);
  EXPECT_EQ(first_peer->get_device().get_store()->get_watermark().store_id, store_id);
}

// The other members have stored the claim.
TEST_P(MetadataLossTest, FormerOwnerStaysFencedIfTheOnlyRecordOfATakeoverIsLost) {
  ASSERT_NO_FATAL_FAILURE(force_attach_that_one_host_stores());
  first_peer->lose_host();
  recover_metadata();
  EXPECT_EQ(&get_owner(), first_peer);
  EXPECT_FALSE(run_request(*owner, RequestKind::kWrite, 10s));
  first_peer->get_device().mark_damaged();
  first_peer->replace_host();
  check_recovery_after_healing();
}

TEST_P(MetadataLossTest, OneRecordOfATakeoverKeepsTheFormerOwnerFenced) {
  ASSERT_NO_FATAL_FAILURE(force_attach_that_one_host_stores());
  recover_metadata();
  EXPECT_EQ(&get_owner(), first_peer);
  check_recovery_after_healing();
}

TEST_P(MetadataLossTest, SecondLossIsRecoveredWithTwoHostsLost) {
  start_quiet_cluster(7);
  restore_backup({});
  recover_metadata();
  EXPECT_TRUE(do_writes_progress());
  for (Host* host : list_hosts(proto::ROLE_FULL)) host->lose_host();
  restore_backup({});
  simulation->get_metadata_loss().accept_volume(volume->record.name());
  recover_metadata();
  EXPECT_EQ(metadata::get_generation(Epoch(volume->record.epoch())), 2);
  EXPECT_TRUE(do_writes_progress());
}

INSTANTIATE_TEST_SUITE_P(Seeds, MetadataLossTest, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace remora::sim
