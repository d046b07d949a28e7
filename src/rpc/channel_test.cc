#include "rpc/channel.h"

#include <gmock/gmock.h>

#include "base/polling_requests.h"
#include "proto/peer.pb.h"
#include "rpc/call_failure.h"
#include "rpc/testing/raw_peer.h"
#include "rpc/testing/rpc_fixture.h"

namespace remora::rpc {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using ChannelTest = RpcFixture;

TEST_F(ChannelTest, DeliversPayloadsInCallOrder) {
  const std::string data(300 * kKiB, 'd');
  for (int index = 0; index < 20; ++index) start_call(kRead, std::to_string(index), 10s, data);
  ASSERT_TRUE(wait_for_results(20));
  for (int index = 0; index < 20; ++index) {
    EXPECT_EQ(results[index].body, std::to_string(index));
    EXPECT_TRUE(results[index].data == data);
  }
  EXPECT_EQ(connection_count, 1);
}

TEST_F(ChannelTest, ForwardsEachPollingRequestOfAGuestOnce) {
  const uint64_t initial_count = polling_requests.peer_count;
  start_call(kRead, "before");
  ++polling_requests.guest_count;
  for (const char* body : {"first", "second"}) start_call(kRead, body);
  ASSERT_TRUE(wait_for_results(3));
  EXPECT_EQ(polling_requests.peer_count, initial_count + 1);
}

TEST_F(ChannelTest, CallStaysPendingForMinutesWhileOthersComplete) {
  start_call(kAppend, "slow");
  for (size_t call_count = 1; call_count <= 5000; ++call_count) {
    start_call(kRead, "fast");
    ASSERT_TRUE(wait_for_results(call_count));
  }
  scheduler.run_for(10min);
  responders.at(0).reply({view_text("done")});
  ASSERT_TRUE(wait_for_results(5001));
  EXPECT_EQ(results.back().request, "slow");
  EXPECT_EQ(results.back().body, "done");
}

TEST_F(ChannelTest, TimeoutFailsOnlyThatCallAndIgnoresItsLateReply) {
  start_call(kAppend, "first", 50ms);
  start_call(kAppend, "second");
  ASSERT_TRUE(wait_for_results(1));
  EXPECT_THAT(results[0].status,
              IsCallFailure(absl::DeadlineExceededError(
                                R"("append" call to host1 failed: no reply within 50 ms)"),
                            ErrorOutcome::kUnknown));
  for (Responder& responder : responders) responder.reply();
  scheduler.run_for(1s);
  ASSERT_EQ(results.size(), 2);
  EXPECT_TRUE(results[1].status.ok());
}

class LossProbeTest : public RpcFixture {
 protected:
  LossProbeTest() {
    on_accept = [this](std::unique_ptr<Stream> stream) { peer.emplace(std::move(stream)); };
  }

  // Answers one call after `latency`, and returns the number of keepalives that followed it.
  size_t count_keepalives(const RawMethod& method, Duration latency) {
    start_call(method, "");
    scheduler.run_for(latency);
    const std::vector<Frame> frames = peer->parse_frames();
    write_frame(*peer->stream, {.kind = FrameKind::kReply, .request_id = frames.at(0).request_id});
    const size_t keepalive_count = frames.size() - 1;
    scheduler.run_for(250ms);
    peer->received.clear();
    return keepalive_count;
  }

