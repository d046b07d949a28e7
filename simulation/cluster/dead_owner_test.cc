// The volumes of a host that stays down are repaired, whatever their members' roles are.
#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

class DeadOwnerTest : public IdleClusterFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(start_cluster(6, [](Parameters& parameters) {
      remove_random_delays(parameters);
      parameters.host_replacement_delay = 20s;
    }));
    cluster->parameters.workload.is_running = false;
    ASSERT_TRUE(simulation->poll_until_resolved([&] { return describe_divergence(*cluster); }));
    first_peer = list_hosts(proto::ROLE_FULL).at(0);
    destination = list_hosts(proto::ROLE_UNSPECIFIED).at(0);
    ASSERT_TRUE(run_command(Command::kPrepareMigration, *destination));
    ASSERT_TRUE(simulation->run_for(1s));
    stop_placement();  // The three earlier copies stay listed.
  }

  void expect_repair_after_loss_of_destination() {
    destination->lose_host();
    start_placement();
    EXPECT_TRUE(cluster->run_until(
        [&] {
          return get_role(*destination) == proto::ROLE_UNSPECIFIED &&
                 has_three_complete_copies(*cluster, *volume);
        },
        60s));
    EXPECT_EQ(&get_owner(), destination);
  }

  Host* destination = nullptr;
};

TEST_P(DeadOwnerTest, CopyThatMissedWritesCatchesUp) {
  first_peer->get_process().crash();
  ASSERT_TRUE(write_block(*destination));
  ASSERT_TRUE(simulation->run_for(1s));
  ASSERT_TRUE(write_block(*destination));
  first_peer->start_daemon();
  expect_repair_after_loss_of_destination();
}

TEST_P(DeadOwnerTest, UnrecordedHandoverToAFourthCopyIsRecorded) {
  destination->get_key_values().set_reachable(false);
  ASSERT_TRUE(write_block(*destination));
  ASSERT_NE(&get_owner(), destination);
  expect_repair_after_loss_of_destination();
}

INSTANTIATE_TEST_SUITE_P(Seed, DeadOwnerTest, ::testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace remora::sim
