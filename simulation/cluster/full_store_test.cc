// A volume that has outgrown two of its stores frees one of them.
#include <gtest/gtest-spi.h>

#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

using FullStoreTest = IdleClusterFixture;

TEST_P(FullStoreTest, IncompleteCopyIsRemovedAlthoughOnlyTwoOthersAreComplete) {
  ASSERT_NO_FATAL_FAILURE(start_cluster(5, [](Parameters& parameters) {
    remove_random_delays(parameters);
    parameters.host_replacement_delay = 20s;
  }));
  cluster->parameters.workload.is_running = false;
  ASSERT_TRUE(simulation->poll_until_resolved([&] { return describe_divergence(*cluster); }));
  const std::vector<Host*> full_hosts = list_hosts(proto::ROLE_FULL);
  // A draining host takes a spare while writes wait, but no copy.
  const std::string target = list_hosts(proto::ROLE_SPARE).at(0)->get_name();
  Operator& client = simulation->get_operator();
  client.set_draining(list_hosts(proto::ROLE_SPARE).at(1)->get_name(), true);
  client.set_draining(target, true);
  ASSERT_TRUE(simulation->run_for(2s));
  for (Host* host : full_hosts) host->get_device().set_full(true);
  ASSERT_TRUE(simulation->run_for(3s));
  ASSERT_TRUE(run_request(get_owner(), RequestKind::kWrite, 5s));
  client.set_draining(target, false);

  const auto is_removed = [&](const Host* host) {
    return get_role(*host) == proto::ROLE_UNSPECIFIED;
  };
  EXPECT_TRUE(cluster->run_until([&] { return std::ranges::any_of(full_hosts, is_removed); }, 60s));
  ASSERT_TRUE(simulation->run_for(30s));
  EXPECT_EQ(std::ranges::count_if(full_hosts, is_removed), 1);
  for (const auto& host : cluster->hosts) host->get_device().set_full(false);
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(FullStoreTest, OtherIncompleteCopyIsRemovedIfTheFirstHoldsAThirdCopy) {
  ASSERT_NO_FATAL_FAILURE(start_cluster(5, [](Parameters& parameters) {
    remove_random_delays(parameters);
    parameters.host_replacement_delay = 20s;
  }));
  cluster->parameters.workload.is_running = false;
  ASSERT_TRUE(simulation->poll_until_resolved([&] { return describe_divergence(*cluster); }));
  std::vector<Host*> full_hosts = list_hosts(proto::ROLE_FULL);
  // The planner proposes the lowest replica id first.
  std::ranges::sort(full_hosts, std::greater(), [&](const Host* host) {
    return std::ranges::find(volume->record.members(), host->get_name(), &proto::Member::host)
        ->replica_id();
  });
  Operator& client = simulation->get_operator();
  for (const Host* host : list_hosts(proto::ROLE_SPARE))
    client.set_draining(host->get_name(), true);
  ASSERT_TRUE(simulation->run_for(2s));
  // The first write is on the owner, full_hosts[1] and `target`.
  const Host* target = nullptr;
  for (Host* host : full_hosts) {
    host->get_device().set_full(true);
    ASSERT_TRUE(simulation->run_for(4s));
    ASSERT_TRUE(run_request(get_owner(), RequestKind::kWrite, 5s));
    if (target == nullptr) target = list_hosts(proto::ROLE_SPARE).at(0);
  }
  ASSERT_TRUE(simulation->run_for(21s));  // Unlike a move, a repair names no copy that it replaces.
  client.set_draining(target->get_name(), false);
  EXPECT_TRUE(
      cluster->run_until([&] { return get_role(*full_hosts[0]) == proto::ROLE_UNSPECIFIED; }, 60s));
}

TEST_P(FullStoreTest, WritesThatOnlySparesHoldAreReadable) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(6));
  const SectorRange window = volume->data.get_windows().at(0);
  Guest& guest = *cluster->find_guest(*volume);
  guest.schedule_request(RequestKind::kWrite, window);
  // A draining host takes a spare while writes wait, but no copy.
  for (const auto& host : cluster->hosts) {
    if (get_role(*host) != proto::ROLE_FULL)
      simulation->get_operator().set_draining(host->get_name(), true);
  }
  ASSERT_TRUE(simulation->run_for(2s));
  for (Host* host : {owner, first_peer, second_peer}) host->get_device().set_full(true);
  ASSERT_TRUE(simulation->run_for(3s));
  ASSERT_TRUE(run_request(*owner, RequestKind::kWrite, 10s));
  // The rest of the window is only on the full members, and a partial write has to read its block.
  for (const auto& [kind, sectors] : {std::pair(RequestKind::kRead, window),
                                      {RequestKind::kGetExtents, window},
                                      {RequestKind::kWrite, {0, 1}},
                                      {RequestKind::kWriteZeroes, {0, kSectorsPerBlock}},
                                      {RequestKind::kRead, window}}) {
    guest.schedule_request(kind, sectors);
    ASSERT_TRUE(simulation->run_for(1s));
    ASSERT_TRUE(guest.is_idle());
  }
  for (const auto& host : cluster->hosts) host->get_device().set_full(false);
  EXPECT_TRUE(simulation->check_recovery());
}

// Known issue G156: the new member resumes the writes, which then take the space of its fill.
TEST_P(FullStoreTest, RepairBesideAFullStoreKeepsThreeCompleteCopies) {
  ASSERT_NO_FATAL_FAILURE(start_cluster(3, [](Parameters& parameters) {
    remove_random_delays(parameters);
    parameters.min_device_count = parameters.max_device_count = 2;
    parameters.host_replacement_delay = 20s;
    parameters.max_initial_chunk_count = 20;  // The first slice of a fill does not wait.
    parameters.disk_bytes = 1024 * parameters.store.segment_bytes;
    parameters.node.copy_rates = {16 * kKiB, 16 * kKiB};
  }));
  cluster->parameters.workload.is_running = false;
  ASSERT_TRUE(simulation->poll_until_resolved([&] { return describe_divergence(*cluster); }));
  for (const SectorRange& window : volume->data.get_windows(volume->record.size_bytes()))
    cluster->find_guest(*volume)->schedule_request(RequestKind::kWrite, window);
  ASSERT_TRUE(simulation->run_for(5s));
  Host& host = *list_hosts(proto::ROLE_FULL).at(0);
  const auto member =
      std::ranges::find(volume->record.members(), host.get_name(), &proto::Member::host);
  host.find_device(StoreId(member->store_id()))->set_full(true);
  ASSERT_TRUE(simulation->run_for(3s));
  ASSERT_TRUE(has_three_complete_copies(*cluster, *volume));

  ASSERT_TRUE(run_request(get_owner(), RequestKind::kWrite, 60s));
  for (const auto& device : host.get_devices()) device->set_full(true);
  const bool is_repaired =
      cluster->run_until([&] { return has_three_complete_copies(*cluster, *volume); }, 120s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_repaired) << "G156", "G156");
}

INSTANTIATE_TEST_SUITE_P(Seed, FullStoreTest, ::testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace remora::sim
