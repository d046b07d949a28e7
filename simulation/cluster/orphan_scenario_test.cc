// Replicas that no volume lists and that have no tombstone.
#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>

#include <sstream>

#include "metadata/encoding.h"
#include "metadata/keys.h"
#include "simulation/cluster/bit_rot.h"
#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

// Longer than the collector's longest delay between two checks.
constexpr Duration kCollectionTimeout = 70s;

class OrphanScenarioTest : public IdleClusterFixture {
 protected:
  // Removes the member on `first_peer` while that host is down.
  void remove_first_peer() {
    first_peer->get_process().crash();
    simulation->get_operator().set_draining(first_peer->get_name(), true);
    ASSERT_TRUE(
        cluster->run_until([&] { return get_role(*first_peer) == proto::ROLE_UNSPECIFIED; }, 60s));
  }

  void start_first_peer_without_tombstone() {
    KeyValueService& etcd = cluster->environment.etcd;
    const auto tombstones =
        etcd.read_prefix(metadata::get_tombstone_prefix(first_peer->get_name()));
    ASSERT_EQ(tombstones.size(), 1);
    ASSERT_TRUE(etcd.execute({.deletes = {tombstones.front().key}}).ok());
    first_peer->start_daemon();
    ASSERT_TRUE(cluster->run_until([&] { return first_peer->is_in_service(); }, 5s));
  }

  bool has_orphan() { return !first_peer->get_device().get_store()->get_replicas().empty(); }
  bool wait_for_collection() {
    return cluster->run_until([&] { return !has_orphan(); }, kCollectionTimeout);
  }
  void expect_orphan_is_kept() {
    if (wait_for_collection())
      cluster->environment.report_violation("orphan deleted without proof");
  }
};

TEST_P(OrphanScenarioTest, OrphanIsKeptUntilThreeListedCopiesAnswer) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  ASSERT_NO_FATAL_FAILURE(remove_first_peer());
  partition_hosts({first_peer}, {second_peer});
  ASSERT_NO_FATAL_FAILURE(start_first_peer_without_tombstone());
  expect_orphan_is_kept();
  reconnect_hosts(*first_peer, *second_peer);
  EXPECT_TRUE(wait_for_collection());
  check_recovery_after_healing();
}

TEST_P(OrphanScenarioTest, OrphanIsKeptWhileTheListedCopiesAreDamaged) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  ASSERT_NO_FATAL_FAILURE(remove_first_peer());
  for (Host* host : {owner, second_peer, spare}) {
    Device& device = host->get_device();
    device.mark_damaged();
    DiskImage& image = device.get_disk().get_image();
    for (const uint64_t offset : list_attested_offsets(image)) image.flip_bit(offset, 0);
  }
  for (Host* host : {owner, second_peer, spare}) {
    Replica& replica = *host->get_device().get_store()->get_replicas().at(0);
    host->get_process().post(0s, [&replica] {
      replica.read_blocks(std::array{BlockIndex(0)}, Sequence(), ReadPriority::kGuest,
                          [](IoError, const BlockData&) {});
    });
    ASSERT_TRUE(cluster->run_until([&] { return !replica.get_damaged_blocks().empty(); }, 5s));
  }
  ASSERT_NO_FATAL_FAILURE(start_first_peer_without_tombstone());
  expect_orphan_is_kept();
}

TEST_P(OrphanScenarioTest, ReplicaOfAnUnknownVolumeIsKeptUntilTwoHostsHaveDeletedTheirs) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  ASSERT_TRUE(run_command(Command::kDetach, *owner));
  first_peer->get_process().crash();
  for (Host* host : {second_peer, spare}) host->get_key_values().set_reachable(false);
  Operator& client = simulation->get_operator();
  client.force_deletion(*volume);
  ASSERT_TRUE(cluster->run_until([&] { return client.get_pending_count() == 0; }, 5s));
  ASSERT_EQ(client.get_last_status(), absl::OkStatus());
  ASSERT_NO_FATAL_FAILURE(start_first_peer_without_tombstone());
  expect_orphan_is_kept();
  second_peer->get_key_values().set_reachable(true);
  EXPECT_TRUE(wait_for_collection());
  check_recovery_after_healing();
}

