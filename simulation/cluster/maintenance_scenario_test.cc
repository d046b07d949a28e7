// Maintenance and emergency spares, with real hosts and a writing guest.
#include "simulation/cluster/convergence.h"
#include "simulation/cluster/scenario_fixture.h"

namespace remora::sim {
namespace {

class MaintenanceScenarioTest : public ScenarioFixture {
 protected:
  // Repeats the request for 10 s, as the CLI would.
  bool obtain_grant(const Host& host) {
    for (int attempt = 0; attempt < 10; ++attempt) {
      simulation->get_operator().start_maintenance(host.get_name());
      if (!simulation->run_for(1s)) return false;
      const proto::MaintenanceRecord record = read_maintenance_record(*cluster);
      for (const auto& entry : record.entries()) {
        if (entry.host() == host.get_name() && entry.state() == proto::MAINTENANCE_STATE_GRANTED) {
          return true;
        }
      }
    }
    return false;
  }
};

TEST_P(MaintenanceScenarioTest, RebootKeepsTheCopyAndTheNextHostWaitsForIt) {
  ASSERT_NO_FATAL_FAILURE(start_cluster(5, [](Parameters& parameters) {
    parameters.domain_count = kCopyCount;  // So the maintenance needs a spare of its own.
    parameters.host_replacement_delay = 10s;
  }));
  const std::vector<Host*> peers = list_hosts(proto::ROLE_FULL);
  ASSERT_TRUE(obtain_grant(*peers.at(0)));
  peers.at(0)->get_process().crash(CrashKind::kPowerLoss);
  ASSERT_TRUE(simulation->run_for(30s));
  EXPECT_TRUE(wait_for_write(5s));
  simulation->get_operator().end_maintenance(peers.at(0)->get_name());
  ASSERT_TRUE(simulation->run_for(100ms));
  simulation->get_operator().start_maintenance(peers.at(1)->get_name());
  ASSERT_TRUE(simulation->run_for(2s));
  EXPECT_EQ(read_maintenance_record(*cluster).entries(0).state(),
            proto::MAINTENANCE_STATE_REQUESTED);
  EXPECT_EQ(get_role(*peers.at(0)), proto::ROLE_FULL);
  peers.at(0)->start_daemon();
  EXPECT_TRUE(obtain_grant(*peers.at(1)) || obtain_grant(*peers.at(1)));
  EXPECT_TRUE(simulation->check_recovery());
}

// Of five hosts, only the owner, the spare and the draining one survive.
TEST_P(MaintenanceScenarioTest, WritesResumeOnADrainingHostOnceTwoLostHostsAreRemoved) {
  ASSERT_NO_FATAL_FAILURE(start_cluster(5));
  simulation->get_operator().set_draining(list_hosts(proto::ROLE_SPARE).at(0)->get_name(), true);
  ASSERT_TRUE(simulation->run_for(1s));
  ASSERT_TRUE(cluster->run_until([&] { return volume->record.members_size() == 4; }, 60s));
  const std::vector<Host*> lost_hosts = list_hosts(proto::ROLE_FULL);
  for (Host* host : lost_hosts) {
    host->get_device().mark_damaged();
    host->lose_host();
  }
  ASSERT_TRUE(simulation->run_for(5s));
  EXPECT_FALSE(wait_for_write(5s));  // Two of four witnesses are no quorum.
  for (const Host* host : lost_hosts) simulation->get_operator().remove_host(host->get_name());
  // A poll's interval and timeout, and a margin.
  EXPECT_TRUE(wait_for_write(3s));
  EXPECT_TRUE(simulation->check_recovery());
}

INSTANTIATE_TEST_SUITE_P(Seed, MaintenanceScenarioTest, ::testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace remora::sim
