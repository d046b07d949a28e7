// One damaged block fails a member's whole slice.
#include "backup/slice_reader.h"

#include <gmock/gmock.h>

#include "rpc/testing/rpc_fixture.h"

namespace remora::backup {
namespace {

constexpr BlockIndex kEndBlock = get_first_block(ChunkIndex(3000));
constexpr BlockIndex kDamagedBlock = get_first_block(ChunkIndex(4)) + 37;

class SliceReaderTest : public rpc::RpcFixture, public SliceReader::Listener {
 protected:
  SliceReaderTest() {
    server->add_handler(rpc::kFill, std::bind_front(&SliceReaderTest::serve_slice, this));
    context.addresses["host1"] = listener->get_address();
    proto::VolumeRecord& record = *sources.mutable_record();
    record.set_size_bytes(kEndBlock.value() * kBlockBytes);
    for (uint64_t replica_id = 1; replica_id <= kCopyCount; ++replica_id) {
      proto::Member& member = *record.add_members();
      member.set_replica_id(replica_id);
      member.set_host("host1");
      member.set_role(proto::ROLE_FULL);
    }
  }

  void report_lost_writes(int member_index) {
    proto::RetainedReplica& replica = *sources.add_retained_replicas();
    *replica.mutable_member() = sources.record().members(member_index);
    replica.set_truncated_epoch(1);
  }

  void serve_slice(const proto::FillRequest& request, rpc::Responder responder) {
    requested_replica_ids.insert(request.source().replica_id());
    BlockSet blocks(BlockIndex(request.first_block()), BlockIndex(request.end_block()));
    blocks.intersect(damaged_blocks[request.source().replica_id()]);
    if (!blocks.empty()) return responder.fail(absl::DataLossError("a block is damaged"));
    proto::FillResponse response;
    response.set_end_block(request.end_block());
    responder.reply(response);
  }

  bool handle_slice(BlockIndex first_block, const proto::FillResponse& slice,
                    Bytes /*data*/) override {
    received_blocks.add(first_block, BlockIndex(slice.end_block()));
    return true;
  }
  void handle_missing_sources() override {}

  bool read_volume() {
    EXPECT_TRUE(reader.set_sources(sources).ok());
    client_process.post(
        0s, [this] { reader.read_range({{}, kEndBlock}, {}, [this] { is_complete = true; }); });
    const Instant deadline = client_process.get_time() + 30s;
    EXPECT_TRUE(
        scheduler.run_until([&] { return is_complete || client_process.get_time() > deadline; }));
    return is_complete;
  }

  ExportContext context{client_process, client_network, {}};
  SliceReader reader{context, *this};
  std::map<uint64_t, BlockSet> damaged_blocks;  // By replica id.
  proto::VolumeSources sources;
  std::set<uint64_t> requested_replica_ids;
  BlockSet received_blocks;
  bool is_complete = false;
};

TEST_F(SliceReaderTest, ReadsAdjacentBlocksThatAreIntactOnDifferentMembers) {
  for (uint64_t index = 0; index < kCopyCount; ++index) {
    damaged_blocks[index + 1] = BlockSet(kDamagedBlock, kDamagedBlock + kCopyCount);
    damaged_blocks[index + 1].remove(kDamagedBlock + index, kDamagedBlock + index + 1);
  }
  EXPECT_TRUE(read_volume()) << context.stall_cause;
  EXPECT_EQ(received_blocks, BlockSet({}, kEndBlock));
}

TEST_F(SliceReaderTest, NamesTheBlockThatHasNoIntactCopy) {
  for (uint64_t replica_id = 1; replica_id <= kCopyCount; ++replica_id)
    damaged_blocks[replica_id] = BlockSet(kDamagedBlock, kDamagedBlock + 1);
  EXPECT_FALSE(read_volume());
  EXPECT_THAT(context.stall_cause,
              testing::HasSubstr(fmt::format("cannot read block {} ", kDamagedBlock)));
}

TEST_F(SliceReaderTest, SkipsAMemberWithLostWrites) {
  report_lost_writes(1);
  EXPECT_TRUE(read_volume());
  EXPECT_THAT(requested_replica_ids, testing::ElementsAre(1, 3));
  EXPECT_TRUE(reader.set_sources(sources).ok());
}

TEST_F(SliceReaderTest, FailsIfASourceReportsLostWritesLater) {
  EXPECT_TRUE(read_volume());
  report_lost_writes(1);
  EXPECT_THAT(std::string(reader.set_sources(sources).message()),
              testing::HasSubstr("repeat the export"));
}

}  // namespace
}  // namespace remora::backup
