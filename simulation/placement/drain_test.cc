#include "proto/events.pb.h"
#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

class DrainTest : public ServiceFixture {
 protected:
  int count_events(const std::string& action) {
    proto::ListEventsRequest request;
    const auto events = call(rpc::kListEvents, request).value().events();
    return static_cast<int>(std::ranges::count(events, action, &proto::Event::action));
  }
};

// Each volume has copies on host0 to host2. host3 has room for eight, and host4 for all.
TEST_F(DrainTest, LeavesRoomForTheGuestsOfTheDrainingHost) {
  constexpr int kGuestCount = 40;
  add_hosts(3, 70 * kGiB);
  for (int index = 0; index <= kGuestCount; ++index)
    add_guest(std::to_string(index), index % 2 == 0 ? "host1" : "host0");
  add_hosts(1, 10 * kGiB);
  add_hosts(1, 60 * kGiB);
  scheduler.run_for(1s);
  rates.copy_bytes_per_second = kGiB;
  drain_host("host0");
  scheduler.run_for(20s);
  ASSERT_TRUE(call_on_volume(rpc::kMigrateVolume, "1", "host3").ok());
  scheduler.run_for(8s);
  EXPECT_THAT(list_hosts("1"), testing::Contains("host3"));
}

TEST_F(DrainTest, LogsEachChangeOnceTheRecordShowsIt) {
  add_hosts(6);
  add_guest("db", "host0");
  scheduler.run_for(1s);
  const std::string drained_host = list_hosts("db").back();
  hosts.at("host0").store.set_reachable(false);
  drain_host(drained_host);
  scheduler.run_for(5s);
  EXPECT_EQ(count_events("add replica"), 0);
  hosts.at("host0").store.set_reachable(true);
  scheduler.run_for(20s);
  EXPECT_EQ(get_host_status(drained_host).replica_count(), 0);
  EXPECT_EQ(count_events("add replica"), 1);
  EXPECT_EQ(count_events("remove replica"), 1);
}

}  // namespace
}  // namespace remora::placement
