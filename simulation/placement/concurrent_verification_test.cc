#include "proto/peer.pb.h"
#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

using ConcurrentVerificationTest = ServiceFixture;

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
  std::vector<std::unique_ptr<Listener>> listeners;
  for (auto& [name, host] : hosts) {
    stop_host(name);
    host.process.restart();
    const auto accept_stream = [&](std::unique_ptr<Stream> stream) {
      server.accept(std::move(stream));
    };
    listeners.push_back(host.network.listen(name + ":1", accept_stream).value());
  }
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

}  // namespace
}  // namespace remora::placement
