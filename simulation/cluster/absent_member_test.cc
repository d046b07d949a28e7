// When the placement service stops waiting for a member that is offline.
#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

constexpr Duration kReplacementDelay = 10s;

class AbsentMemberTest : public IdleClusterFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(start_cluster(6, [](Parameters& parameters) {
      remove_random_delays(parameters);
      parameters.placement_count = 1;
      parameters.host_replacement_delay = kReplacementDelay;
      parameters.node.copy_rates = {256 * kMiB, 256 * kMiB};
    }));
    cluster->parameters.workload.is_running = false;
    ASSERT_TRUE(simulation->poll_until_resolved([&] { return describe_divergence(*cluster); }));
    owner = &get_owner();
    first_peer = list_hosts(proto::ROLE_FULL).at(0);
    second_peer = list_hosts(proto::ROLE_FULL).at(1);
    spare = list_hosts(proto::ROLE_SPARE).at(0);
  }

  void stop_with_grant(Host& host) {
    simulation->get_operator().start_maintenance(host.get_name());
    ASSERT_TRUE(simulation->run_for(2s));
    ASSERT_EQ(read_maintenance_record(*cluster).entries(0).state(),
              proto::MAINTENANCE_STATE_GRANTED);
    host.lose_host();
  }
};

// L34.
TEST_P(AbsentMemberTest, TakeoverWaitsForTwoMissingStoresAfterTheReplacementDelay) {
  StorageSnapshot snapshot = prepare_rollback(*owner);
  spare->get_process().crash();
  ASSERT_TRUE(write_block(*owner));
  for (Host* peer : {first_peer, second_peer}) {
    peer->get_process().crash();
    peer->get_device().set_mounted(false);
    peer->start_daemon();
  }
  restart_from_snapshot(*owner, std::move(snapshot));
  spare->start_daemon();
  ASSERT_TRUE(simulation->run_for(5 * kReplacementDelay));
  EXPECT_LT(volume->record.opened_epoch(), volume->record.epoch());
  for (Host* peer : {first_peer, second_peer}) peer->get_device().set_mounted(true);
  check_recovery_after_healing();
}

// G14.
TEST_P(AbsentMemberTest, GrantDoesNotExtendTheWaitOfATakeover) {
  ASSERT_NO_FATAL_FAILURE(stop_with_grant(*spare));
  restart_cluster();
  ASSERT_TRUE(simulation->run_for(kReplacementDelay - 1s));
  EXPECT_LT(volume->record.opened_epoch(), volume->record.epoch());
  ASSERT_TRUE(simulation->run_for(kReplacementDelay));
  EXPECT_TRUE(write_block(*owner));
}

// W36.
TEST_P(AbsentMemberTest, LossOfTheSpareDuringAMaintenanceIsRepaired) {
  ASSERT_NO_FATAL_FAILURE(stop_with_grant(*first_peer));
  ASSERT_TRUE(write_block(*owner));
  restart_from_snapshot(*spare, {});
  EXPECT_TRUE(cluster->run_until([&] { return has_three_complete_copies(*cluster, *volume); },
                                 kReplacementDelay));
}

INSTANTIATE_TEST_SUITE_P(Seed, AbsentMemberTest, ::testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace remora::sim
