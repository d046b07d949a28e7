#include "rpc/deadline.h"

#include "rpc/relay.h"
#include "rpc/stream_pair.h"
#include "rpc/testing/rpc_fixture.h"

namespace remora::rpc {
namespace {

constexpr RawMethod kCommand = add_deadline({1000, "command", kHosts});

class DeadlineTest : public RpcFixture {
 protected:
  DeadlineTest() {
    server.emplace(server_process);
    server->add_raw_handler(kCommand, [this](Payload request, Responder responder) {
      remaining_times.push_back(parse_time(request.data).value_or(Instant()) -
                                server_process.get_time());
      responder.reply({request.body});
    });
  }

  std::vector<Duration> remaining_times;  // Of the commands that have run.
};

TEST_F(DeadlineTest, DelayOfTheRequestShortensItsRemainingTime) {
  start_call(kCommand, "first");
  ASSERT_TRUE(wait_for_results(1));
  EXPECT_THAT(results[0], testing::FieldsAre("first", absl::OkStatus(), "first", ""));
  fabric.stall_streams("host0", "host1", 4s);
  start_call(kCommand, "second");
  ASSERT_TRUE(wait_for_results(2));
  EXPECT_THAT(remaining_times,
              testing::ElementsAre(testing::AllOf(testing::Gt(4400ms), testing::Le(4500ms)),
                                   testing::Le(500ms)));
}

TEST_F(DeadlineTest, RejectsARequestThatArrivesAfterItsDeadline) {
  start_call(kCommand, "first");
  ASSERT_TRUE(wait_for_results(1));
  fabric.stall_streams("host0", "host1", 4600ms);
  start_call(kCommand, "second");
  ASSERT_TRUE(wait_for_results(2));
  EXPECT_TRUE(absl::IsUnavailable(results[1].status));
  EXPECT_EQ(get_outcome(results[1].status), ErrorOutcome::kNotApplied);
  EXPECT_EQ(remaining_times.size(), 1);
}

TEST_F(DeadlineTest, ServerThatAcceptsAfterAPauseRunsNothing) {
  server_process.pause();
  start_call(kCommand, "");
  ASSERT_TRUE(wait_for_results(1));
  EXPECT_EQ(get_outcome(results[0].status), ErrorOutcome::kNotApplied);
  server_process.resume();
  scheduler.run_for(1s);
  EXPECT_THAT(remaining_times, testing::IsEmpty());
}

TEST_F(DeadlineTest, RejectsACommandWithoutADeadline) {
  start_call({kCommand.id, kCommand.name, kCommand.roles}, "", kNoTimeout, "short");
  ASSERT_TRUE(wait_for_results(1));
  EXPECT_TRUE(absl::IsInvalidArgument(results[0].status));
}

TEST_F(DeadlineTest, RelayKeepsTheDeadlineOfItsClient) {
  std::vector<std::unique_ptr<Channel>> channels;
  channels.push_back(
      std::make_unique<Channel>(client_process, "host1", [this] { return open_stream(); }));
  Relay relay(client_process, std::move(channels));
  Channel client(client_process, "relay", [&] {
    auto [client_stream, server_stream] = create_stream_pair(client_process, {});
    relay.accept(std::move(server_stream));
    return std::move(client_stream);
  });
  client.call_with_deadline(kCommand, {}, client_process.get_time() + 1s, kNoTimeout,
                            [](const absl::Status&, Payload) {});
  scheduler.run_for(1s);
  EXPECT_THAT(remaining_times,
              testing::ElementsAre(testing::AllOf(testing::Gt(850ms), testing::Le(900ms))));
}

}  // namespace
}  // namespace remora::rpc
