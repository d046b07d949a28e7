// Many drains whose time is that of their member changes, as in a large fleet with small volumes.
#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

class ConcurrentDrainTest : public ServiceFixture {
 protected:
  static constexpr int kHostCount = 60;
  static constexpr int kVolumesPerHost = 20;
  static constexpr int kDrainCount = 12;

  // The draining hosts have no guests, and a round trip to etcd takes 20 ms.
  void SetUp() override {
    add_hosts(kHostCount);
    for (int index = 0; index < kHostCount * kVolumesPerHost; ++index) {
      add_guest(std::to_string(index),
                get_host_name(kDrainCount + index % (kHostCount - kDrainCount)));
    }
    scheduler.run_for(1s);
    for (auto& [name, host] : hosts) host.store.get_options().latency = {10ms, 10ms};
    get_store().get_options().latency = {10ms, 10ms};
  }

  static std::string get_host_name(int index) { return fmt::format("host{}", index); }

  // Sends `command_count` repeated attaches every 250 ms. Returns the simulated seconds until each
  // host is empty, in ascending order.
  std::vector<double> run_drains(int command_count) {
    const Instant start_time = client.process.get_time();
    std::set<std::string> draining_hosts;
    for (int index = 0; index < kDrainCount; ++index) {
      drain_host(get_host_name(index));
      draining_hosts.insert(get_host_name(index));
    }
    rpc::Channel channel(client.process, "placement",
                         [this] { return client.network.connect("placement0:1", "placement"); });
    proto::AttachVolumeRequest request;
    request.set_name("0");
    request.set_host(get_host_name(kDrainCount));
    std::vector<double> durations_s;
    for (int round = 0; round < 2000 && !draining_hosts.empty(); ++round) {
      for (int index = 0; round % 5 == 0 && index < command_count; ++index)
        channel.call(rpc::kAttachVolume, request, 5s, [](const auto&) {});
      scheduler.run_for(50ms);
      std::erase_if(draining_hosts, [&](const std::string& name) {
        if (!fleet.get_data().get_hosts().at(name).replicas.empty()) return false;
        durations_s.push_back(convert_to_seconds(client.process.get_time() - start_time));
        return true;
      });
    }
    RecordProperty("durations_s", fmt::format("{:.1f}", fmt::join(durations_s, " ")));
    return durations_s;
  }

  // With all slots the drains take 3 to 5 s, and with the reduced ones 11 to 14 s.
  static constexpr double kMaxUnthrottledDurationS = 8;
};

TEST_F(ConcurrentDrainTest, OneHostsCommandsDoNotThrottleAllDrains) {
  const std::vector<double> durations_s = run_drains(/*command_count=*/1);
  ASSERT_EQ(durations_s.size(), kDrainCount);
  EXPECT_LT(durations_s.back(), kMaxUnthrottledDurationS);
}

TEST_F(ConcurrentDrainTest, OneSlowHostDoesNotThrottleAllDrains) {
  hosts.at("host50").store.get_options().latency = {200ms, 200ms};
  const std::vector<double> durations_s = run_drains(/*command_count=*/0);
  ASSERT_EQ(durations_s.size(), kDrainCount);
  EXPECT_LT(durations_s.back(), kMaxUnthrottledDurationS);
}

TEST_F(ConcurrentDrainTest, DrainsThatYieldToManyCommandsEndOneAfterAnother) {
  const std::vector<double> durations_s = run_drains(/*command_count=*/10);
  ASSERT_EQ(durations_s.size(), kDrainCount);
  EXPECT_GT(durations_s.back(), kMaxUnthrottledDurationS);
  EXPECT_LT(durations_s.front(), durations_s.back() / 2);
}

}  // namespace
}  // namespace remora::placement
