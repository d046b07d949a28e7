// Recoveries of the metadata on disjoint sets of hosts, and deletions that members have missed.
#include <gtest/gtest-spi.h>

#include "metadata/generation_guard.h"
#include "metadata/keys.h"
#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

class RecordedDeletionTest : public IdleClusterFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(start_idle_cluster(8));
    ASSERT_TRUE(run_command(Command::kDetach, *owner));
    ASSERT_TRUE(simulation->run_for(5s));
    full_hosts = {owner, first_peer, second_peer};
    for (const auto& host : cluster->hosts) {
      all_hosts.insert(host.get());
      if (get_role(*host) == proto::ROLE_UNSPECIFIED) unlisted_hosts.insert(host.get());
    }
  }

  void run_only_hosts(const std::set<Host*>& hosts) {
    for (const auto& host : cluster->hosts) {
      hosts.contains(host.get()) ? host->start_daemon() : host->get_process().crash();
    }
  }
  // Empties etcd while nothing runs, and recovers with `hosts`.
  void recover_with_hosts(const std::set<Host*>& hosts) {
    run_only_hosts({});
    stop_placement();
    restore_backup({});
    run_only_hosts(hosts);
    run_recovery(hosts);
  }
  void run_recovery(const std::set<Host*>& hosts) {
    std::set<std::string> absent_hosts;
    for (Host* host : all_hosts) {
      if (!hosts.contains(host)) absent_hosts.insert(host->get_name());
    }
    simulation->get_metadata_loss().accept_volume(volume->record.name());
    ASSERT_TRUE(simulation->get_metadata_loss().run_partial_recovery(absent_hosts));
    ASSERT_TRUE(simulation->run_for(2s));
  }
  KeyValue read_volume_key() const {
    return cluster->environment.etcd.read(metadata::get_volume_key(VolumeId(volume->record.id())));
  }
  void force_deletion() {
    Operator& administrator = simulation->get_operator();
    administrator.force_deletion(*volume);
    ASSERT_TRUE(cluster->run_until([&] { return administrator.get_pending_count() == 0; }, 60s));
    ASSERT_EQ(read_volume_key().revision, 0) << administrator.get_last_status();
  }
  void check_volume_stays_deleted() {
    if (read_volume_key().revision != 0)
      cluster->environment.report_violation("recorded deletion undone");
  }

  bool has_salvage_key() const {
    const std::string key = metadata::get_salvage_key(VolumeId(volume->record.id()));
    return cluster->environment.etcd.read(key).revision != 0;
  }

  // Stops the members' hosts, and records a salvage.
  void salvage_volume(uint64_t missed_write_count, const std::set<Host*>& awaited_hosts = {}) {
    MonitoredVolume salvaged(cluster->environment, volume->record);
    for (Host* host : awaited_hosts)
      salvaged.record.mutable_missing_proof()->add_awaited_hosts(host->get_name());
    const Sequence end(volume->record.last_end());
    run_only_hosts(unlisted_hosts);
    simulation->get_operator().finish_salvage(salvaged, end - missed_write_count);
    EXPECT_TRUE(simulation->run_for(1s));
  }
  // Returns how many full members remain after their hosts have returned.
  ptrdiff_t delete_salvaged_volume() {
    const auto has_replica = [](Host* host) {
      return !host->get_device().get_store()->get_replicas().empty();
    };
    force_deletion();
    EXPECT_FALSE(has_salvage_key());
    run_only_hosts(all_hosts);
    EXPECT_TRUE(simulation->run_for(120s));
    return std::ranges::count_if(full_hosts, has_replica);
  }

  // Records a salvage that has not read a replica on `host`, and lacks earlier writes.
  void record_incomplete_salvage(Host& host) {
    MonitoredVolume salvaged(cluster->environment, volume->record);
    salvaged.record.mutable_missing_proof()->add_awaited_hosts(host.get_name());
    simulation->get_operator().finish_salvage(salvaged, Sequence(volume->record.last_end()));
    ASSERT_TRUE(simulation->run_for(1s));
    ASSERT_TRUE(has_salvage_key());
  }
  void check_deletion_needs_another_salvage() {
    Operator& client = simulation->get_operator();
    client.force_deletion(*volume);
    ASSERT_TRUE(cluster->run_until([&] { return client.get_pending_count() == 0; }, 60s));
    if (read_volume_key().revision == 0) {
      cluster->environment.report_violation("deletion destroyed writes that the salvage lacks");
      return;
    }
    ASSERT_NO_FATAL_FAILURE(record_incomplete_salvage(*first_peer));
    force_deletion();
  }
  void run_epoch_without_writes() {
    ASSERT_TRUE(run_command(Command::kAttach, *owner));
    ASSERT_TRUE(run_command(Command::kDetach, *owner));
    ASSERT_TRUE(simulation->run_for(5s));
  }
  void crash_host(Host& host) {
    host.get_process().crash();
    ASSERT_TRUE(simulation->run_for(8s));
  }

  // No simulated event depends on their order.
  std::set<Host*> all_hosts;
  std::set<Host*> full_hosts;
  std::set<Host*> unlisted_hosts;
};

