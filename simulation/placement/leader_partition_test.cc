// A leader that reaches only the hosts, or only etcd.
#include <gtest/gtest-spi.h>

#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

class LeaderPartitionTest : public ServiceFixture {
 protected:
  LeaderPartitionTest() {
    add_hosts(5);
    add_guest("db", "host0");
    scheduler.run_for(1s);
  }
};

// W44: kUnavailable would make the client record its request again.
TEST_F(LeaderPartitionTest, RecordedMaintenanceRequestDoesNotFailAsUnavailable) {
  std::vector<std::string> remote_hosts = list_hosts("db");
  std::erase(remote_hosts, "host0");
  hosts.at(remote_hosts[1]).process.pause();  // The check waits for its report.
  client.process.post(500ms, [this] { etcd.set_available(false); });
  proto::StartMaintenanceRequest request;
  request.set_host(remote_hosts[0]);
  const auto readiness = call(rpc::kStartMaintenance, request);
  ASSERT_EQ(readiness.status(), absl::OkStatus());
  EXPECT_FALSE(readiness->is_ready());
}

TEST_F(LeaderPartitionTest, LeaderWithoutHostsYieldsToAStandby) {
  start_instance("placement1");
  for (const auto& [name, host] : hosts) fabric.block_link("placement0", name);
  scheduler.run_for(60s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_leading("placement1")) << "G61", "G61");
}

}  // namespace
}  // namespace remora::placement
