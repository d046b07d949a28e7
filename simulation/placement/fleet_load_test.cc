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

TEST_F(FleetLoadTest, PagesOfAPlanEqualTheWholePlan) {
  add_hosts(6);
  for (int index = 0; index < 12; ++index)
    add_guest(std::to_string(index), fmt::format("host{}", index % 6));
  scheduler.run_for(1s);
  proto::PlanMaintenanceRequest request;
  request.set_assumes_drains(true);
  const proto::MaintenancePlan whole = call(rpc::kPlanMaintenance, request).value();
  ASSERT_EQ(whole.total_batch_count(), 6);
  proto::MaintenancePlan joined;
  request.set_max_batch_count(2);
  for (const int index : {0, 2, 4}) {
    request.set_first_batch_index(index);
    joined.MergeFrom(call(rpc::kPlanMaintenance, request).value());
  }
  EXPECT_EQ(joined.DebugString(), whole.DebugString());
}

TEST_F(FleetLoadTest, HostListingThatExceedsAFrameHasPages) {
  add_hosts(5);
  for (const auto& [name, host] : hosts) {
    fleet.set_report_filter(name, [](proto::HostReport& report) {
      report.mutable_stores(0)->set_path(std::string(4 * kMiB, 'x'));
    });
  }
  scheduler.run_for(1s);
  proto::ListHostsRequest request;
  std::vector<std::string> names;
  do {
    const proto::ListHostsResponse page = call(rpc::kListHosts, request).value();
    for (const proto::HostStatus& host : page.hosts()) names.push_back(host.name());
    request.set_start_after(page.next_start_after());
  } while (!request.start_after().empty());
  EXPECT_THAT(names, testing::ElementsAre("host0", "host1", "host2", "host3", "host4"));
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
