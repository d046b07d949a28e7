// What a host does with the stores that it finds, or does not find, when it starts.
#include "metadata/encoding.h"
#include "metadata/keys.h"
#include "metadata/watermarks.h"
#include "sim/scenario_fixture.h"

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

  // Reads on the host find the corruption, at the latest after a restart has emptied its cache.
  void corrupt_map(Host& host) {
    host.get_process().crash();
    StorageSnapshot snapshot = host.get_device().take_snapshot();
    for (auto& [key, value] : snapshot.map_rows) {
      if (key.starts_with('P')) ++value.back();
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
  EXPECT_GT(count_failed_starts(), 0);
  EXPECT_FALSE(peers[0]->is_in_service());

  // As the error message advises.
  peers[0]->get_process().crash();
  ASSERT_TRUE(cluster->environment.etcd
                  .commit({.deletes = {metadata::get_watermark_key(peers[0]->get_name())}})
                  .ok());
  peers[0]->start_daemon();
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
  EXPECT_GT(count_failed_starts(), 0);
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
                    .commit({.puts = {{metadata::get_watermark_key(host.get_name()),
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

INSTANTIATE_TEST_SUITE_P(Seed, BootScenarioTest, ::testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace remora::sim
