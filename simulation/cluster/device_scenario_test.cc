// Hosts with three devices each, of which single ones fail.
#include <gmock/gmock.h>

#include "metadata/encoding.h"
#include "metadata/keys.h"
#include "metadata/watermarks.h"
#include "simulation/cluster/scenario_fixture.h"

namespace remora::sim {
namespace {

using testing::ElementsAre;

class DeviceScenarioTest : public ScenarioFixture {
 protected:
  void start_hosts(size_t host_count, Duration replacement_delay = 1h) {
    ASSERT_NO_FATAL_FAILURE(start_cluster(host_count, [&](Parameters& parameters) {
      parameters.host_replacement_delay = replacement_delay;
      parameters.min_device_count = parameters.max_device_count = 3;
    }));
    peer = list_hosts(proto::ROLE_FULL).at(0);
    initial_stores = list_member_stores(*peer);
    member_device = &get_member_device(*peer);
    other_device = &peer->get_device(member_device == &peer->get_device(0) ? 1 : 0);
  }

  std::vector<StoreId> list_member_stores(const Host& host) const {
    std::vector<StoreId> ids;
    for (const proto::Member& member : volume->record.members()) {
      if (member.host() == host.get_name()) ids.emplace_back(member.store_id());
    }
    return ids;
  }
  Device& get_member_device(Host& host) {
    return *host.find_device(list_member_stores(host).at(0));
  }

  bool is_in_watermark(const Host& host, StoreId id) {
    const KeyValue entry =
        cluster->environment.etcd.read(metadata::get_watermark_key(host.get_name()));
    return metadata::find_store(metadata::decode_watermark(entry).value(), id.value()) != nullptr;
  }

  static void wipe_device(Device& device) {
    device.mark_damaged();
    device.restore_snapshot({});
  }

  static std::vector<StoreId> list_store_ids(const Host& host) {
    std::vector<StoreId> ids;
    for (const auto& device : host.get_devices())
      ids.push_back(device->get_store()->get_watermark().store_id);
    return ids;
  }

