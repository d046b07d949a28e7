// A host command that has failed does not undo a later one.
#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

// The parameter is the index of the first command's etcd request that is delayed.
class LateHostCommandTest : public ServiceFixture, public ::testing::WithParamInterface<int> {
 protected:
  static constexpr Duration kRoundTripTime = 200ms;
  static constexpr Duration kRequestDelay = 10s;

  LateHostCommandTest() {
    add_hosts(4);
    scheduler.run_for(1s);
  }

  template <class Request>
  static Request make_request(Request request = {}) {
    request.set_host("host1");
    return request;
  }

  template <class Request, class Response>
  void run_delayed_command(const rpc::Method<Request, Response>& method,
                           const Request& request = {}) {
    rpc::Channel channel(client.process, "placement",
                         [this] { return client.network.connect("placement0:1", "placement"); });
    bool has_reply = false;
    get_store().get_options().latency = {kRoundTripTime / 2, kRoundTripTime / 2};
    channel.call(method, make_request(request), 50s, [&](const auto&) { has_reply = true; });
    scheduler.run_for(GetParam() * kRoundTripTime - kRoundTripTime / 2);
    get_store().get_options().latency = {kRequestDelay, kRequestDelay};
    scheduler.run_for(kRoundTripTime);
    get_store().get_options() = {};
    ASSERT_TRUE(scheduler.run_until([&] { return has_reply; }));
  }

  // Returns after the delayed request has arrived.
  template <class Request, class Response>
  absl::Status run_later_command(const rpc::Method<Request, Response>& method) {
    const absl::Status status = call(method, make_request<Request>()).status();
    scheduler.run_for(2 * kRequestDelay);
    return status;
  }
};

TEST_P(LateHostCommandTest, DrainDoesNotUndoAnUndrain) {
  proto::SetHostDrainingRequest request;
  request.set_is_draining(true);
  run_delayed_command(rpc::kSetHostDraining, request);
  ASSERT_TRUE(run_later_command(rpc::kSetHostDraining).ok());
  EXPECT_FALSE(get_host_status("host1").is_draining());
}

TEST_P(LateHostCommandTest, RemovalDoesNotUndoAnUndrain) {
  run_delayed_command(rpc::kRemoveHost);
  ASSERT_TRUE(run_later_command(rpc::kSetHostDraining).ok());
  ASSERT_EQ(get_status().hosts_size(), 4);
  EXPECT_FALSE(get_host_status("host1").is_retiring());
}

TEST_P(LateHostCommandTest, EndDoesNotUndoARepeatedGrant) {
  ASSERT_TRUE(run_later_command(rpc::kStartMaintenance).ok());
  run_delayed_command(rpc::kEndMaintenance);
  ASSERT_TRUE(run_later_command(rpc::kStartMaintenance).ok());
  EXPECT_EQ(get_host_status("host1").maintenance(), proto::MAINTENANCE_STATE_GRANTED);
}

TEST_P(LateHostCommandTest, RequestDoesNotUndoAnEnd) {
  run_delayed_command(rpc::kStartMaintenance);
  ASSERT_TRUE(run_later_command(rpc::kEndMaintenance).ok());
  EXPECT_EQ(get_host_status("host1").maintenance(), proto::MAINTENANCE_STATE_NONE);
}

TEST_P(LateHostCommandTest, MaintenanceDoesNotChangeAfterTheReply) {
  run_delayed_command(rpc::kStartMaintenance);
  const Revision revision = etcd.read(metadata::kMaintenanceKey).revision;
  scheduler.run_for(2 * kRequestDelay);
  EXPECT_EQ(etcd.read(metadata::kMaintenanceKey).revision, revision);
}

TEST_F(ServiceFixture, FailedCreationCreatesNoVolumeLater) {
  add_hosts(5);
  scheduler.run_for(1s);
  ASSERT_TRUE(create_volume("first").ok());
  const std::string key = metadata::get_volume_name_key("late");
  bool has_failed = false;
  rpc::Channel channel(client.process, "placement",
                       [this] { return client.network.connect("placement0:1", "placement"); });
  proto::CreateVolumeRequest request;
  request.set_name("late");
  request.set_size_bytes(kGiB);
  channel.call(rpc::kCreateVolume, request, 50s,
               [&](const auto& result) { has_failed = !result.ok(); });
  ASSERT_TRUE(scheduler.run_until([&] {
    get_store().delay_next_put(key, 40s);  // Delays each attempt.
    return has_failed;
  }));
  scheduler.run_for(60s);
  EXPECT_EQ(etcd.read(key).revision, 0);
}

INSTANTIATE_TEST_SUITE_P(EachRequest, LateHostCommandTest, ::testing::Range(1, 7));

}  // namespace
}  // namespace remora::placement
