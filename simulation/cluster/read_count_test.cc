// Which member answers a read if no disk is slow enough for a hedged request.
#include "simulation/cluster/host_client.h"
#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

using ReadCountTest = IdleClusterFixture;

TEST_P(ReadCountTest, FirstReadOfAConvergedVolumeIsLocal) {
  ASSERT_NO_FATAL_FAILURE(start_cluster(4, [](Parameters& parameters) {
    remove_random_delays(parameters);
    parameters.workload.kinds = {RequestKind::kWrite};
  }));
  cluster->parameters.workload.is_running = false;
  Host& host = get_owner();
  ASSERT_TRUE(simulation->run_for(5s));
  ASSERT_TRUE(write_block(host));
  // A new epoch resets the counts, which include the reads for unaligned writes.
  ASSERT_TRUE(run_command(Command::kDetach, host));
  ASSERT_TRUE(run_command(Command::kAttach, host));
  ASSERT_TRUE(simulation->poll_until_resolved([&] { return describe_divergence(*cluster); }));
  ASSERT_TRUE(simulation->run_for(1s));
  cluster->find_guest(*volume)->schedule_request(RequestKind::kRead, {0, 1});
  ASSERT_TRUE(simulation->run_for(1s));

  std::optional<proto::HostReport> report;
  HostClient client(cluster->environment, host, PeerRole::kAdministrator);
  client.channel.call(rpc::kGetHostReport, proto::HostReportRequest(), rpc::kNoTimeout,
                      [&](const auto& result) { report = result.value_or(proto::HostReport()); });
  ASSERT_TRUE(cluster->run_until([&] { return report.has_value(); }, 1s));
  const auto owned_volumes = report.value_or(proto::HostReport()).owned_volumes();
  ASSERT_EQ(owned_volumes.size(), 1);
  EXPECT_EQ(owned_volumes[0].read_counts().local(), 1);
  EXPECT_EQ(owned_volumes[0].read_counts().remote(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seed, ReadCountTest, ::testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace remora::sim
