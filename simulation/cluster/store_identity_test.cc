// The evidence that a store needs to serve again, and that its format needs.
#include "metadata/keys.h"
#include "simulation/cluster/scenario_fixture.h"

namespace remora::sim {
namespace {

class StoreIdentityTest : public ScenarioFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(start_cluster(3));
    peer = list_hosts(proto::ROLE_FULL).at(0);
  }

  void crash_hosts() {
    for (const auto& host : cluster->hosts) host->get_process().crash();
  }
  // Returns what the device held.
  StorageSnapshot boot_from_snapshot(Host& host, StorageSnapshot snapshot) {
    StorageSnapshot previous = restart_from_snapshot(host, std::move(snapshot));
    EXPECT_TRUE(simulation->run_for(15s));
    return previous;
  }
  absl::Status run_store_command(const rpc::Method<proto::StoreRequest, proto::Empty>& method,
                                 bool is_forced) {
    Operator& administrator = simulation->get_operator();
    administrator.send_store_command(method, peer->get_name(), peer->get_device().get_path(),
                                     is_forced);
    EXPECT_TRUE(cluster->run_until([&] { return administrator.get_pending_count() == 0; }, 90s));
    return administrator.get_last_status();
  }

  Host* peer = nullptr;
};

TEST_P(StoreIdentityTest, LostStoreThatWasRolledBackIsReadmittedOnlyWithForce) {
  StorageSnapshot old_store = peer->get_device().take_snapshot();
  ASSERT_TRUE(simulation->run_for(25s));
  crash_hosts();
  boot_from_snapshot(*peer, {});
  boot_from_snapshot(*peer, std::move(old_store));
  EXPECT_TRUE(peer->find_store_failure("was rolled back"));
  EXPECT_TRUE(absl::IsFailedPrecondition(run_store_command(rpc::kReadmitStore, false)));
}

TEST_P(StoreIdentityTest, DiscardThatHasFailedDoesNotRunLater) {
  crash_hosts();
  boot_from_snapshot(*peer, boot_from_snapshot(*peer, {}));
  ASSERT_TRUE(peer->find_store_failure("last copy"));
  peer->get_process().pause();
  ASSERT_FALSE(run_store_command(rpc::kDiscardStore, /*is_forced=*/true).ok());
  peer->get_process().resume();
  ASSERT_TRUE(simulation->run_for(15s));
  EXPECT_TRUE(peer->find_store_failure("last copy"));
}

TEST_P(StoreIdentityTest, StoreIsKeptIfTheOnlyOtherCopyIsOlder) {
  Host& other_peer = *list_hosts(proto::ROLE_FULL).at(1);
  StorageSnapshot older_store = peer->get_device().take_snapshot();
  ASSERT_TRUE(simulation->run_for(10s));
  StorageSnapshot newer_store = other_peer.get_device().take_snapshot();
  ASSERT_TRUE(simulation->run_for(25s));
  crash_hosts();
  boot_from_snapshot(*peer, std::move(older_store));
  boot_from_snapshot(other_peer, std::move(newer_store));
  ASSERT_EQ(run_store_command(rpc::kReadmitStore, /*is_forced=*/true), absl::OkStatus());
  ASSERT_TRUE(simulation->run_for(15s));
  EXPECT_TRUE(other_peer.find_store_failure("complete only through"));
}

TEST_P(StoreIdentityTest, StoreFromAnotherGenerationWithTheSameNumberFreezesTheMetadata) {
  KeyValueService& etcd = cluster->environment.etcd;
  const auto read_generation = [&] {
    return metadata::decode_generation(etcd.read(metadata::kGenerationKey)).record;
  };
  restore_backup({});
  ASSERT_NO_FATAL_FAILURE(recover_metadata());
  ASSERT_TRUE(simulation->run_for(15s));
  crash_hosts();
  stop_placement();

  // Every revision is as high as the store expects.
  KeyValueService::Backup backup = etcd.take_backup();
  proto::Generation generation = read_generation();
  generation.set_id(generation.id() + 1);
  std::ranges::find(backup.entries, metadata::kGenerationKey, &KeyValue::key)->value =
      metadata::encode_value(generation);
  restore_backup(backup);
  peer->start_daemon();
  ASSERT_TRUE(simulation->run_for(10s));
  EXPECT_TRUE(read_generation().is_frozen());

  restart_cluster();
  ASSERT_NO_FATAL_FAILURE(recover_metadata());
  EXPECT_TRUE(simulation->check_recovery());
}

INSTANTIATE_TEST_SUITE_P(Seed, StoreIdentityTest, ::testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace remora::sim