// A recovery that omits a volume leaves neither its record nor its tombstones.
TEST_P(OrphanScenarioTest, RemovedReplicaIsKeptIfEtcdLacksTheRecordAndTheTombstone) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  ASSERT_NO_FATAL_FAILURE(remove_first_peer());
  partition_hosts({first_peer}, {owner, second_peer, spare});
  first_peer->start_daemon();
  ASSERT_TRUE(simulation->run_for(5s));
  KeyValueService& etcd = cluster->environment.etcd;
  const auto tombstones = etcd.read_prefix(metadata::get_tombstone_prefix(first_peer->get_name()));
  ASSERT_TRUE(etcd.execute({.deletes = {tombstones.at(0).key}}).ok());
  ASSERT_TRUE(run_command(Command::kDetach, *owner));
  ASSERT_TRUE(run_command(Command::kDelete, *owner));
  expect_orphan_is_kept();
  get_fabric().heal_partitions();
  EXPECT_TRUE(wait_for_collection());
}

// A replica with heartbeats is not checked, so the drain's owner must end.
TEST_P(OrphanScenarioTest, ReturningHostsReportAVolumeThatWasOmittedDuringItsDrain) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(7));
  ASSERT_TRUE(run_command(Command::kDetach, *owner));
  // Each host that can own the drain keeps the ended attachment of a guest.
  for (Host* host : {first_peer, second_peer}) {
    ASSERT_TRUE(run_command(Command::kAttach, *host));
    ASSERT_TRUE(run_command(Command::kDetach, *host));
  }
  simulation->get_operator().set_draining(first_peer->get_name(), true);
  ASSERT_TRUE(cluster->run_until(
      [&] {
        return volume->record.attachment().is_internal() &&
               volume->record.opened_epoch() == volume->record.epoch();
      },
      10s));
  stop_placement();
  ASSERT_TRUE(simulation->run_for(1s));
  std::set<std::string> member_hosts;
  for (const proto::Member& member : volume->record.members()) member_hosts.insert(member.host());
  for (const std::string& name : member_hosts) {
    if (name != get_owner().get_name()) cluster->get_host(name).get_process().crash();
  }
  restore_backup({});
  ASSERT_TRUE(simulation->get_metadata_loss().run_partial_recovery(member_hosts));
  ASSERT_TRUE(volume->is_omitted);

  std::ostringstream log;
  const absl::Cleanup restore_logger = [logger = spdlog::default_logger()] {
    spdlog::set_default_logger(logger);
  };
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::ostream_sink_st>(log)));
  for (const std::string& name : member_hosts) cluster->get_host(name).start_daemon();
  ASSERT_TRUE(simulation->run_for(kCollectionTimeout));
  EXPECT_THAT(log.str(), testing::HasSubstr("has a guest here"));
  EXPECT_THAT(log.str(), testing::HasSubstr("etcd has no record of it"));

  start_placement();
  ASSERT_NO_FATAL_FAILURE(recover_metadata());
  EXPECT_TRUE(simulation->check_recovery());
}

// A watch event of a restored etcd, without the key in the current generation.
TEST_P(OrphanScenarioTest, ReplayedTombstoneDeletesNothingAfterARecovery) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  restore_backup({});
  ASSERT_NO_FATAL_FAILURE(recover_metadata());
  ASSERT_TRUE(simulation->run_for(10s));
  Store& store = *first_peer->get_device().get_store();
  const std::string key = metadata::get_tombstone_key(first_peer->get_name(),
                                                      store.get_replicas().at(0)->get_info().id);
  proto::Tombstone tombstone;
  tombstone.set_volume_id(volume->record.id());
  KeyValueService& etcd = cluster->environment.etcd;
  ASSERT_TRUE(etcd.execute({.puts = {{key, metadata::encode_value(tombstone)}}}).ok());
  ASSERT_TRUE(etcd.execute({.deletes = {key}}).ok());
  ASSERT_TRUE(simulation->run_for(5s));
  EXPECT_TRUE(store.get_deleted_replicas().empty());
}