TEST_P(RecordedDeletionTest, OtherHostsRecordADeletionThatNoMemberAnswers) {
  run_only_hosts(unlisted_hosts);
  ASSERT_NO_FATAL_FAILURE(force_deletion());
  ASSERT_NO_FATAL_FAILURE(recover_with_hosts(all_hosts));
  check_volume_stays_deleted();
}

TEST_P(RecordedDeletionTest, ReturningMembersKeepWritesThatASalvageHasMissed) {
  salvage_volume(/*missed_write_count=*/2);
  if (delete_salvaged_volume() != kCopyCount)
    cluster->environment.report_violation("deletion destroyed writes that the salvage lacks");
}

// Known issue L158: the stores record the deletion, but only etcd records the salvage's end.
TEST_P(RecordedDeletionTest, SalvageProtectsWritesAfterALossOfEtcd) {
  salvage_volume(/*missed_write_count=*/2);
  ASSERT_NO_FATAL_FAILURE(force_deletion());
  ASSERT_NO_FATAL_FAILURE(recover_with_hosts(all_hosts));
  ASSERT_TRUE(simulation->run_for(120s));
  const bool has_copy = std::ranges::any_of(full_hosts, [](Host* host) {
    return !host->get_device().get_store()->get_replicas().empty();
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_copy) << "L158", "L158");
}

TEST_P(RecordedDeletionTest, SalvageProtectsWritesAfterAChangeOfLeader) {
  salvage_volume(/*missed_write_count=*/2);
  stop_placement();
  start_placement();
  ASSERT_TRUE(simulation->run_for(20s));
  if (delete_salvaged_volume() != kCopyCount)
    cluster->environment.report_violation("deletion destroyed writes that the salvage lacks");
}

TEST_P(RecordedDeletionTest, SalvageProtectsWritesFromAConcurrentDeletion) {
  for (Host* host : all_hosts) {
    if (!unlisted_hosts.contains(host))
      get_fabric().block_link(host->get_name(),
                              cluster->placements.at(0)->get_process().get_name());
  }
  Operator& client = simulation->get_operator();
  client.force_deletion(*volume);
  ASSERT_TRUE(simulation->run_for(200ms));  // Its checks wait for the members.
  client.finish_salvage(*volume, Sequence(volume->record.last_end()) - 2);
  ASSERT_TRUE(cluster->run_until([&] { return has_salvage_key(); }, 1s));
  ASSERT_TRUE(cluster->run_until([&] { return client.get_pending_count() == 0; }, 60s));
  ASSERT_EQ(read_volume_key().revision, 0);
  get_fabric().heal_partitions();
  ASSERT_TRUE(simulation->run_for(120s));
  if (owner->get_device().get_store()->get_replicas().empty())
    cluster->environment.report_violation("deletion destroyed writes that the salvage lacks");
}

