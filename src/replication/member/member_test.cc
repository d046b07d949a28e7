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

TEST_P(MemberTest, TrimFailsARunningSnapshotRead) {
  MemberContext context{host, *store, {process, {kGiB, kGiB}}};
  Replica& replica = *sources[0];
  replica.merge_snapshots({{kOrderedSequence}, kOrderedSequence});
  write_run(replica, {BlockIndex(0), 1, kOrderedSequence});
  Member member(context, replica, /*is_unconfirmed=*/false);
  bool is_trim_due = false;
  server.add_handler(rpc::kReadSnapshot, [&](const auto& request, rpc::Responder responder) {
    member.handle_snapshot_read(request, std::move(responder));
    proto::HeartbeatRequest heartbeat;
    heartbeat.set_role(proto::ROLE_SPARE);
    heartbeat.set_trim_through(kOrderedSequence.value());
    if (is_trim_due) member.handle_heartbeat(heartbeat, {});
  });
  rpc::Channel channel(process, "host1", [this] { return open_stream(); });
  const auto read_block = [&] {
    proto::ReadSnapshotRequest request;
    request.set_sequence(kOrderedSequence.value());
    request.set_block_count(1);
    absl::Status status = absl::DeadlineExceededError("no reply");
    channel.call(rpc::kReadSnapshot, request, rpc::kNoTimeout,
                 [&](const auto& response) { status = response.status(); });
    scheduler.run_for(1s);
    return status.code();
  };
  EXPECT_EQ(read_block(), absl::StatusCode::kOk);
  is_trim_due = true;
  EXPECT_EQ(read_block(), absl::StatusCode::kUnavailable);
}

TEST_P(MemberTest, SliceOfAGuestsReadOvertakesCriticalRepairs) {
  write_to_sources(BlockIndex(0));
  for (int index = 0; index < 100; ++index)
    send_throttle.acquire(kGiB, {.purpose = proto::FILL_PURPOSE_REPAIR, .is_critical = true},
                          [] {});
  rpc::Channel channel(process, "host1", [this] { return open_stream(); });
  proto::FillRequest request;
  request.mutable_source()->set_replica_id(1);
  request.set_end_block(1);
  request.set_purpose(proto::FILL_PURPOSE_REPAIR);
  std::map<bool, size_t> received_bytes;  // By `is_guest_read`.
  for (const bool is_guest_read : {false, true}) {
    request.set_is_guest_read(is_guest_read);
    channel.call_with_data(rpc::kFill, request, rpc::kNoTimeout,
                           [&, is_guest_read](const auto&, Bytes data) {
                             received_bytes[is_guest_read] = data.size();
                           });
  }
  scheduler.run_for(50ms);
  EXPECT_EQ(received_bytes[false], 0);
  EXPECT_EQ(received_bytes[true], kBlockBytes);
}

INSTANTIATE_TEST_SUITE_P(OneChunk, MemberTest, testing::Values(1));

}  // namespace
}  // namespace remora
