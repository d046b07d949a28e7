#include "replication/snapshot/member_snapshot_reader.h"

#include "proto/conversions.h"
#include "replication/protocol/block_runs.h"
#include "rpc/testing/rpc_fixture.h"

namespace remora {
namespace {

constexpr Sequence kSnapshotSequence(5);

// One server acts as all members.
class MemberSnapshotReaderTest : public rpc::RpcFixture {
 protected:
  void add_member(proto::Role role) {
    proto::Member& member = *record.add_members();
    member.set_replica_id(record.members_size());
    member.set_host("host1");
    member.set_role(role);
  }
  static proto::Snapshot make_snapshot() {
    proto::Snapshot snapshot;
    snapshot.set_sequence(kSnapshotSequence.value());
    return snapshot;
  }
  void list_first_block() {
    reader.list_blocks({BlockIndex(0), BlockIndex(1)}, Sequence(),
                       [this](IoError, const BlockListing& listing, Bytes) { result = listing; });
  }

  proto::VolumeRecord record;
  rpc::HostChannels channels{
      client_process, [this](const std::string&, rpc::TrafficClass) { return open_stream(); }};
  std::vector<ResultCallback<proto::VolumeRecord>> pending_loads;
  MemberSnapshotReader reader{client_process, channels, "", make_snapshot(),
                              [this](ResultCallback<proto::VolumeRecord> done) {
                                pending_loads.push_back(std::move(done));
                              }};
  std::optional<BlockListing> result;
};

TEST_F(MemberSnapshotReaderTest, UsesOnlyTheSlicesOfASpareThatDoesNotCheckForTrims) {
  add_member(proto::ROLE_SPARE);
  reader.set_record(record);
  server->add_handler(rpc::kReadSnapshot, [](const auto&, rpc::Responder responder) {
    responder.reply(encode_listing({.end_block = BlockIndex(1)}));
  });
  server->add_handler(rpc::kFill, [](const auto&, rpc::Responder responder) {
    proto::FillResponse slice;
    slice.set_end_block(1);
    *slice.mutable_coverage() = encode_intervals(SequenceSet(Sequence(1), kSnapshotSequence + 1));
    append_run(*slice.mutable_runs(), {BlockIndex(0), 1, kSnapshotSequence, /*is_zero=*/true});
    responder.reply(slice);
  });
  list_first_block();
  scheduler.run_for(1s);
  EXPECT_EQ(result.value_or(BlockListing()).runs.size(), 1);
}

TEST_F(MemberSnapshotReaderTest, RetriesAKnownMemberWhileTheRecordIsBeingLoaded) {
  add_member(proto::ROLE_FULL);
  reader.set_record(record);
  bool is_available = false;
  server->add_handler(rpc::kReadSnapshot, [&](const auto&, rpc::Responder responder) {
    if (is_available) responder.reply(encode_listing({.end_block = BlockIndex(1)}));
  });
  list_first_block();
  scheduler.run_for(1s);
  EXPECT_FALSE(result.has_value());
  is_available = true;
  scheduler.run_for(1s);
  EXPECT_TRUE(result.has_value());
  EXPECT_EQ(pending_loads.size(), 1);
}

TEST_F(MemberSnapshotReaderTest, KeepsAWorkingMemberThatARolledBackRecordLacks) {
  add_member(proto::ROLE_FULL);
  const proto::VolumeRecord earlier_record = record;
  add_member(proto::ROLE_FULL);
  reader.set_record(record);
  server->add_handler(rpc::kReadSnapshot, [](const auto& request, rpc::Responder responder) {
    if (request.replica().replica_id() == 2)
      responder.reply(encode_listing({.end_block = BlockIndex(1)}));
  });
  reader.monitor_members();
  scheduler.run_for(1s);
  ASSERT_EQ(pending_loads.size(), 1);
  pending_loads[0](earlier_record);
  list_first_block();
  scheduler.run_for(1s);
  EXPECT_TRUE(result.has_value());
}

TEST_F(MemberSnapshotReaderTest, OnlyADamagedReadOfOneBlockWaitsForAHungMember) {
  for (int index = 0; index < 3; ++index) add_member(proto::ROLE_FULL);
  reader.set_record(record);
  server->add_handler(rpc::kReadSnapshot, [this](const auto& request, rpc::Responder responder) {
    if (request.replica().replica_id() == 3) return responders.push_back(std::move(responder));
    responder.fail(absl::DataLossError("checksum mismatch"));
  });
  std::map<uint64_t, IoError> errors;  // By block count.
  for (const uint64_t block_count : {1, 2}) {
    reader.read_blocks({BlockIndex(0), BlockIndex(block_count)},
                       [&errors, block_count](IoError error, const BlockListing&, Bytes) {
                         errors[block_count] = error;
                       });
  }
  scheduler.run_for(1s);
  EXPECT_EQ(errors, (std::map<uint64_t, IoError>{{2, IoError::kDamaged}}));
}

TEST_F(MemberSnapshotReaderTest, FindsANewMemberWhileTheKnownOneIsHung) {
  add_member(proto::ROLE_FULL);
  reader.set_record(record);
  server->add_handler(rpc::kReadSnapshot, [this](const auto& request, rpc::Responder responder) {
    if (request.replica().replica_id() == 1) return responders.push_back(std::move(responder));
    responder.reply(encode_listing({.end_block = BlockIndex(1)}));
  });
  list_first_block();
  scheduler.run_for(1s);
  ASSERT_EQ(pending_loads.size(), 1);
  add_member(proto::ROLE_FULL);
  pending_loads[0](record);
  scheduler.run_for(1s);
  EXPECT_TRUE(result.has_value());
}

TEST_F(MemberSnapshotReaderTest, BoundsTheBytesThatAMemberHasNotAnswered) {
  add_member(proto::ROLE_FULL);
  reader.set_record(record);
  server->add_handler(rpc::kReadSnapshot, [this](const auto&, rpc::Responder responder) {
    responders.push_back(std::move(responder));
  });
  for (int index = 0; index < 1000; ++index) {
    reader.read_blocks({BlockIndex(0), BlockIndex(kMaxTransferBlocks)},
                       [](IoError, const BlockListing&, Bytes) {});
  }
  scheduler.run_for(20s);
  EXPECT_EQ(responders.size() * kMaxTransferBlocks * kBlockBytes, 4 * kMiB);
}

}  // namespace
}  // namespace remora
