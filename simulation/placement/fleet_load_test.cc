// How the service spreads and limits the work of a large fleet.
#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

using FleetLoadTest = ServiceFixture;

TEST_F(FleetLoadTest, LeastLoadedHostDoesNotReceiveAllSparesOfADrain) {
  constexpr int kHostCount = 40;
  constexpr int kVolumesPerHost = 8;
  add_hosts(kHostCount);
  for (int index = 0; index < kHostCount * kVolumesPerHost; ++index) {
    add_guest(std::to_string(index), fmt::format("host{}", index % kHostCount), 100 * kGiB);
  }
  add_hosts(1);
  scheduler.run_for(1s);
  finishes_copies = false;
  for (int index = 0; index < 10; ++index) drain_host(fmt::format("host{}", index));
  scheduler.run_for(5s);
  int64_t spare_count = 0;
  for (int index = 0; index < kHostCount * kVolumesPerHost; ++index) {
    spare_count +=
        std::ranges::count(list_hosts(std::to_string(index), proto::ROLE_SPARE), "host40");
  }
  EXPECT_GT(spare_count, kSpareCount * kVolumesPerHost);
  EXPECT_LT(spare_count, 7 * kSpareCount * kVolumesPerHost);
}

TEST_F(FleetLoadTest, PreparationReachesTheDestinationWithoutAnEtcdRead) {
  add_hosts(5);
  add_guest("db", "host0");
  scheduler.run_for(1s);
  get_store().get_options().latency = {100ms, 100ms};
  const Instant start_time = client.process.get_time();
  ASSERT_TRUE(call_on_volume(rpc::kPrepareMigration, "db", "host4").ok());
  // Simulated time. One round trip remains, which reads the outcome.
  EXPECT_LT(client.process.get_time() - start_time, 400ms);
  EXPECT_EQ(get_record("db").successor().attachment().host(), "host4");
}

}  // namespace
}  // namespace remora::placement
