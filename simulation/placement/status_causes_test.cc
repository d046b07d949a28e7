#include <cmath>

#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

using ::testing::HasSubstr;

using StatusCausesTest = ServiceFixture;

TEST_F(StatusCausesTest, NewLeaderCountsTheCapacityOfAHostThatIsDown) {
  add_hosts(5, 100 * kGiB);
  add_guest("db", "host0", 10 * kGiB);
  const double overcommit = get_status().overcommit();
  stop_host("host4");
  start_instance("placement0");
  scheduler.run_for(3s);
  EXPECT_EQ(get_status().overcommit(), overcommit);
}

TEST_F(StatusCausesTest, OvercommitIsInfiniteWithoutThreeDomains) {
  add_hosts(3);
  add_guest("db", "host0");
  stop_host("host2");
  scheduler.run_for(2 * kReplacementDelay);
  EXPECT_TRUE(std::isinf(get_status().overcommit()));
}

TEST_F(StatusCausesTest, NamesTheHostThatHasNoRoomForItsGuestsData) {
  add_hosts(5);
  ASSERT_TRUE(create_volume("db", "", 10 * kGiB).ok());
  add_hosts(1, 100 * kGiB);
  fleet.set_report_filter("host5", [](proto::HostReport& report) {
    report.mutable_stores(0)->set_live_bytes(90 * kGiB);
    report.mutable_stores(0)->set_available_bytes(10 * kGiB);
  });
  scheduler.run_for(5s);
  proto::AttachVolumeRequest attachment;
  attachment.set_name("db");
  attachment.set_host("host5");
  ASSERT_TRUE(call(rpc::kAttachVolume, attachment).ok());
  scheduler.run_for(5s);
  EXPECT_THAT(call_on_volume(rpc::kShowVolume, "db").value().wait_reason(),
              HasSubstr("no store of host5 has room"));
}

TEST_F(StatusCausesTest, NamesAnEntryOfDomainGroupsWithoutAHost) {
  add_hosts(3);
  domain_groups = {{"0", "a"}, {"1,2", "b"}};
  start_instance("placement0");
  scheduler.run_for(1s);
  const proto::ClusterStatus status = get_status();
  ASSERT_EQ(status.conditions_size(), 1);
  EXPECT_THAT(status.conditions(0).message(), HasSubstr("'1,2=b' has no effect"));
}

TEST_F(StatusCausesTest, NamesTheMapAsTheCauseOfANearlyFullStore) {
  add_hosts(1);
  fleet.set_report_filter("host0", [](proto::HostReport& report) {
    report.mutable_stores(0)->set_available_bytes(0);
    report.mutable_stores(0)->set_is_limited_by_map(true);
  });
  scheduler.run_for(1s);
  EXPECT_THAT(get_status().conditions(0).message(), HasSubstr("its block map lacks space"));
}

}  // namespace
}  // namespace remora::placement
