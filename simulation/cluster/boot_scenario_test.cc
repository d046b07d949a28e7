// What a host does with the stores that it finds, or does not find, when it starts.
#include "metadata/encoding.h"
#include "metadata/keys.h"
#include "metadata/watermarks.h"
#include "simulation/cluster/scenario_fixture.h"

namespace remora::sim {
namespace {

class BootScenarioTest : public ScenarioFixture {
 protected:
  // With three hosts, no member can be replaced elsewhere.
  void start_three_hosts() {
    ASSERT_NO_FATAL_FAILURE(start_cluster(3));
    ASSERT_TRUE(simulation->run_for(15s));  // The watermarks are written.
    peers = list_hosts(proto::ROLE_FULL);
    ASSERT_EQ(peers.size(), 2);
  }

  static StoreId get_store_id(Host& host) {
    const Store* store = host.get_device().get_store();
    return store == nullptr ? StoreId() : store->get_watermark().store_id;
  }

  // Returns what the device held.
  StorageSnapshot boot_from_snapshot(Host& host, StorageSnapshot snapshot) {
    StorageSnapshot previous = restart_from_snapshot(host, std::move(snapshot));
    EXPECT_TRUE(simulation->run_for(3s));
    return previous;
  }

  uint64_t count_failed_starts() { return cluster->environment.counters["host: start failed"]; }

  absl::Status run_store_command(const rpc::Method<proto::StoreRequest, proto::Empty>& method,
                                 Host& host, bool is_forced = false) {
    Operator& administrator = simulation->get_operator();
    administrator.send_store_command(method, host.get_name(), host.get_device().get_path(),
                                     is_forced);
    EXPECT_TRUE(cluster->run_until([&] { return administrator.get_pending_count() == 0; }, 60s));
    return administrator.get_last_status();
  }

  void expect_store_is_kept(Host& host, const std::string& reason) {
    ASSERT_TRUE(simulation->run_for(20s));
    if (!host.find_store_failure(reason)) {
      cluster->environment.report_violation("store erased without proof: host={}", host.get_name());
    }
  }

  // Restores `backup` while nothing runs, and starts only `host`.
  void expect_rollback_is_noticed(Host& host, const KeyValueService::Backup& backup,
                                  StorageSnapshot snapshot) {
    stop_placement();
    for (const auto& each : cluster->hosts) each->get_process().crash();
    restore_backup(backup);
    boot_from_snapshot(host, std::move(snapshot));
    const KeyValue entry = cluster->environment.etcd.read(metadata::kGenerationKey);
    if (!metadata::decode_generation(entry).record.is_frozen()) {
      cluster->environment.report_violation("rollback of etcd not noticed");
    }
  }

  void drain_host(Host& host) {
    simulation->get_operator().set_draining(host.get_name(), true);
    ASSERT_TRUE(cluster->run_until(
        [&] { return host.get_device().get_store()->get_replicas().empty(); }, 120s));
    ASSERT_TRUE(simulation->run_for(5s));
  }

  // Reads on the host find the corruption, at the latest after a restart has emptied its cache.
  void corrupt_map(Host& host) {
    host.get_process().crash();
    StorageSnapshot snapshot = host.get_device().take_snapshot();
    for (auto& [key, value] : snapshot.map_rows) {
      if (key.starts_with(SimulatedMapState::kPageBlockPrefix)) ++value.back();
    }
    restart_from_snapshot(host, std::move(snapshot));
    ASSERT_TRUE(cluster->run_until([&] { return is_corrupt(host); }, 60s));
  }

  // Returns the intact store.
  StorageSnapshot restart_with_damaged_checkpoint(Host& host) {
    host.get_process().crash();
    StorageSnapshot snapshot = host.get_device().take_snapshot();
    for (auto& [key, value] : snapshot.map_rows) ++value.back();
    return boot_from_snapshot(host, std::move(snapshot));
  }

  static bool is_corrupt(Host& host) {
    const Store* store = host.get_device().get_store();
    return store != nullptr && absl::IsDataLoss(store->get_health());
  }

