#include "rpc/server.h"

#include <gmock/gmock.h>

#include "proto/peer.pb.h"
#include "rpc/testing/raw_peer.h"
#include "rpc/testing/rpc_fixture.h"

namespace remora::rpc {
namespace {

using testing::HasSubstr;

class ServerTest : public RpcFixture {
 protected:
  absl::Status call_and_wait(const RawMethod& method, const std::string& body = {}) {
    start_call(method, body);
    EXPECT_TRUE(wait_for_results(results.size() + 1));
    return results.back().status;
  }
};

TEST_F(ServerTest, HandlerErrorArrivesUnchanged) {
  const absl::Status error = absl::NotFoundError("volume db does not exist");
  server->add_raw_handler(kHeartbeat,
                          [&](Payload, Responder responder) { responder.finish(error); });
  EXPECT_EQ(call_and_wait(kHeartbeat), error);
}

TEST_F(ServerTest, RejectsUnknownMethodAndKeepsConnection) {
  EXPECT_THAT(call_and_wait(kHeartbeat),
              IsCallFailure(absl::UnimplementedError(
                                R"("heartbeat" call to host1 failed: unknown method_id=3)"),
                            ErrorOutcome::kNotApplied));
  EXPECT_TRUE(call_and_wait(kRead).ok());
  EXPECT_EQ(connection_count, 1);
}

TEST_F(ServerTest, RejectsWrongRoleWithoutCallingHandler) {
  server->add_raw_handler(kDeleteVolume, [](Payload, Responder) { ADD_FAILURE(); });
  const absl::Status status = call_and_wait(kDeleteVolume);
  EXPECT_TRUE(absl::IsPermissionDenied(status));
  EXPECT_THAT(get_message(status), HasSubstr(R"(role host, which may not call "volume delete")"));
}

TEST_F(ServerTest, RejectsUnparsableBodyWithoutCallingHandler) {
  server->add_handler(kFill, [](const proto::FillRequest&, Responder) { ADD_FAILURE(); });
  const absl::Status status = call_and_wait(kFill, "\xff");
  EXPECT_TRUE(absl::IsInvalidArgument(status));
  EXPECT_THAT(get_message(status), HasSubstr("not a valid remora.proto.FillRequest"));
}

TEST_F(ServerTest, DestroyedOrOverwrittenResponderFailsItsCall) {
  for (const char* body : {"overwritten", "answered", "destroyed"}) start_call(kAppend, body);
  ASSERT_TRUE(wait_for_responders(3));
  responders[0] = std::move(responders[1]);
  responders[0].reply();
  responders[0].fail(absl::InternalError("second answer"));
  responders.clear();
  scheduler.run_for(1s);
  ASSERT_EQ(results.size(), 3);
  for (const Result& result : results) {
    EXPECT_EQ(result.status.code(), result.request == "answered" ? absl::StatusCode::kOk
                                                                 : absl::StatusCode::kUnavailable);
  }
}

TEST_F(ServerTest, OversizedReplyFailsItsCall) {
  server->add_raw_handler(kHeartbeat, [](Payload, Responder responder) {
    responder.reply({.data = view_text(std::string(kMaxFrameBytes, 'd'))});
  });
  EXPECT_TRUE(absl::IsResourceExhausted(call_and_wait(kHeartbeat)));
}

TEST_F(ServerTest, HandlerMayDestroyServerWhileRespondersRemain) {
  server->add_raw_handler(kHeartbeat, [this](Payload, Responder) { server.reset(); });
  start_call(kAppend, "before");
  start_call(kHeartbeat, "destroys");
  start_call(kAppend, "after");
  ASSERT_TRUE(wait_for_results(3));
  ASSERT_EQ(responders.size(), 1);
  responders[0].reply();
  for (const Result& result : results) EXPECT_TRUE(absl::IsUnavailable(result.status));
}

TEST_F(ServerTest, MalformedFrameClosesOnlyItsConnectionAndReportsCause) {
  ASSERT_TRUE(call_and_wait(kRead).ok());
  const std::vector<std::pair<FrameHeader, std::string>> cases = {
      {{.version = 1}, "format_version=1"},
      {{.version = kFormatVersion, .kind = FrameKind::kRequest, .code = kAppend.id}, "checksum"},
      {{.version = kFormatVersion, .body_bytes = ~0U, .data_bytes = 1}, "exceeds the limit"}};
  for (const auto& [header, cause] : cases) {
    RawPeer peer(open_stream());
    peer.stream->write(view_struct(header));
    write_frame(*peer.stream, {.code = kAppend.id, .request_id = RequestId(1)});
    ASSERT_TRUE(scheduler.run_until([&] { return peer.is_closed; }));
    EXPECT_THAT(get_message(decode_error(peer.parse_frames().at(0))), HasSubstr(cause));
  }
  EXPECT_TRUE(responders.empty());
  EXPECT_TRUE(call_and_wait(kRead).ok());
  EXPECT_EQ(connection_count, 1 + cases.size());
}

TEST_F(ServerTest, PausesInputWhilePeerDoesNotRead) {
  constexpr size_t kRequestCount = 20;
  const std::string data(kMiB, 'd');
  size_t handled_count = 0;
  server->add_raw_handler(kHeartbeat, [&](Payload, Responder responder) {
    ++handled_count;
    responder.reply({.data = view_text(data)});
  });
  RawPeer peer(open_stream());
  peer.stream->pause_input();
  for (RequestId id(1); id.value() <= kRequestCount; ++id) {
    write_frame(*peer.stream, {.code = kHeartbeat.id, .request_id = id});
  }
  scheduler.run_for(1min);
  EXPECT_LE(handled_count, Server::kMaxQueuedBytes / data.size() + 1);
  peer.stream->resume_input();
  scheduler.run_for(1min);
  EXPECT_EQ(peer.parse_frames().size(), kRequestCount);
}

TEST_F(ServerTest, MovesAConnectionOnlyAfterItsCallsAreAnswered) {
  Server destination;
  bool is_moved = false;
  server->set_router(server_process, [&](const Route&) -> Network::AcceptCallback {
    if (responders.empty()) return {};
    return [&](std::unique_ptr<Stream> stream) {
      is_moved = true;
      destination.adopt(server_process, std::move(stream));
    };
  });
  RawPeer peer(open_stream());
  const Route route = Route::to_volume(VolumeId(1));
  write_frame(*peer.stream, {.code = kRouteMethodId, .payload = {view_struct(route)}});
  write_frame(*peer.stream, {.code = kAppend.id, .request_id = RequestId(1)});
  ASSERT_TRUE(wait_for_responders(1));
  scheduler.run_for(1s);
  responders[0].reply();
  write_frame(*peer.stream, {.code = kKeepaliveMethodId, .request_id = RequestId(2)});
  scheduler.run_for(1s);
  EXPECT_EQ(peer.parse_frames().size(), 2);
  EXPECT_TRUE(is_moved);
}

}  // namespace
}  // namespace remora::rpc
