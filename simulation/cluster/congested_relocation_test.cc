// Random seeds rarely congest the network while a member is incoming.
#include "simulation/cluster/scenario_fixture.h"

namespace remora::sim {
namespace {

class CongestedRelocationTest : public ScenarioFixture {
 protected:
  // Leaves a prepared migration whose copy is unfinished.
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(start_cluster(7, [](Parameters& parameters) {
      remove_random_delays(parameters);
      parameters.host_replacement_delay = 40s;
      parameters.node.copy_rates = {256 * kMiB, 256 * kMiB};
    }));
    source = &get_owner();
    far_hosts = list_hosts(proto::ROLE_FULL);
    destination = list_hosts(proto::ROLE_UNSPECIFIED).at(0);
    ASSERT_NO_FATAL_FAILURE(set_copies_paused(true));
    ASSERT_NO_FATAL_FAILURE(run_command(Command::kPrepareMigration));
    ASSERT_NO_FATAL_FAILURE(run_writes(1s));
  }

  void set_copies_paused(bool is_paused) {
    Process process(cluster->environment.scheduler, "client");
    SimulatedNetwork network(cluster->environment.fabric, process, PeerRole::kAdministrator);
    proto::CopyLimits limits;
    limits.set_is_paused(is_paused);
    bool is_applied = false;
    for (const auto& placement : cluster->placements) {
      rpc::Channel channel(process, "placement",
                           [&] { return network.connect(placement->get_address(), "placement"); });
      channel.call(rpc::kLimitCopies, limits, 1s,
                   [&](const auto& result) { is_applied |= result.ok(); });
      ASSERT_TRUE(simulation->run_for(1100ms));
    }
    ASSERT_TRUE(is_applied);
  }

  void run_command(Command command) {
    Operator& client = simulation->get_operator();
    client.send_command(command, *volume, destination->get_name());
    ASSERT_TRUE(cluster->run_until([&] { return client.get_pending_count() == 0; }, 5s));
    ASSERT_EQ(client.get_last_status(), absl::OkStatus());
  }

  void run_writes(Duration duration) {
    for (; duration > 0s; duration -= 10ms) {
      cluster->schedule_bursts(10ms);
      ASSERT_TRUE(simulation->run_for(10ms));
    }
  }

  void run_congested_writes(Duration duration) {
    Latency& latency = cluster->environment.fabric.get_options().latency;
    const Latency previous = std::exchange(latency, {10ms, 11ms});
    run_writes(duration);
    latency = previous;
  }

  static Replica& get_replica(Host& host) {
    return *host.get_device().get_store()->get_replicas().at(0);
  }
  // Returns whether the replica on `host` receives the owner's next writes.
  bool receives_writes(Host& host) {
    const auto get_highest = [](Host& member) {
      if (member.get_device().get_store()->get_replicas().empty()) return Sequence();
      return get_replica(member).get_coverage().get_highest_sequence();
    };
    const Sequence before = get_highest(get_owner());
    run_writes(1s);
    return get_highest(host) > before;
  }

  void migrate_and_congest() {
    ASSERT_NO_FATAL_FAILURE(run_command(Command::kMigrate));
    ASSERT_NO_FATAL_FAILURE(run_writes(1s));
    ASSERT_NO_FATAL_FAILURE(run_congested_writes(1s));
  }

  void lose_far_hosts() {
    for (Host* host : far_hosts) {
      host->get_device().mark_damaged();
      host->lose_host();
    }
  }

  void check_recovery() {
    ASSERT_NO_FATAL_FAILURE(set_copies_paused(false));
    EXPECT_TRUE(simulation->check_recovery());
  }

  Host* source = nullptr;
  Host* destination = nullptr;
  std::vector<Host*> far_hosts;
};

TEST_P(CongestedRelocationTest, DestinationReceivesEveryWriteAndTheRelease) {
  ASSERT_NO_FATAL_FAILURE(run_congested_writes(1s));
  EXPECT_TRUE(receives_writes(*destination));
  ASSERT_NO_FATAL_FAILURE(run_command(Command::kMigrate));
  ASSERT_TRUE(receives_writes(*destination));
  EXPECT_NE(get_replica(*destination).get_release().sequence, Sequence());
  check_recovery();
}

TEST_P(CongestedRelocationTest, ThreeCopiesStayComplete) {
  ASSERT_NO_FATAL_FAILURE(migrate_and_congest());
  const Sequence commit_point = get_replica(*destination).get_commit_point();
  ASSERT_NO_FATAL_FAILURE(run_writes(1s));
  ASSERT_EQ(get_role(*destination), proto::ROLE_INCOMING);
  const std::vector<Host*> full_hosts = list_hosts(proto::ROLE_FULL);
  ASSERT_EQ(full_hosts.size(), kCopyCount);
  for (Host* host : full_hosts) {
    EXPECT_TRUE(receives_writes(*host)) << host->get_name();
    EXPECT_GE(get_replica(*host).get_coverage().get_complete_through(), commit_point);
  }
  check_recovery();
}

TEST_P(CongestedRelocationTest, SurvivesTheLossOfBothFarCopies) {
  ASSERT_NO_FATAL_FAILURE(run_congested_writes(1s));
  ASSERT_NO_FATAL_FAILURE(migrate_and_congest());
  lose_far_hosts();
  EXPECT_TRUE(wait_for_write(5s));
  check_recovery();
}

TEST_P(CongestedRelocationTest, SurvivesTheLossOfBothFarCopiesAndAPowerLoss) {
  ASSERT_NO_FATAL_FAILURE(migrate_and_congest());
  lose_far_hosts();
  for (Host* host : {source, destination}) host->get_process().crash(CrashKind::kPowerLoss);
  for (Host* host : {source, destination}) host->start_daemon();
  check_recovery();
}

INSTANTIATE_TEST_SUITE_P(Seed, CongestedRelocationTest, ::testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace remora::sim