  // After start_hosts(): a host with a full member, other than the owner's, and two of its devices.
  Host* peer = nullptr;
  std::vector<StoreId> initial_stores;  // Of its members.
  Device* member_device = nullptr;
  Device* other_device = nullptr;
};

TEST_P(DeviceScenarioTest, CopyOnAFailedDeviceIsReplacedOnAnotherOfTheSameHost) {
  ASSERT_NO_FATAL_FAILURE(start_hosts(3));
  member_device->set_failure_probability(1);
  ASSERT_TRUE(cluster->run_until(
      [&] {
        return list_member_stores(*peer).size() == 1 && list_member_stores(*peer) != initial_stores;
      },
      60s));
  EXPECT_TRUE(wait_for_write(5s));

  // The tombstone has waited for the failed store.
  peer->get_process().crash();
  member_device->set_failure_probability(0);
  peer->start_daemon();
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(DeviceScenarioTest, CopyOnAMissingDeviceIsReplacedOnlyAfterTheDelay) {
  ASSERT_NO_FATAL_FAILURE(start_hosts(3, 30s));
  peer->get_process().crash();
  member_device->set_mounted(false);
  peer->start_daemon();
  const auto is_replaced = [&] { return list_member_stores(*peer) != initial_stores; };
  EXPECT_FALSE(cluster->run_until(is_replaced, 25s));
  EXPECT_TRUE(cluster->run_until(is_replaced, 30s));
  member_device->set_mounted(true);
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(DeviceScenarioTest, ReplacedDeviceCostsOnlyItsOwnStore) {
  ASSERT_NO_FATAL_FAILURE(start_hosts(3));
  const std::vector<StoreId> old_ids = list_store_ids(*peer);
  peer->get_process().crash();
  wipe_device(*member_device);
  peer->start_daemon();
  ASSERT_TRUE(simulation->check_recovery());
  for (size_t index = 0; index < old_ids.size(); ++index) {
    EXPECT_EQ(list_store_ids(*peer)[index] == old_ids[index],
              &peer->get_device(index) != member_device);
  }
}

TEST_P(DeviceScenarioTest, MissingStoreSurvivesAnotherStoreTakingItsPath) {
  ASSERT_NO_FATAL_FAILURE(start_hosts(4));
  const std::vector<StoreId> old_ids = list_store_ids(*peer);
  member_device->swap_paths(*other_device);
  for (int boot = 0; boot < 2; ++boot) {
    peer->get_process().crash();
    member_device->set_mounted(false);
    peer->start_daemon();
    ASSERT_TRUE(simulation->run_for(20s));
  }
  member_device->set_mounted(true);
  ASSERT_TRUE(simulation->check_recovery());
  EXPECT_EQ(list_store_ids(*peer), old_ids);
  EXPECT_EQ(list_member_stores(*peer), initial_stores);
}

TEST_P(DeviceScenarioTest, StoreIsNotLostWhileAnAbsentMountMayHoldIt) {
  ASSERT_NO_FATAL_FAILURE(start_hosts(4));
  peer->get_process().crash();
  wipe_device(*other_device);
  member_device->swap_paths(*other_device);
  member_device->set_mounted(false);
  peer->start_daemon();
  ASSERT_TRUE(simulation->run_for(20s));
  const bool was_lost = !is_in_watermark(*peer, initial_stores.at(0));
  member_device->set_mounted(true);
  ASSERT_TRUE(simulation->run_for(5s));
  if (was_lost && is_in_watermark(*peer, initial_stores.at(0))) {
    cluster->environment.report_violation("lost store returned to service");
  }
  ASSERT_TRUE(simulation->check_recovery());
  EXPECT_EQ(list_member_stores(*peer), initial_stores);
}

TEST_P(DeviceScenarioTest, StoreIsNotLostWhileItFailsToOpenAtAnotherPath) {
  ASSERT_NO_FATAL_FAILURE(start_hosts(4));
  peer->get_process().crash();
  wipe_device(*other_device);
  member_device->swap_paths(*other_device);
  member_device->set_failure_probability(1);
  peer->start_daemon();
  ASSERT_TRUE(simulation->run_for(20s));
  if (!is_in_watermark(*peer, initial_stores.at(0))) {
    cluster->environment.report_violation("intact store declared lost");
  }
  peer->get_process().crash();
  member_device->set_failure_probability(0);
  peer->start_daemon();
  ASSERT_TRUE(simulation->check_recovery());
  EXPECT_EQ(list_member_stores(*peer), initial_stores);
}

TEST_P(DeviceScenarioTest, TwoLocalMembersWithoutSpaceDoNotRestartEachOther) {
  ASSERT_NO_FATAL_FAILURE(start_hosts(3));
  Host& owner = get_owner();
  Device& device = get_member_device(owner);
  device.set_failure_probability(1);
  ASSERT_TRUE(cluster->run_until([&] { return list_member_stores(owner).size() == 2; }, 60s));
  stop_placement();  // Both members stay listed.
  owner.get_process().crash();
  device.set_failure_probability(0);
  owner.start_daemon();
  ASSERT_TRUE(wait_for_write(10s));
  ASSERT_TRUE(simulation->run_for(1s));
  ASSERT_EQ(list_member_stores(owner).size(), 2);

  // Both accept heartbeats, and refuse the uncommitted write that each heartbeat makes the owner
  // resend.
  for (const auto& each : owner.get_devices()) each->set_full(true);
  owner.get_guests().begin()->second->schedule_request(RequestKind::kWrite, {0, 1});
  ASSERT_TRUE(simulation->run_for(3s));
  for (const auto& each : owner.get_devices()) each->set_full(false);
  start_placement();
  EXPECT_TRUE(simulation->check_recovery());
}

// A store without a replica sees no request, so only the commits can show it the guest's load.
TEST_P(DeviceScenarioTest, CommitsOfAGuestLimitTheCopyRateOfEveryStoreOnItsHost) {
  ASSERT_NO_FATAL_FAILURE(start_cluster(5, [](Parameters& parameters) {
    parameters.min_device_count = parameters.max_device_count = 3;
    parameters.workload.kinds = {RequestKind::kWrite};
    parameters.workload.max_sector_count = kSectorsPerBlock;
  }));
  const auto list_copy_rates = [this](const Host& host) {
    std::vector<uint64_t> rates;
    const auto statistics = fetch_statistics(host);
    for (const auto& store : statistics->stores()) {
      if (store.replica_count() == 0) rates.push_back(store.copy_limit_bytes_per_second());
    }
    return rates;
  };
  const auto [min_rate, max_rate] = cluster->parameters.node.copy_rates;
  EXPECT_THAT(list_copy_rates(get_owner()), ElementsAre(min_rate, min_rate));
  EXPECT_THAT(list_copy_rates(*list_hosts(proto::ROLE_FULL).at(0)),
              ElementsAre(max_rate, max_rate));
}

TEST_P(DeviceScenarioTest, StoreOfAnOmittedDirectoryRejoins) {
  ASSERT_NO_FATAL_FAILURE(start_hosts(4));
  for (const bool is_configured : {false, false, true}) {
    peer->get_process().crash();
    member_device->set_configured(is_configured);
    peer->start_daemon();
    ASSERT_TRUE(simulation->run_for(20s));
    if (!is_in_watermark(*peer, initial_stores.at(0))) {
      cluster->environment.report_violation("intact store declared lost");
    }
  }
  ASSERT_TRUE(simulation->check_recovery());
  EXPECT_EQ(list_member_stores(*peer), initial_stores);
}

TEST_P(DeviceScenarioTest, TombstoneStaysWhileItsStoreMayReturn) {
  ASSERT_NO_FATAL_FAILURE(start_hosts(3, 2s));
  peer->get_process().crash();
  member_device->set_mounted(false);
  peer->start_daemon();
  const std::string prefix = metadata::get_tombstone_prefix(peer->get_name());
  const auto has_tombstone = [&] { return !cluster->environment.etcd.read_prefix(prefix).empty(); };
  ASSERT_TRUE(cluster->run_until(has_tombstone, 120s));
  ASSERT_TRUE(cluster->run_until([&] { return !has_tombstone(); }, 120s));
  if (is_in_watermark(*peer, initial_stores.at(0))) {
    cluster->environment.report_violation("tombstone deleted before its replica");
  }
}

TEST_P(DeviceScenarioTest, MissingStoreThatNoVolumeListsHoldsBackNoTombstone) {
  ASSERT_NO_FATAL_FAILURE(start_hosts(3, 5s));
  peer->get_process().crash();
  member_device->set_mounted(false);
  peer->start_daemon();
  ASSERT_TRUE(
      cluster->run_until([&] { return !is_in_watermark(*peer, initial_stores.at(0)); }, 120s));
  ASSERT_TRUE(simulation->run_for(5s));
  EXPECT_THAT(list_member_stores(*peer), ElementsAre(testing::Ne(initial_stores.at(0))));
  EXPECT_THAT(
      cluster->environment.etcd.read_prefix(metadata::get_tombstone_prefix(peer->get_name())),
      ElementsAre());
  member_device->set_mounted(true);
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(DeviceScenarioTest, TakeoverSurvivesTheLossOfTwoHostsWithThreeMembers) {
  ASSERT_NO_FATAL_FAILURE(start_hosts(3));
  const std::vector<Host*> peers = list_hosts(proto::ROLE_FULL);
  get_member_device(*peers[0]).set_failure_probability(1);
  ASSERT_TRUE(cluster->run_until([&] { return list_member_stores(*peers[0]).size() == 2; }, 60s));
  peers[0]->get_process().crash();
  get_owner().get_process().crash();
  for (Host* host : {peers[0], &get_owner()}) {
    for (const auto& device : host->get_devices()) {
      device->mark_damaged();
      device->set_failure_probability(0);
    }
    host->replace_host();
  }
  EXPECT_TRUE(simulation->check_recovery());
}

INSTANTIATE_TEST_SUITE_P(Seed, DeviceScenarioTest, ::testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace remora::sim
