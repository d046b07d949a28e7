#include "rpc/host_channels.h"

#include <gmock/gmock.h>

#include "rpc/stream_pair.h"
#include "rpc/testing/rpc_fixture.h"

namespace remora::rpc {
namespace {

class HostChannelsTest : public RpcFixture {
 protected:
  absl::Status call_and_wait(Channel& target) {
    std::optional<absl::Status> result;
    target.call_raw(kRead, {}, kNoTimeout,
                    [&](const absl::Status& status, Payload) { result = status; });
    EXPECT_FALSE(result.has_value());
    EXPECT_TRUE(scheduler.run_until([&] { return result.has_value(); }));
    return result.value();
  }

  std::string address;
  HostChannels channels{client_process, client_network,
                        [this](const std::string&) { return address; }};
};

TEST_F(HostChannelsTest, ResolvesAddressAtEachAttempt) {
  Channel& target = channels.get_channel("host1");
  EXPECT_THAT(
      call_and_wait(target),
      IsCallFailure(absl::UnavailableError(R"("read" call to host1 failed: address is unknown)"),
                    ErrorOutcome::kNotApplied));
  address = listener->get_address();
  EXPECT_TRUE(call_and_wait(target).ok());
}

TEST_F(HostChannelsTest, UsesOneConnectionPerTrafficClass) {
  address = listener->get_address();
  for (const TrafficClass traffic_class :
       {TrafficClass::kForeground, TrafficClass::kCopy, TrafficClass::kForeground}) {
    EXPECT_TRUE(call_and_wait(channels.get_channel("host1", traffic_class)).ok());
  }
  EXPECT_EQ(connection_count, 2);
}

TEST_F(HostChannelsTest, RoutedConnectionMovesToItsServerOnceThatExists) {
  address = listener->get_address();
  Server store_server;
  store_server.add_raw_handler(
      kRead, [](Payload, Responder responder) { responder.fail(absl::OutOfRangeError("")); });
  bool is_store_open = false;
  server->set_router(server_process, [&](const Route& route) -> Network::AcceptCallback {
    if (route != Route::to_store(StoreId(7)) || !is_store_open) return {};
    return [&](std::unique_ptr<Stream> stream) {
      store_server.adopt(server_process, std::move(stream));
    };
  });
  const auto routed = channels.share_channel("host1", Route::to_store(StoreId(7)));
  EXPECT_TRUE(call_and_wait(*routed).ok());
  is_store_open = true;
  EXPECT_TRUE(absl::IsOutOfRange(call_and_wait(*routed)));
  EXPECT_EQ(connection_count, 1);
  EXPECT_TRUE(call_and_wait(channels.get_channel("host1")).ok());
}

TEST_F(HostChannelsTest, ClosesOnlySharedChannelsThatNobodyHolds) {
  address = listener->get_address();
  const auto held = channels.share_channel("host1", Route::to_store(StoreId(1)));
  const std::weak_ptr released = channels.share_channel("host1", Route::to_store(StoreId(2)));
  const std::weak_ptr unrouted = channels.share_channel("host1", {});
  channels.get_channel("host2");
  const std::weak_ptr permanent = channels.share_channel("host2", {});
  scheduler.run_for(3 * HostChannels::kSweepInterval);
  EXPECT_EQ(channels.share_channel("host1", Route::to_store(StoreId(1))), held);
  EXPECT_TRUE(released.expired());
  EXPECT_TRUE(unrouted.expired());
  EXPECT_FALSE(permanent.expired());
}

// Replies exceed Server::kMaxQueuedBytes, so the server pauses and resumes the stream pair, while
// the handler writes to the stream whose input it is reading.
TEST_F(HostChannelsTest, LocalHandlerMayCallItsOwnChannelUnderBackpressure) {
  Channel local(client_process, "host0", [&] {
    auto streams = create_stream_pair(client_process, {"host0", PeerRole::kHost});
    streams.second->detach();
    server->adopt(server_process, std::move(streams.second));
    return std::move(streams.first);
  });
  server->add_raw_handler(kHeartbeat, [&](Payload request, Responder responder) {
    local.call_raw(kRead, request, kNoTimeout,
                   [responder = std::move(responder)](const absl::Status&, Payload reply) mutable {
                     responder.reply(reply);
                   });
  });
  std::string replies;
  for (char fill = 'a'; fill <= 'j'; ++fill) {
    local.call_raw(kHeartbeat, {.data = view_text(std::string(kMiB, fill))}, kNoTimeout,
                   [&](const absl::Status&, Payload reply) {
                     replies += copy_text(reply.data).substr(kMiB - 1);
                   });
  }
  scheduler.run_for(1ms);
  EXPECT_EQ(replies, "abcdefghij");
}

}  // namespace
}  // namespace remora::rpc
