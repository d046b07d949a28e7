// Failures that need exact timing or long simulated durations, each over several seeds.
#include "metadata/keys.h"
#include "simulation/cluster/scenario_fixture.h"

namespace remora::sim {
namespace {

using ScenarioTest = ScenarioFixture;

TEST_P(ScenarioTest, RestartAfterANewCopyIsCompleteRetiresTheOldCopy) {
  ASSERT_NO_FATAL_FAILURE(start_cluster(6));
  const Host& destination = start_migration();
  ASSERT_TRUE(cluster->run_until([&] { return get_role(destination) == proto::ROLE_FULL; }, 60s));
  restart_cluster();
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(ScenarioTest, RestartAfterATombstoneIsWrittenDeletesTheReplica) {
  ASSERT_NO_FATAL_FAILURE(start_cluster(6));
  const auto has_tombstone = [&](const auto& host) {
    return !cluster->environment.etcd.read_prefix(metadata::get_tombstone_prefix(host->get_name()))
                .empty();
  };
  start_migration();
  ASSERT_TRUE(
      cluster->run_until([&] { return std::ranges::any_of(cluster->hosts, has_tombstone); }, 60s));
  restart_cluster();
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(ScenarioTest, NoWriteIsAcknowledgedUntilBothAbsentHostsReturn) {
  ASSERT_NO_FATAL_FAILURE(
      start_cluster(3, [](Parameters& parameters) { parameters.host_replacement_delay = 10s; }));
  std::vector<Host*> absent_hosts = list_hosts(proto::ROLE_FULL);
  ASSERT_EQ(absent_hosts.size(), 2);
  for (Host* host : absent_hosts) {
    host->get_process().crash(CrashKind::kPowerLoss);
    ASSERT_TRUE(simulation->run_for(100ms));
  }
  const uint64_t write_count = get_write_count();
  if (GetParam() % 2 == 0) std::ranges::reverse(absent_hosts);
  for (Host* host : absent_hosts) {
    ASSERT_TRUE(simulation->run_for(100s));
    EXPECT_EQ(get_write_count(), write_count);
    host->start_daemon();
  }
  EXPECT_TRUE(cluster->run_until([&] { return get_write_count() > write_count; }, 5s));
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(ScenarioTest, HostWithAFailedDiskIsReplacedAndNotChosenAgain) {
  ASSERT_NO_FATAL_FAILURE(start_cluster(5));
  Host& failed_host = *list_hosts(proto::ROLE_FULL).at(0);
  failed_host.get_device().set_failure_probability(1);
  const auto is_member = [&] { return get_role(failed_host) != proto::ROLE_UNSPECIFIED; };
  ASSERT_TRUE(cluster->run_until([&] { return !is_member(); }, 60s));

  // The drain makes the planner look for a target, and the migration asks for a local copy.
  simulation->get_operator().set_draining(list_hosts(proto::ROLE_FULL).at(0)->get_name(), true);
  simulation->get_operator().send_command(Command::kMigrate, *volume, failed_host.get_name());
  EXPECT_FALSE(cluster->run_until(is_member, 20s));
  ASSERT_EQ(&get_owner(), &failed_host);
  EXPECT_TRUE(wait_for_write(5s));

  failed_host.get_process().crash();
  failed_host.get_device().set_failure_probability(0);
  failed_host.start_daemon();
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(ScenarioTest, SlowCopyFinishesDespiteResetsAndAStalledTarget) {
  ASSERT_NO_FATAL_FAILURE(start_cluster(6, [](Parameters& parameters) {
    parameters.workload.max_sector_count = 1024;
    parameters.node.copy_rates = {64 * kKiB, 64 * kKiB};
  }));
  cluster->parameters.workload.is_running = false;
  Host& target = *list_hosts(proto::ROLE_UNSPECIFIED).at(0);
  simulation->get_operator().send_command(Command::kPrepareMigration, *volume, target.get_name());
  ASSERT_TRUE(cluster->run_until([&] { return get_role(target) == proto::ROLE_INCOMING; }, 60s));
  ASSERT_TRUE(simulation->run_for(1ms));
  target.get_process().pause();
  ASSERT_TRUE(simulation->run_for(100s));  // Longer than every timeout.
  ASSERT_EQ(get_role(target), proto::ROLE_INCOMING);
  target.get_process().resume();

  const auto is_complete = [&] { return get_role(target) == proto::ROLE_FULL; };
  for (int reset_count = 0; !cluster->run_until(is_complete, 1s); ++reset_count) {
    ASSERT_LT(reset_count, 120);
    for (const auto& host : cluster->hosts)
      cluster->environment.fabric.reset_streams(target.get_name(), host->get_name());
  }
  EXPECT_TRUE(simulation->check_recovery());
}

INSTANTIATE_TEST_SUITE_P(Seed, ScenarioTest, ::testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace remora::sim
