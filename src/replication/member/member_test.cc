#include "replication/member/member.h"

#include <gmock/gmock.h>

#include "replication/member/fill_fixture.h"

namespace remora {
namespace {

using MemberTest = FillFixture;

TEST_P(MemberTest, HoldsABoundedNumberOfRepliesWhileTheDeviceHangs) {
  constexpr int kCallCount = 1000;
  MemberContext context{host, *store, {process, {kGiB, kGiB}}};
  disk.set_hung(true);
  Member member(context, create_replica(4), /*is_unconfirmed=*/false);
  server.add_handler(rpc::kProbeReplica, [&](const auto&, rpc::Responder responder) {
    member.handle_inspect(std::move(responder));
  });
  rpc::Channel channel(process, "host1", [this] { return open_stream(); });
  std::map<absl::StatusCode, int> reply_counts;
  const auto inspect_replica = [&] {
    channel.call(rpc::kProbeReplica, {}, rpc::kNoTimeout,
                 [&](const auto& response) { ++reply_counts[response.status().code()]; });
    scheduler.run_for(10ms);
  };
  for (int index = 0; index < kCallCount; ++index) inspect_replica();
  EXPECT_EQ(reply_counts[absl::StatusCode::kOk], 0);
  const int held_count = kCallCount - reply_counts[absl::StatusCode::kUnavailable];
  EXPECT_LE(held_count, 256);

  disk.set_hung(false);
  scheduler.run_for(1s);
  inspect_replica();
  scheduler.run_for(1s);
  EXPECT_EQ(reply_counts[absl::StatusCode::kOk], held_count + 1);
}

INSTANTIATE_TEST_SUITE_P(OneChunk, MemberTest, testing::Values(1));

}  // namespace
}  // namespace remora
