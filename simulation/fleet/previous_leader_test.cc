#include <gtest/gtest-spi.h>

#include "cli/patch/orchestrator.h"
#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

class IdleEnvironment final : public cli::PatchEnvironment {
 public:
  void migrate_guests(const std::string& /*source*/, const cli::Destinations& /*destinations*/,
                      StatusCallback done) override {
    done(absl::OkStatus());
  }
  void patch_host(const std::string& /*host*/, StatusCallback done) override {
    done(absl::OkStatus());
  }
  absl::Status save_state(const cli::PatchState& /*state*/) override { return absl::OkStatus(); }
  void report_progress(const std::string& /*message*/) override {}
};

using PreviousLeaderTest = ServiceFixture;

// The proxy drops `cycle_id` from the request for the grant, as a leader of version 0.4.0 does
// whose term covers only that request.
TEST_F(PreviousLeaderTest, CycleReleasesAGrantFromATermBetweenTwoVersionChecks) {
  add_hosts(4);
  scheduler.run_for(1s);
  Daemon proxy(*this, "proxy", {"placement", PeerRole::kAdministrator});
  rpc::Channel leader(proxy.process, "placement",
                      [&] { return proxy.network.connect("placement0:1", "placement"); });
  const auto forward_call = [&](uint16_t method_id, rpc::Payload request,
                                rpc::Responder responder) {
    leader.call_raw(
        {.id = method_id, .name = "forwarded"}, request, rpc::kNoTimeout,
        [responder = std::move(responder)](const absl::Status& status, rpc::Payload reply) mutable {
          status.ok() ? responder.reply(reply) : responder.fail(status);
        });
  };
  rpc::Server server;
  server.set_default_handler(forward_call);
  server.add_handler(rpc::kStartMaintenance,
                     [&](proto::StartMaintenanceRequest request, rpc::Responder responder) {
                       request.clear_cycle_id();
                       forward_call(rpc::kStartMaintenance.id,
                                    {view_text(request.SerializeAsString())}, std::move(responder));
                     });
  const auto listener =
      proxy.network.listen("proxy:1", std::bind_front(&rpc::Server::accept, &server)).value();

  cli::LeaderClient leader_client(client.process, client.network, {"proxy:1"});
  IdleEnvironment environment;
  cli::PatchState state{.pending_hosts = {"host1"}};
  state.cycle_id = 1;
  cli::Orchestrator orchestrator(client.process, leader_client, environment, state, {});
  absl::Status result = absl::UnknownError("the cycle has not ended");
  orchestrator.run_cycle([&](absl::Status status) { result = std::move(status); });
  scheduler.run_for(60s);
  ASSERT_EQ(result, absl::OkStatus());
  EXPECT_NONFATAL_FAILURE(
      EXPECT_EQ(get_host_status("host1").maintenance(), proto::MAINTENANCE_STATE_NONE) << "G51",
      "G51");
}

}  // namespace
}  // namespace remora::placement