TEST_P(RecordedDeletionTest, SalvageProtectsWritesInALaterEpoch) {
  MonitoredVolume salvaged(cluster->environment, volume->record);
  salvaged.record.mutable_missing_proof()->add_awaited_hosts(first_peer->get_name());
  ASSERT_NO_FATAL_FAILURE(run_epoch_without_writes());
  ASSERT_GT(volume->record.opened_epoch(), salvaged.record.opened_epoch());
  simulation->get_operator().finish_salvage(salvaged, Sequence(volume->record.last_end()));
  ASSERT_TRUE(simulation->run_for(1s));
  // No member answers, so only the tombstones can protect what the later epoch has copied.
  run_only_hosts(unlisted_hosts);
  if (delete_salvaged_volume() != kCopyCount)
    cluster->environment.report_violation("deletion destroyed writes that the salvage lacks");
}

TEST_P(RecordedDeletionTest, LaterEpochOutdatesAnIncompleteSalvage) {
  ASSERT_NO_FATAL_FAILURE(record_incomplete_salvage(*first_peer));
  ASSERT_NO_FATAL_FAILURE(run_epoch_without_writes());
  check_deletion_needs_another_salvage();
}

TEST_P(RecordedDeletionTest, TemporaryReturnOfAnAwaitedHostOutdatesASalvage) {
  // Unlike a member's return, that of a former member's host opens no epoch.
  Host* host = std::ranges::min(unlisted_hosts, {}, &Host::get_name);
  const uint64_t epoch = volume->record.opened_epoch();
  ASSERT_NO_FATAL_FAILURE(crash_host(*host));
  ASSERT_NO_FATAL_FAILURE(record_incomplete_salvage(*host));
  host->start_daemon();
  ASSERT_TRUE(simulation->run_for(5s));
  ASSERT_NO_FATAL_FAILURE(crash_host(*host));
  ASSERT_EQ(volume->record.opened_epoch(), epoch);
  check_deletion_needs_another_salvage();
}

TEST_P(RecordedDeletionTest, ChangeOfLeaderOutdatesASalvageWithAwaitedHosts) {
  ASSERT_NO_FATAL_FAILURE(record_incomplete_salvage(*first_peer));
  stop_placement();
  start_placement();
  ASSERT_TRUE(simulation->run_for(20s));
  check_deletion_needs_another_salvage();
}

TEST_P(RecordedDeletionTest, HungMembersKeepTheirWritesInsteadOfRefusingADeletion) {
  ASSERT_NO_FATAL_FAILURE(record_incomplete_salvage(*first_peer));
  ASSERT_NO_FATAL_FAILURE(run_epoch_without_writes());
  for (const auto& host : cluster->hosts) {
    host->get_device().get_disk().set_hung(true);
    // As after a failed salvage, a request is pending. An idle store does not notice the hang.
    host->get_device().get_store()->write_checkpoint([](const absl::Status&) {});
  }
  ASSERT_TRUE(simulation->run_for(30s));
  ASSERT_NO_FATAL_FAILURE(force_deletion());
  for (const auto& host : cluster->hosts) host->get_device().get_disk().set_hung(false);
  ASSERT_TRUE(simulation->run_for(120s));
  for (Host* host : full_hosts) EXPECT_EQ(host->get_device().get_store()->get_replicas().size(), 1);
}

TEST_P(RecordedDeletionTest, SilentMemberObeysTheDeletionAfterACompleteSalvageAndARelease) {
  simulation->get_operator().finish_salvage(*volume, Sequence(volume->record.last_end()));
  ASSERT_TRUE(simulation->run_for(1s));
  ASSERT_NO_FATAL_FAILURE(run_epoch_without_writes());
  ASSERT_NO_FATAL_FAILURE(crash_host(*first_peer));
  if (delete_salvaged_volume() != 0)
    cluster->environment.report_violation("recorded deletion undone");
}

TEST_P(RecordedDeletionTest, ReleaseAfterASalvageBlocksNoDeletion) {
  simulation->get_operator().finish_salvage(*volume, Sequence(volume->record.last_end()));
  ASSERT_TRUE(simulation->run_for(1s));
  ASSERT_NO_FATAL_FAILURE(run_epoch_without_writes());
  EXPECT_EQ(delete_salvaged_volume(), 0);
}

