// Random seeds offer too little load to exhaust a volume's fair share.
#include "replication/owner/fair_share.h"
#include "sim/scenario_fixture.h"

namespace remora::sim {
namespace {

using SaturationTest = ScenarioFixture;

TEST_P(SaturationTest, RequestsThatWaitForTheirFairShareSurviveAMigration) {
  ASSERT_NO_FATAL_FAILURE(start_cluster(3, [](Parameters& parameters) {
    parameters.volume_count = 2;
    parameters.network = {};
    parameters.key_values = {};
    parameters.disk = {};
    parameters.disk_bytes = 2048 * parameters.store.segment_bytes;
  }));
  // Both volumes share every store, and use up their credit for reads and for writes.
  cluster->parameters.workload.max_queue_depth = 63;
  cluster->parameters.workload.max_sector_count = 1024;
  for (Duration time{}; time < FairShare::kMaxCreditTime / 2; time += 1ms) {
    cluster->schedule_bursts(1ms);
    ASSERT_TRUE(simulation->run_for(1ms));
  }
  simulation->get_operator().send_command(Command::kMigrate, *volume,
                                          list_hosts(proto::ROLE_FULL).at(0)->get_name());
  EXPECT_TRUE(simulation->check_recovery());
}

INSTANTIATE_TEST_SUITE_P(Seed, SaturationTest, ::testing::Range<uint64_t>(1, 3));

}  // namespace
}  // namespace remora::sim
