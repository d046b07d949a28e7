// A repair finishes although the placement service's first choice of a host cannot do it.
#include "metadata/volume_records.h"
#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

constexpr Duration kReplacementDelay = 10s;

class InternalOwnerTest : public IdleClusterFixture {
 protected:
  // With an even seed the volume is detached. Otherwise it needs a deputy.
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
    first_peer = std::ranges::min(list_hosts(proto::ROLE_FULL), {}, &Host::get_name);
    if (GetParam() % 2 == 0) {
      ASSERT_TRUE(run_command(Command::kDetach, *owner));
      ASSERT_TRUE(simulation->run_for(5s));
    }
    owner->lose_host();
  }

  void isolate_first_peer() {
    for (const auto& host : cluster->hosts) {
      if (host.get() != first_peer) partition_hosts({first_peer}, {host.get()});
    }
  }
  bool wait_until_first_peer_serves() {
    return cluster->run_until(
        [&] {
          return metadata::get_owner(volume->record).host() == first_peer->get_name() &&
                 volume->record.opened_epoch() == volume->record.epoch();
        },
        2 * kReplacementDelay);
  }
  void expect_repair() {
    EXPECT_TRUE(cluster->run_until(
        [&] {
          return get_role(*owner) == proto::ROLE_UNSPECIFIED &&
                 has_three_complete_copies(*cluster, *volume);
        },
        12 * kReplacementDelay));
  }
};

TEST_P(InternalOwnerTest, CandidateCannotReachEtcd) {
  first_peer->get_key_values().set_reachable(false);
  expect_repair();
}

TEST_P(InternalOwnerTest, CandidateCannotReachItsPeers) {
  isolate_first_peer();
  expect_repair();
}

TEST_P(InternalOwnerTest, OwnerLosesEtcd) {
  ASSERT_TRUE(wait_until_first_peer_serves());
  first_peer->get_key_values().set_reachable(false);
  expect_repair();
}

TEST_P(InternalOwnerTest, OwnerLosesItsPeers) {
  ASSERT_TRUE(wait_until_first_peer_serves());
  isolate_first_peer();
  expect_repair();
}

INSTANTIATE_TEST_SUITE_P(Seed, InternalOwnerTest, ::testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace remora::sim