// The daemon has cached the tombstone, because no open store had the replica.
TEST_P(OrphanScenarioTest, TombstoneThatARecoveryHasDroppedDeletesNothingFromAReturningStore) {
  ASSERT_NO_FATAL_FAILURE(start_cluster(4, [](Parameters& parameters) {
    remove_random_delays(parameters);
    parameters.min_device_count = parameters.max_device_count = 2;
  }));
  Host& host = *list_hosts(proto::ROLE_FULL).at(0);
  const proto::Member member =
      *std::ranges::find(volume->record.members(), host.get_name(), &proto::Member::host);
  const ReplicaId id(member.replica_id());
  Device& device = *host.find_device(StoreId(member.store_id()));
  host.get_process().crash();
  device.set_mounted(false);
  host.start_daemon();
  proto::Tombstone tombstone;
  tombstone.set_volume_id(volume->record.id());
  const std::string key = metadata::get_tombstone_key(host.get_name(), id);
  KeyValueService& etcd = cluster->environment.etcd;
  ASSERT_TRUE(etcd.execute({.puts = {{key, metadata::encode_value(tombstone)}}}).ok());
  ASSERT_TRUE(simulation->run_for(20s));
  ASSERT_NE(etcd.read(key).revision, 0);

  stop_placement();  // A repair would delete the replica too.
  restore_backup({});
  simulation->get_metadata_loss().declare_absent(host.get_name());
  simulation->get_metadata_loss().start_recovery();
  ASSERT_TRUE(cluster->run_until(
      [&] { return cluster->environment.counters["command: recover"] > 0; }, 60s));
  ASSERT_TRUE(simulation->run_for(5s));
  device.set_mounted(true);
  ASSERT_TRUE(simulation->run_for(40s));
  ASSERT_TRUE(host.is_in_service());
  EXPECT_NE(device.get_store()->find_replica(id), nullptr);
}

TEST_P(OrphanScenarioTest, RestartDeletesTheReplicaOfAnUnfinishedVolumeMarker) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  const ReplicaId id(volume->record.id());
  Device& device = first_peer->get_device();
  first_peer->get_process().post(0s, [&] {
    device.get_store()
        ->create_replica({id, VolumeId(id.value()), get_chunk_count(kChunkBytes)}, Epoch())
        .flush([](IoError /*error*/) {});
  });
  ASSERT_TRUE(simulation->run_for(1s));
  first_peer->get_process().crash();
  first_peer->start_daemon();
  ASSERT_TRUE(simulation->run_for(2s));
  const std::vector<DeletedReplica> expected{{id, VolumeId(id.value()), 0}};
  EXPECT_EQ(device.get_store()->get_deleted_replicas(), expected);
}

// The forced deletion is refused until the lost hosts are replaced.
TEST_P(OrphanScenarioTest, RevivedVolumeIsDeletedAfterTwoHostsAreLost) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(3));
  const KeyValueService::Backup backup = cluster->environment.etcd.take_backup();
  ASSERT_TRUE(run_command(Command::kDetach, *owner));
  first_peer->get_process().crash();
  ASSERT_TRUE(run_command(Command::kDelete, *owner));
  ASSERT_TRUE(simulation->run_for(1s));
  for (Host* host : {owner, second_peer}) {
    host->get_device().mark_damaged();
    host->lose_host();
  }
  restore_backup(backup);
  first_peer->start_daemon();
  ASSERT_NO_FATAL_FAILURE(recover_metadata());
  ASSERT_EQ(cluster->monitor.list_revived_volumes().size(), 1);
  EXPECT_TRUE(simulation->check_recovery());
}

INSTANTIATE_TEST_SUITE_P(Seed, OrphanScenarioTest, ::testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace remora::sim