  std::vector<Host*> peers;
};

TEST_P(BootScenarioTest, ReplacedStoreIsErasedIfTwoOtherCopiesRemain) {
  ASSERT_NO_FATAL_FAILURE(start_three_hosts());
  stop_placement();
  const StoreId old_id = get_store_id(*peers[0]);
  boot_from_snapshot(*peers[0], boot_from_snapshot(*peers[0], {}));
  EXPECT_EQ(count_failed_starts(), 0);
  EXPECT_TRUE(peers[0]->is_in_service());
  EXPECT_NE(get_store_id(*peers[0]), old_id);
}

TEST_P(BootScenarioTest, ReplacedStoreIsKeptIfOnlyOneOtherCopyRemains) {
  ASSERT_NO_FATAL_FAILURE(start_three_hosts());
  stop_placement();
  const StoreId old_id = get_store_id(*peers[0]);
  StorageSnapshot old_store = boot_from_snapshot(*peers[0], {});
  boot_from_snapshot(*peers[1], {});
  boot_from_snapshot(*peers[0], std::move(old_store));
  expect_store_is_kept(*peers[0], "last copy");
  EXPECT_FALSE(peers[0]->is_in_service());

  get_owner().get_process().crash();  // It would repair the volume.
  start_placement();
  ASSERT_TRUE(simulation->run_for(10s));
  EXPECT_EQ(run_store_command(rpc::kReadmitStore, *peers[0]), absl::OkStatus());
  ASSERT_TRUE(cluster->run_until([&] { return peers[0]->is_in_service(); }, 5s));
  EXPECT_EQ(get_store_id(*peers[0]), old_id);
  EXPECT_EQ(peers[0]->get_device().get_store()->get_replicas().size(), 1);
}

TEST_P(BootScenarioTest, RolledBackStoreIsErasedOnlyIfAnotherCopyRemains) {
  ASSERT_NO_FATAL_FAILURE(start_three_hosts());
  Host& owner = get_owner();
  const StoreId old_id = get_store_id(*peers[0]);
  std::array snapshots{peers[0]->get_device().take_snapshot(), owner.get_device().take_snapshot()};
  ASSERT_TRUE(simulation->run_for(15s));
  stop_placement();
  boot_from_snapshot(*peers[1], {});
  boot_from_snapshot(*peers[0], std::move(snapshots[0]));
  EXPECT_TRUE(peers[0]->is_in_service());
  EXPECT_NE(get_store_id(*peers[0]), old_id);
  EXPECT_EQ(count_failed_starts(), 0);

  cluster->parameters.workload.is_running = false;
  boot_from_snapshot(owner, std::move(snapshots[1]));
  expect_store_is_kept(owner, "last copy");
  EXPECT_FALSE(owner.is_in_service());
}

TEST_P(BootScenarioTest, EraseCheckOutlastsTheWatermarksThatARecoveryDeletes) {
  constexpr Duration kEtcdLatency = 10ms;  // One way.
  ASSERT_NO_FATAL_FAILURE(start_three_hosts());
  Host& host = *peers[0];
  host.get_key_values().get_options() = {.latency = {kEtcdLatency, kEtcdLatency}};
  const StoreId old_id = get_store_id(host);
  StorageSnapshot snapshot = host.get_device().take_snapshot();
  ASSERT_TRUE(simulation->run_for(15s));
  restart_from_snapshot(host, std::move(snapshot));

  // One round trip after the store has opened, its erase check starts. That waits for the recovery.
  ASSERT_TRUE(cluster->run_until([&] { return get_store_id(host) == old_id; }, 5s));
  ASSERT_TRUE(simulation->run_for(4 * kEtcdLatency - 1ms));
  const auto set_etcd_reachable = [&](bool is_reachable) {
    for (const auto& each : cluster->hosts) each->get_key_values().set_reachable(is_reachable);
  };
  set_etcd_reachable(false);
  restore_backup(cluster->environment.etcd.take_backup());
  ASSERT_NO_FATAL_FAILURE(recover_metadata());
  host.get_key_values().set_reachable(true);
  ASSERT_TRUE(simulation->run_for(5s));
  set_etcd_reachable(true);

  ASSERT_TRUE(simulation->run_for(10s));
  EXPECT_EQ(count_failed_starts(), 0);
  EXPECT_TRUE(host.is_in_service());
  EXPECT_NE(get_store_id(host), old_id);
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(BootScenarioTest, StoreOfAVersionOneWatermarkIsCheckedAgainstIt) {
  ASSERT_NO_FATAL_FAILURE(start_three_hosts());
  Host& host = *peers[0];
  const StoreId old_id = get_store_id(host);
  for (const uint64_t added_position : {0, 1000}) {
    const StoreWatermark stored = host.get_device().get_store()->get_watermark();
    host.get_process().crash();
    ASSERT_TRUE(simulation->run_for(1s));
    proto::StoreWatermark watermark;
    watermark.set_store_id(stored.store_id.value());
    watermark.set_boot_count(stored.boot_count);
    watermark.set_log_position(stored.log_position + added_position);
    ASSERT_TRUE(cluster->environment.etcd
                    .execute({.puts = {{metadata::get_watermark_key(host.get_name()),
                                        metadata::encode_value(watermark)}}})
                    .ok());
    boot_from_snapshot(host, host.get_device().take_snapshot());
    EXPECT_EQ(get_store_id(host) == old_id, added_position == 0);
  }
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(BootScenarioTest, OwnerServesWithoutItsMountAndKeepsItsStore) {
  ASSERT_NO_FATAL_FAILURE(start_cluster(4));
  Host& owner = get_owner();
  const StoreId store_id = get_store_id(owner);
  owner.get_process().crash();
  owner.get_device().set_mounted(false);
  owner.start_daemon();
  EXPECT_TRUE(wait_for_write(5s));
  ASSERT_TRUE(simulation->run_for(30s));
  owner.get_device().set_mounted(true);
  EXPECT_TRUE(simulation->check_recovery());
  EXPECT_EQ(get_store_id(owner), store_id);
}

TEST_P(BootScenarioTest, CorruptStoreIsFormattedAndRefilledWithoutARestart) {
  ASSERT_NO_FATAL_FAILURE(start_three_hosts());
  ASSERT_NO_FATAL_FAILURE(corrupt_map(*peers[0]));
  EXPECT_TRUE(wait_for_write(30s));
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(BootScenarioTest, CorruptStoreIsKeptWhileAnotherCopyDoesNotAnswer) {
  ASSERT_NO_FATAL_FAILURE(start_three_hosts());
  cluster->environment.fabric.block_link(peers[0]->get_name(), peers[1]->get_name());
  ASSERT_NO_FATAL_FAILURE(corrupt_map(*peers[0]));
  EXPECT_FALSE(cluster->run_until([&] { return !is_corrupt(*peers[0]); }, 60s));
  cluster->environment.fabric.heal_partitions();
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(BootScenarioTest, DamagedStoresAreFormattedOnlyOnceAnotherCopyAnswers) {
  ASSERT_NO_FATAL_FAILURE(start_three_hosts());
  Host& owner = get_owner();
  for (Host* peer : peers) {
    peer->get_process().crash();
    peer->get_device().set_mounted(false);
  }
  StorageSnapshot intact_store = restart_with_damaged_checkpoint(owner);
  for (Host* peer : peers) {
    peer->get_device().set_mounted(true);
    restart_with_damaged_checkpoint(*peer);
  }
  const auto damaged_rows = peers[0]->get_device().take_snapshot().map_rows;
  ASSERT_TRUE(simulation->run_for(60s));
  for (const auto& host : cluster->hosts) ASSERT_EQ(get_store_id(*host), StoreId());
  EXPECT_EQ(peers[0]->get_device().take_snapshot().map_rows, damaged_rows);

  boot_from_snapshot(owner, std::move(intact_store));
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(BootScenarioTest, DamagedStoresAreKeptWhileOnlyAnOutdatedCopyAnswers) {
  ASSERT_NO_FATAL_FAILURE(start_cluster(4));
  peers = list_hosts(proto::ROLE_FULL);
  const std::vector<Host*> current_hosts{&get_owner(), peers.at(1),
                                         list_hosts(proto::ROLE_SPARE).at(0)};
  peers[0]->get_process().crash();
  ASSERT_TRUE(simulation->run_for(15s));
  for (Host* host : current_hosts) host->get_process().crash();
  for (Host* host : current_hosts) restart_with_damaged_checkpoint(*host);
  peers[0]->start_daemon();
  ASSERT_TRUE(simulation->run_for(60s));
  ASSERT_TRUE(peers[0]->is_in_service());
  for (Host* host : current_hosts) EXPECT_EQ(get_store_id(*host), StoreId());
}

// A corrupt store cannot record the recovery's seal, so it looks like one that the recovery missed.
TEST_P(BootScenarioTest, FormatOfACorruptStoreResumesAfterARecoveryAndACrash) {
  ASSERT_NO_FATAL_FAILURE(start_three_hosts());
  Host& host = *peers[0];
  cluster->environment.fabric.block_link(host.get_name(), peers[1]->get_name());
  ASSERT_NO_FATAL_FAILURE(corrupt_map(host));
  restore_backup({});
  ASSERT_NO_FATAL_FAILURE(recover_metadata());
  ASSERT_TRUE(simulation->run_for(5s));
  cluster->environment.fabric.heal_partitions();

  const auto is_store_discarded = [&, key = metadata::get_watermark_key(host.get_name())] {
    return metadata::decode_watermark(cluster->environment.etcd.read(key))->stores().empty();
  };
  ASSERT_FALSE(is_store_discarded());
  ASSERT_TRUE(cluster->run_until(is_store_discarded, 60s));
  host.get_process().crash();
  host.start_daemon();
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(BootScenarioTest, MemberThatIsDownIsNoCopyOfARolledBackStore) {
  ASSERT_NO_FATAL_FAILURE(start_three_hosts());
  StorageSnapshot snapshot = peers[0]->get_device().take_snapshot();
  ASSERT_TRUE(simulation->run_for(15s));
  for (const auto& host : cluster->hosts) host->get_process().crash();
  boot_from_snapshot(*peers[0], std::move(snapshot));
  if (peers[0]->is_in_service()) cluster->environment.report_violation("rolled-back store serves");
  ASSERT_NO_FATAL_FAILURE(expect_store_is_kept(*peers[0], "last copy"));
  for (const auto& method : {rpc::kDiscardStore, rpc::kReadmitStore}) {
    EXPECT_EQ(run_store_command(method, *peers[0]).code(), absl::StatusCode::kFailedPrecondition);
  }
  restart_cluster();
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(BootScenarioTest, LastCopiesSurviveTheAbsenceOfTheirMaps) {
  ASSERT_NO_FATAL_FAILURE(start_three_hosts());
  std::vector<StorageSnapshot> intact_stores;
  for (const auto& host : cluster->hosts) host->get_process().crash();
  for (const auto& host : cluster->hosts) {
    StorageSnapshot snapshot = host->get_device().take_snapshot();
    snapshot.map_rows.clear();
    intact_stores.push_back(boot_from_snapshot(*host, std::move(snapshot)));
  }
  for (const auto& host : cluster->hosts) {
    ASSERT_NO_FATAL_FAILURE(expect_store_is_kept(*host, "last copy"));
  }
  for (size_t index = 0; index < intact_stores.size(); ++index) {
    Device& device = cluster->hosts[index]->get_device();
    intact_stores[index].image = device.take_snapshot().image;
    device.restore_snapshot(intact_stores[index]);
  }
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(BootScenarioTest, DamagedStoreThatTheRecoveryDidNotSeeIsKept) {
  ASSERT_NO_FATAL_FAILURE(start_three_hosts());
  restore_backup({});
  restart_with_damaged_checkpoint(*peers[0]);
  ASSERT_NO_FATAL_FAILURE(recover_metadata());
  ASSERT_NO_FATAL_FAILURE(expect_store_is_kept(*peers[0], "has not seen it"));
  EXPECT_TRUE(absl::IsFailedPrecondition(run_store_command(rpc::kDiscardStore, *peers[0])));
  EXPECT_EQ(run_store_command(rpc::kDiscardStore, *peers[0], /*is_forced=*/true), absl::OkStatus());
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(BootScenarioTest, DamagedStoreNoticesARollbackOfEtcd) {
  ASSERT_NO_FATAL_FAILURE(start_three_hosts());
  const KeyValueService::Backup backup = cluster->environment.etcd.take_backup();
  restart_cluster();
  ASSERT_TRUE(simulation->run_for(5s));
  StorageSnapshot snapshot = peers[0]->get_device().take_snapshot();
  snapshot.map_rows.clear();
  expect_rollback_is_noticed(*peers[0], backup, std::move(snapshot));
  expect_store_is_kept(*peers[0], "the store is damaged");
}

TEST_P(BootScenarioTest, StoreNoticesARollbackOfEtcdFromItsRecords) {
  ASSERT_NO_FATAL_FAILURE(start_three_hosts());
  const KeyValueService::Backup backup = cluster->environment.etcd.take_backup();
  restart_cluster();
  ASSERT_TRUE(wait_for_write(20s));
  StorageSnapshot snapshot = peers[0]->get_device().take_snapshot();
  snapshot.label.watermark_revision = 0;
  expect_rollback_is_noticed(*peers[0], backup, std::move(snapshot));
}

TEST_P(BootScenarioTest, StoreWithoutReplicasNoticesARollbackOfEtcdFromItsDeletions) {
  ASSERT_NO_FATAL_FAILURE(start_cluster(5));
  Host& host = *list_hosts(proto::ROLE_FULL).at(0);
  const KeyValueService::Backup backup = cluster->environment.etcd.take_backup();
  ASSERT_NO_FATAL_FAILURE(drain_host(host));
  StorageSnapshot snapshot = host.get_device().take_snapshot();
  snapshot.label.watermark_revision = 0;  // As after a crash that follows the deletion at once.
  expect_rollback_is_noticed(host, backup, std::move(snapshot));
}

TEST_P(BootScenarioTest, FormattedStoreNoticesARollbackOfEtcd) {
  ASSERT_NO_FATAL_FAILURE(start_cluster(5));
  Host& host = *list_hosts(proto::ROLE_FULL).at(0);
  const KeyValueService::Backup backup = cluster->environment.etcd.take_backup();
  ASSERT_NO_FATAL_FAILURE(drain_host(host));
  restart_with_damaged_checkpoint(host);
  ASSERT_TRUE(cluster->run_until([&] { return host.is_in_service(); }, 20s));
  ASSERT_TRUE(host.get_device().get_store()->get_deleted_replicas().empty());
  expect_rollback_is_noticed(host, backup, host.get_device().take_snapshot());
}

TEST_P(BootScenarioTest, DiscardingAnUnreadableStoreEndsTheWaitOfATakeover) {
  ASSERT_NO_FATAL_FAILURE(start_cluster(4));
  Host& peer = *list_hosts(proto::ROLE_FULL).at(0);
  for (const auto& host : cluster->hosts) host->get_process().crash(CrashKind::kPowerLoss);
  restart_from_snapshot(*list_hosts(proto::ROLE_SPARE).at(0), {});
  peer.get_device().mark_damaged();
  peer.get_device().get_disk().get_options().read_failure_probability = 1;
  const uint64_t epoch = volume->record.epoch();
  const auto is_opened = [&] { return volume->record.opened_epoch() > epoch; };
  restart_cluster();
  EXPECT_FALSE(cluster->run_until(is_opened, 30s));
  EXPECT_EQ(run_store_command(rpc::kDiscardStore, peer), absl::OkStatus());
  EXPECT_TRUE(cluster->run_until(is_opened, 30s));

  peer.get_process().crash();
  peer.get_device().get_disk().get_options().read_failure_probability = 0;
  peer.start_daemon();
  EXPECT_TRUE(simulation->check_recovery());
}

INSTANTIATE_TEST_SUITE_P(Seed, BootScenarioTest, ::testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace remora::sim
