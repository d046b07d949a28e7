// Random seeds offer too little load to exhaust a volume's fair share.
#include "replication/owner/fair_share.h"
#include "simulation/cluster/scenario_fixture.h"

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
  // Both volumes share every store.
  for (Duration time{}; time < FairShare::kSharingMemory; time += 1ms) {
    cluster->schedule_bursts(1ms);
    ASSERT_TRUE(simulation->run_for(1ms));
  }
  // Many windows at once, for reads and for writes.
  constexpr uint64_t kBurstBytes = 12 * DelayWindow::kMaxBytes;
  const SectorRange sectors =
      std::ranges::max(volume->data.get_windows(), {}, &SectorRange::get_size_bytes);
  for (uint64_t size_bytes = 0; size_bytes < kBurstBytes; size_bytes += sectors.get_size_bytes()) {
    cluster->find_guest(*volume)->schedule_request(RequestKind::kRead, sectors);
    cluster->find_guest(*volume)->schedule_request(RequestKind::kWrite, sectors);
  }
  const uint64_t end_count = get_write_count() + (kBurstBytes * 3 / 4 / sectors.get_size_bytes());
  ASSERT_TRUE(cluster->run_until([&] { return get_write_count() >= end_count; }, 10s));
  ASSERT_FALSE(cluster->find_guest(*volume)->is_idle());
  const Host& destination = *list_hosts(proto::ROLE_FULL).at(0);
  simulation->get_operator().send_command(Command::kMigrate, *volume, destination.get_name());
  EXPECT_TRUE(simulation->check_recovery());
  EXPECT_EQ(&get_owner(), &destination);
}

INSTANTIATE_TEST_SUITE_P(Seed, SaturationTest, ::testing::Range<uint64_t>(1, 3));

}  // namespace
}  // namespace remora::sim