TEST_P(RecordedDeletionTest, SalvageLeavesNoKeyAfterAnUnforcedDeletion) {
  Operator& client = simulation->get_operator();
  client.finish_salvage(*volume, Sequence(volume->record.last_end()));
  ASSERT_TRUE(cluster->run_until([&] { return has_salvage_key(); }, 1s));
  ASSERT_TRUE(run_command(Command::kDelete, *owner));
  EXPECT_FALSE(has_salvage_key());
  client.finish_salvage(*volume, Sequence(1));
  ASSERT_TRUE(simulation->run_for(1s));
  EXPECT_FALSE(has_salvage_key());
}

TEST_P(RecordedDeletionTest, AnsweringMemberWithALaterWriteBlocksTheDeletionAfterASalvage) {
  Operator& client = simulation->get_operator();
  client.finish_salvage(*volume, Sequence(volume->record.last_end()) - 2);
  ASSERT_TRUE(simulation->run_for(1s));
  client.force_deletion(*volume);
  ASSERT_TRUE(cluster->run_until([&] { return client.get_pending_count() == 0; }, 60s));
  if (read_volume_key().revision == 0)
    cluster->environment.report_violation("deletion destroyed writes that the salvage lacks");
}

TEST_P(RecordedDeletionTest, UnreadMembersKeepWritesBelowTheEndOfAnIncompleteSalvage) {
  salvage_volume(/*missed_write_count=*/0, {owner, first_peer});
  if (delete_salvaged_volume() < 2)
    cluster->environment.report_violation("deletion destroyed writes that the salvage lacks");
  EXPECT_TRUE(second_peer->get_device().get_store()->get_replicas().empty());
}

TEST_P(RecordedDeletionTest, ReturningMembersObeyTheDeletionOfACompletelySalvagedVolume) {
  salvage_volume(/*missed_write_count=*/0);
  EXPECT_EQ(delete_salvaged_volume(), 0);
}

TEST_P(RecordedDeletionTest, VolumeThatIsDetachedOnlyInARolledBackEtcdIsNotDeleted) {
  const KeyValueService::Backup backup = cluster->environment.etcd.take_backup();
  ASSERT_TRUE(run_command(Command::kAttach, *owner));
  ASSERT_TRUE(simulation->run_for(2s));
  for (Host* host : all_hosts) host->get_key_values().set_reachable(false);
  stop_placement();
  cluster->monitor.ignore_outdated_records();
  restore_backup(backup);
  start_placement();
  ASSERT_TRUE(simulation->run_for(10s));
  ASSERT_FALSE(cluster->monitor.is_metadata_frozen());
  EXPECT_FALSE(run_command(Command::kDelete, *owner));
  if (read_volume_key().revision == 0)
    cluster->environment.report_violation("attached volume deleted");
}

TEST_P(RecordedDeletionTest, LimitSucceedsOnlyIfEveryProofOfTheRecordShowsIt) {
  run_only_hosts({owner, first_peer});
  Operator& client = simulation->get_operator();
  client.limit_volume(*volume, 1000);
  ASSERT_TRUE(cluster->run_until([&] { return client.get_pending_count() == 0; }, 60s));
  if (client.get_last_status().ok())
    cluster->environment.report_violation("a recovery can undo a successful command");
}

TEST_P(RecordedDeletionTest, DeletionSucceedsOnlyIfEveryProofOfTheRecordShowsIt) {
  Operator& client = simulation->get_operator();
  for (Host* host : unlisted_hosts) client.set_draining(host->get_name(), true);
  client.set_draining(second_spare->get_name(), true);
  ASSERT_TRUE(cluster->run_until([&] { return volume->record.members_size() == 4; }, 60s));
  ASSERT_TRUE(simulation->run_for(10s));
  run_only_hosts({owner, first_peer});
  client.send_command(Command::kDelete, *volume, "");
  ASSERT_TRUE(cluster->run_until([&] { return client.get_pending_count() == 0; }, 60s));
  EXPECT_EQ(read_volume_key().revision, 0);
  if (client.get_last_status().ok())
    cluster->environment.report_violation("a recovery can undo a successful command");
}

