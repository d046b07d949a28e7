#include "proto/peer.pb.h"
#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

class ConcurrentVerificationTest : public ServiceFixture {
 protected:
  std::vector<std::unique_ptr<Listener>> replace_hosts(rpc::Server& server) {
    std::vector<std::unique_ptr<Listener>> listeners;
    for (auto& [name, host] : hosts) {
      stop_host(name);
      host.process.restart();
      const auto accept_stream = [&](std::unique_ptr<Stream> stream) {
        server.accept(std::move(stream));
      };
      listeners.push_back(host.network.listen(name + ":1", accept_stream).value());
    }
    return listeners;
  }
};

// Reads of hosts that answer nothing all stay in flight.
TEST_F(ConcurrentVerificationTest, ReadsInFlightAreBoundedAndAHungReadFreesItsSlot) {
  add_hosts(3);
  constexpr int kVolumeCount = 30;
  for (int index = 0; index < kVolumeCount; ++index) add_guest(fmt::format("db{}", index), "host0");
  std::vector<rpc::Responder> pending_reads;
  rpc::Server server;
  server.add_handler(rpc::kFill, [&](const auto&, rpc::Responder responder) {
    pending_reads.push_back(std::move(responder));
  });
  const auto listeners = replace_hosts(server);
  rpc::Channel channel(client.process, "placement",
                       [this] { return client.network.connect("placement0:1", "placement"); });
  proto::NamedVolumeRequest request;
  for (int index = 0; index < kVolumeCount; ++index) {
    request.set_name(fmt::format("db{}", index));
    channel.call(rpc::kVerifyVolume, request, 50s, [](const auto&) {});
  }
  scheduler.run_for(200ms);
  const size_t read_count = pending_reads.size();
  EXPECT_LT(read_count, 100);
  scheduler.run_for(1s);
  EXPECT_GT(pending_reads.size(), read_count);
}

TEST_F(ConcurrentVerificationTest, HungReadTimesOutWhileItsHostAnswersOtherVerifications) {
  add_hosts(3);
  for (const char* name : {"hung", "other"}) add_guest(name, "host0");
  std::vector<rpc::Responder> pending_reads;
  rpc::Server server;
  server.add_handler(rpc::kFill, [&, hung_id = get_record("hung").id()](const auto& request,
                                                                        rpc::Responder responder) {
    if (request.source().volume_id() == hung_id)
      return pending_reads.push_back(std::move(responder));
    responder.reply(proto::FillResponse());
  });
  const auto listeners = replace_hosts(server);
  rpc::Channel channel(client.process, "placement",
                       [this] { return client.network.connect("placement0:1", "placement"); });
  proto::NamedVolumeRequest request;
  request.set_name("hung");
  bool has_ended = false;
  channel.call(rpc::kVerifyVolume, request, rpc::kNoTimeout,
               [&](const auto&) { has_ended = true; });
  request.set_name("other");
  for (int count = 0; count < 10; ++count) {
    channel.call(rpc::kVerifyVolume, request, 5s, [](const auto&) {});
    scheduler.run_for(10s);
  }
  EXPECT_FALSE(pending_reads.empty());
  EXPECT_TRUE(has_ended);
}

}  // namespace
}  // namespace remora::placement
