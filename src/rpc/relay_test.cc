#include "rpc/relay.h"

#include <gmock/gmock.h>

#include "rpc/stream_pair.h"
#include "rpc/testing/rpc_fixture.h"

namespace remora::rpc {
namespace {

// The fixture's channel calls a relay. Its first server answers nothing; its second is the
// fixture's.
class RelayTest : public RpcFixture {
 protected:
  RelayTest() {
    server->add_raw_handler({kCheckLeader.id, kCheckLeader.name, kHosts},
                            [](Payload, Responder responder) { responder.reply(); });
    std::vector<std::unique_ptr<Channel>> channels;
    channels.push_back(std::make_unique<Channel>(client_process, "follower",
                                                 [this] { return connect_to(follower); }));
    channels.push_back(
        std::make_unique<Channel>(client_process, "host1", [this] { return open_stream(); }));
    relay.emplace(client_process, std::move(channels));
    reconnect_client();
    scheduler.run_for(Relay::kLeaderCheckInterval);
  }

  template <class Acceptor>
  std::unique_ptr<Stream> connect_to(Acceptor& acceptor) {
    auto [client_stream, server_stream] = create_stream_pair(client_process, {});
    acceptor.accept(std::move(server_stream));
    return std::move(client_stream);
  }

  void reconnect_client() {
    channel.emplace(client_process, "relay", [this] { return connect_to(*relay); });
  }

  Server follower;
  std::optional<Relay> relay;
};

TEST_F(RelayTest, ClientsShareOneConnectionToTheLeader) {
  for (size_t index = 0; index < 3; ++index) {
    reconnect_client();
    start_call(kRead, "body", kNoTimeout, "data");
    ASSERT_TRUE(wait_for_results(index + 1));
    EXPECT_THAT(results[index], testing::FieldsAre("body", absl::OkStatus(), "body", "data"));
  }
  EXPECT_EQ(connection_count, 1);
}

TEST_F(RelayTest, ServerChecksTheRoleOfTheRelay) {
  server->add_raw_handler(kCreateVolume, [](Payload, Responder responder) { responder.reply(); });
  start_call(kCreateVolume, "");
  ASSERT_TRUE(wait_for_results(1));
  EXPECT_THAT(results[0].status.ToString(),
              testing::ContainsRegex("PERMISSION_DENIED.*has role host"));
}

TEST_F(RelayTest, FailedCallIsNotForwardedAgain) {
  start_call(kAppend, "body");
  ASSERT_TRUE(wait_for_responders(1));
  responders[0].fail(absl::UnavailableError("not the leader"));
  scheduler.run_for(3 * Relay::kLeaderCheckInterval);
  EXPECT_EQ(results.at(0).status, absl::UnavailableError("not the leader"));
  EXPECT_EQ(appended_bodies.size(), 1);
}

TEST_F(RelayTest, ForwardsTheReasonAndTheOutcome) {
  start_call(kAppend, "body");
  ASSERT_TRUE(wait_for_responders(1));
  responders[0].fail(set_outcome(set_reason(absl::AbortedError("text"), kHostUnreachable),
                                 ErrorOutcome::kNotApplied));
  ASSERT_TRUE(wait_for_results(1));
  EXPECT_TRUE(has_reason(results[0].status, kHostUnreachable));
  EXPECT_EQ(get_outcome(results[0].status), ErrorOutcome::kNotApplied);
  EXPECT_FALSE(is_call_failure(results[0].status));
}

TEST_F(RelayTest, LostServerIsACallFailureWithAnUnknownOutcome) {
  start_call(kAppend, "body");
  ASSERT_TRUE(wait_for_responders(1));
  server.reset();
  ASSERT_TRUE(wait_for_results(1));
  EXPECT_TRUE(is_call_failure(results[0].status));
  EXPECT_EQ(get_outcome(results[0].status), ErrorOutcome::kUnknown);
}

TEST_F(RelayTest, RefusesCallsAboveItsLimitUntilOneCompletes) {
  for (size_t index = 0; index <= Relay::kMaxPendingCalls; ++index) start_call(kAppend, "");
  ASSERT_TRUE(wait_for_responders(Relay::kMaxPendingCalls));
  EXPECT_TRUE(absl::IsUnavailable(results.at(0).status));
  responders[0].reply();
  ASSERT_TRUE(wait_for_results(2));
  start_call(kAppend, "");
  EXPECT_TRUE(wait_for_responders(Relay::kMaxPendingCalls + 1));
}

}  // namespace
}  // namespace remora::rpc