  std::optional<RawPeer> peer;
};

TEST_F(LossProbeTest, ProbesOnlyACallThatIsSlowerThanTheRecentOnes) {
  EXPECT_EQ(count_keepalives(kAppend, 20ms), 4);
  for (int index = 0; index < 5; ++index) count_keepalives(kAppend, 20ms);
  EXPECT_EQ(count_keepalives(kAppend, 20ms), 0);
  EXPECT_EQ(count_keepalives(kAppend, 60ms), 1);
  count_keepalives(kAppend, 300us);
  EXPECT_EQ(count_keepalives(kAppend, 20ms), 4);
}

TEST_F(LossProbeTest, ProbesAHeartbeatLaterThanOtherCalls) {
  EXPECT_EQ(count_keepalives(kHeartbeat, 20ms), 0);
  EXPECT_EQ(count_keepalives(kHeartbeat, 40ms), 1);
}

TEST_F(ChannelTest, HeartbeatTimesOutOnlyOnceTheQueueBeforeItHasStoppedAdvancing) {
  server->add_raw_handler(kHeartbeat, [this](Payload, Responder responder) {
    responders.push_back(std::move(responder));
  });
  for (int index = 0; index < 10; ++index) start_call(kAppend, "append");
  start_call(kHeartbeat, "heartbeat", 50ms);
  ASSERT_TRUE(wait_for_responders(11));
  for (int index = 0; index < 10; ++index) {
    responders[index].reply();
    scheduler.run_for(30ms);
  }
  EXPECT_EQ(results.size(), 10);
  scheduler.run_for(100ms);
  EXPECT_TRUE(absl::IsDeadlineExceeded(results.back().status));
}

// A source also serves expired slices, so repeating a queued slice only lengthens its queue.
TEST_F(ChannelTest, SliceTimesOutOnlyOnceTheServerAnswersNoOtherSlice) {
  server->add_raw_handler(
      kFill, [this](Payload, Responder responder) { responders.push_back(std::move(responder)); });
  for (int index = 0; index < 10; ++index) start_call(kFill, "slice", 50ms);
  start_call(kAppend, "append");
  ASSERT_TRUE(wait_for_responders(11));
  for (int index = 9; index >= 2; --index) {
    responders[index].reply();
    scheduler.run_for(30ms);
  }
  ASSERT_EQ(results.size(), 8);
  for (const auto& result : results) EXPECT_EQ(result.status, absl::OkStatus());
  // Neither an error nor another method's reply shows that the queue advances.
  responders[1].fail(absl::DataLossError("damaged"));
  responders[10].reply();
  scheduler.run_for(30ms);
  ASSERT_EQ(results.size(), 11);
  EXPECT_TRUE(absl::IsDeadlineExceeded(results.back().status));
}

TEST_F(ChannelTest, ConnectionFailureFailsCallsInOrderWithoutResending) {
  for (int index = 0; index < 100; ++index) start_call(kAppend, std::to_string(index), 10s);
  ASSERT_TRUE(wait_for_responders(100));
  fabric.reset_streams("host0", "host1");
  scheduler.run_for(20s);
  ASSERT_EQ(results.size(), 100);
  for (int index = 0; index < 100; ++index) {
    EXPECT_EQ(results[index].request, std::to_string(index));
    EXPECT_TRUE(absl::IsUnavailable(results[index].status));
  }
  start_call(kRead, "again");
  ASSERT_TRUE(wait_for_results(101));
  EXPECT_EQ(results.back().body, "again");
  EXPECT_EQ(appended_bodies.size(), 100);
}

TEST_F(ChannelTest, CallFromFailureCallbackUsesNewConnection) {
  start_call(kAppend, "first");
  start_call(kAppend, "second");
  ASSERT_TRUE(wait_for_responders(2));
  on_result = [this] {
    if (results.size() == 1) start_call(kRead, "retry");
  };
  fabric.reset_streams("host0", "host1");
  ASSERT_TRUE(wait_for_results(3));
  EXPECT_TRUE(absl::IsUnavailable(results[1].status));
  EXPECT_EQ(results[2].body, "retry");
}

TEST_F(ChannelTest, DestructionInReplyCallbackDropsOtherCallbacks) {
  on_result = [this] { channel.reset(); };
  for (int index = 0; index < 5; ++index) start_call(kRead, "echo", 1s);
  scheduler.run_for(10s);
  EXPECT_EQ(results.size(), 1);
}

TEST_F(ChannelTest, DestructionInFailureCallbackDropsOtherCallbacks) {
  on_result = [this] { channel.reset(); };
  for (int index = 0; index < 5; ++index) start_call(kAppend, "pending", 1s);
  ASSERT_TRUE(wait_for_responders(5));
  fabric.reset_streams("host0", "host1");
  scheduler.run_for(10s);
  EXPECT_EQ(results.size(), 1);
}

TEST_F(ChannelTest, SilentConnectionFailsAfterFiveSeconds) {
  start_call(kAppend, "pending");
  ASSERT_TRUE(wait_for_responders(1));
  server_process.pause();
  ASSERT_TRUE(wait_for_results(1));
  EXPECT_EQ(scheduler.get_time() / 1s, 5);
  EXPECT_THAT(get_message(results[0].status), HasSubstr("host1 failed: connection was silent"));
}

TEST_F(ChannelTest, SilentConnectionIsReplacedEvenIfEveryCallTimesOut) {
  std::vector<std::unique_ptr<RawPeer>> silent_peers;
  on_accept = [&](std::unique_ptr<Stream> stream) {
    silent_peers.push_back(std::make_unique<RawPeer>(std::move(stream)));
  };
  for (int index = 0; index < 4; ++index) {
    start_call(kRead, "echo", 10ms);
    scheduler.run_for(2s);
  }
  EXPECT_EQ(connection_count, 2);
}

TEST_F(ChannelTest, CallerPauseIsNotMistakenForPeerSilence) {
  start_call(kAppend, "pending");
  scheduler.run_for(1500ms);
  client_process.pause();
  scheduler.run_for(1h);
  client_process.resume();
  scheduler.run_for(20s);
  responders.at(0).reply();
  ASSERT_TRUE(wait_for_results(1));
  EXPECT_TRUE(results[0].status.ok());
}

TEST_F(ChannelTest, IdleChannelSchedulesNoEvents) {
  start_call(kRead, "echo", 1h);
  scheduler.run_for(2s);
  const uint64_t event_count = scheduler.get_event_count();
  scheduler.run_for(2h);
  EXPECT_EQ(scheduler.get_event_count(), event_count);
}

TEST_F(ChannelTest, ConnectOpensTheConnectionThatCallsUse) {
  channel->connect();
  scheduler.run_for(1min);
  EXPECT_EQ(connection_count, 1);
  start_call(kRead, "echo");
  ASSERT_TRUE(wait_for_results(1));
  EXPECT_EQ(connection_count, 1);
}

TEST_F(ChannelTest, OversizedRequestFailsAlone) {
  const std::string data(kMaxFrameBytes - sizeof(FrameHeader), 'd');
  start_call(kRead, "x", kNoTimeout, data);
  start_call(kRead, "", kNoTimeout, data);
  EXPECT_TRUE(results.empty());
  ASSERT_TRUE(wait_for_results(2));
  EXPECT_THAT(get_message(results[0].status), HasSubstr("frame_bytes=16777217 exceeds"));
  EXPECT_EQ(results[1].data.size(), data.size());
}

TEST_F(ChannelTest, MalformedReplyFailsCallsWithCause) {
  std::optional<RawPeer> peer;
  on_accept = [&](std::unique_ptr<Stream> stream) {
    peer.emplace(std::move(stream)).stream->write(view_struct(FrameHeader{.version = 1}));
  };
  start_call(kRead, "echo");
  ASSERT_TRUE(wait_for_results(1));
  EXPECT_THAT(results[0].status,
              IsCallFailure(absl::UnavailableError(
                                R"("read" call to host1 failed: malformed )"
                                "reply: frame has format_version=1, expected 3: the peer runs "
                                "an incompatible version of remora"),
                            ErrorOutcome::kUnknown));
  EXPECT_TRUE(has_reason(results[0].status, kVersionMismatch));
}

TEST_F(ChannelTest, ConnectionRejectionFailsCallsWithPeersCause) {
  on_accept = [](std::unique_ptr<Stream> stream) {
    write_error(*RawPeer(std::move(stream)).stream, FrameKind::kRejection, RequestId(),
                absl::DataLossError("cause"));
  };
  start_call(kRead, "echo");
  ASSERT_TRUE(wait_for_results(1));
  EXPECT_THAT(get_message(results[0].status), HasSubstr("peer rejected a frame: cause"));
}

TEST_F(ChannelTest, TypedCallCarriesMessagesAndData) {
  server->add_handler(kFill, [](const proto::FillRequest& request, Responder responder) {
    proto::FillResponse response;
    response.set_end_block(request.first_block() + 1);
    responder.reply(response, view_text("blocks"));
  });
  proto::FillRequest request;
  request.set_first_block(41);
  std::vector<std::string> replies;
  channel->call_with_data(kFill, request, 1s,
                          [&](absl::StatusOr<proto::FillResponse> response, Bytes data) {
                            replies = {std::to_string(response->end_block()), copy_text(data)};
                          });
  scheduler.run_for(1s);
  EXPECT_THAT(replies, ElementsAre("42", "blocks"));
}

TEST_F(ChannelTest, UnparsableReplyNamesItsType) {
  server->add_raw_handler(
      kFill, [](Payload, Responder responder) { responder.reply({view_text("\xff")}); });
  absl::Status status;
  channel->call(kFill, proto::FillRequest(), 1s,
                [&](absl::StatusOr<proto::FillResponse> response) { status = response.status(); });
  scheduler.run_for(1s);
  EXPECT_THAT(get_message(status), HasSubstr("not a valid remora.proto.FillResponse"));
}

}  // namespace
}  // namespace remora::rpc