TEST_P(RecordedDeletionTest, ReturningMemberRecordsTheDeletion) {
  run_only_hosts({});
  ASSERT_NO_FATAL_FAILURE(force_deletion());
  run_only_hosts({first_peer});
  ASSERT_TRUE(simulation->run_for(5s));
  ASSERT_NO_FATAL_FAILURE(recover_with_hosts(all_hosts));
  check_volume_stays_deleted();
}

TEST_P(RecordedDeletionTest, DeletionDoesNotApplyToALaterGenerationWithALowerNumber) {
  StorageSnapshot first_snapshot = first_peer->get_device().take_snapshot();
  StorageSnapshot second_snapshot = second_peer->get_device().take_snapshot();
  std::set<Host*> first_hosts = all_hosts;
  first_hosts.erase(owner);
  ASSERT_NO_FATAL_FAILURE(recover_with_hosts(first_hosts));
  ASSERT_NO_FATAL_FAILURE(recover_with_hosts(first_hosts));
  start_placement();
  ASSERT_TRUE(simulation->run_for(1s));
  ASSERT_NO_FATAL_FAILURE(force_deletion());

  // The other members return with their state from before both recoveries.
  run_only_hosts({});
  restart_from_snapshot(*first_peer, std::move(first_snapshot));
  restart_from_snapshot(*second_peer, std::move(second_snapshot));
  ASSERT_NO_FATAL_FAILURE(recover_with_hosts(full_hosts));
  ASSERT_EQ(metadata::get_generation(Epoch(cluster->monitor.read_record(*volume).epoch())), 1);
  ASSERT_NO_FATAL_FAILURE(run_recovery(full_hosts));  // Flushes the restored record.
  ASSERT_NO_FATAL_FAILURE(recover_with_hosts(all_hosts));
  if (read_volume_key().revision == 0)
    cluster->environment.report_violation("restored volume deleted");
}

TEST_P(RecordedDeletionTest, RolledBackStoreIsKeptInAGenerationWithTheNumberOfItsSeal) {
  StorageSnapshot snapshot = first_peer->get_device().take_snapshot();
  restart_from_snapshot(*first_peer, first_peer->get_device().take_snapshot());
  ASSERT_TRUE(simulation->run_for(2s));
  stop_placement();
  run_only_hosts({});
  restart_from_snapshot(*first_peer, std::move(snapshot));
  ASSERT_TRUE(simulation->run_for(5s));
  ASSERT_NO_FATAL_FAILURE(recover_with_hosts({first_peer}));
  ASSERT_NO_FATAL_FAILURE(recover_with_hosts(unlisted_hosts));
  first_peer->start_daemon();
  ASSERT_TRUE(simulation->run_for(20s));
  if (!first_peer->find_store_failure("has not seen it"))
    cluster->environment.report_violation("store erased that the recovery has not seen");
}

TEST_P(RecordedDeletionTest, RecordOfAMemberThatMissedAnEpochIsUnproven) {
  first_peer->get_process().crash();
  ASSERT_TRUE(run_command(Command::kAttach, *owner));
  ASSERT_TRUE(cluster->run_until(
      [&] { return volume->record.opened_epoch() == volume->record.epoch(); }, 5s));
  ASSERT_NO_FATAL_FAILURE(recover_with_hosts({first_peer}));
  if (!cluster->monitor.read_record(*volume).has_missing_proof())
    cluster->environment.report_violation("outdated record proven");
}

TEST_P(RecordedDeletionTest, IntactStoreWithoutAWatermarkIsKeptDespiteItsSeal) {
  stop_placement();
  first_peer->get_key_values().set_reachable(false);
  ASSERT_NO_FATAL_FAILURE(run_recovery(all_hosts));
  StorageSnapshot hidden_store = restart_from_snapshot(*first_peer, {});
  first_peer->get_key_values().set_reachable(true);
  ASSERT_TRUE(simulation->run_for(5s));
  restart_from_snapshot(*first_peer, std::move(hidden_store));
  ASSERT_TRUE(simulation->run_for(20s));
  if (!first_peer->find_store_failure("has no watermark"))
    cluster->environment.report_violation("store erased without proof");
}

INSTANTIATE_TEST_SUITE_P(Seeds, RecordedDeletionTest, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace remora::sim
