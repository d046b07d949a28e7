// One damaged block fails a member's whole slice.
#include "backup/slice_reader.h"

#include <gmock/gmock.h>

#include "backup/export_job.h"
#include "proto/conversions.h"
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
    if (silent_replica_ids.contains(request.source().replica_id()))
      return pending_responders.push_back(std::move(responder));
    BlockSet blocks(BlockIndex(request.first_block()), BlockIndex(request.end_block()));
    blocks.intersect(damaged_blocks[request.source().replica_id()]);
    if (!blocks.empty()) return responder.fail(absl::DataLossError("a block is damaged"));
    proto::FillResponse response;
    response.set_end_block(request.end_block());
    if (!outdated_replica_ids.contains(request.source().replica_id()))
      *response.mutable_coverage() = encode_intervals(SequenceSet(Sequence(1), Sequence(2)));
    responder.reply(response);
  }

  bool handle_slice(BlockIndex first_block, const proto::FillResponse& slice,
                    Bytes /*data*/) override {
    if (decode_intervals<Sequence>(slice.coverage())->empty()) return false;
    received_blocks.add(first_block, BlockIndex(slice.end_block()));
    return true;
  }
  void handle_missing_sources() override {}

  bool read_volume(BlockIndex end_block = kEndBlock, Duration timeout = 30s) {
    EXPECT_TRUE(reader.set_sources(sources).ok());
    client_process.post(
        0s, [&] { reader.read_range({{}, end_block}, {}, [this] { is_complete = true; }); });
    const Instant deadline = client_process.get_time() + timeout;
    EXPECT_TRUE(
        scheduler.run_until([&] { return is_complete || client_process.get_time() > deadline; }));
    return is_complete;
  }

  ExportContext context{client_process, client_network, {}};
  SliceReader reader{context, *this};
  std::map<uint64_t, BlockSet> damaged_blocks;  // By replica id.
  proto::VolumeSources sources;
  std::set<uint64_t> requested_replica_ids;
  std::set<uint64_t> silent_replica_ids;
  std::set<uint64_t> outdated_replica_ids;
  std::vector<rpc::Responder> pending_responders;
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

TEST_F(SliceReaderTest, MergesTheSlicesOfSparesThatAreDamagedInAdjacentBlocks) {
  outdated_replica_ids = {1, 2, 3};
  for (uint64_t index = 0; index < 2; ++index) {
    proto::Member& spare = *sources.mutable_record()->add_members();
    spare.set_replica_id(4 + index);
    spare.set_host("host1");
    spare.set_role(proto::ROLE_SPARE);
    damaged_blocks[4 + index] = BlockSet(kDamagedBlock + index, kDamagedBlock + index + 1);
  }
  const BlockIndex end_block = get_first_block(ChunkIndex(8));
  EXPECT_TRUE(read_volume(end_block)) << context.stall_cause;
  EXPECT_EQ(received_blocks, BlockSet({}, end_block));
}

TEST_F(SliceReaderTest, ReachesTheThirdCopyWithinTheProgressTimeout) {
  silent_replica_ids = {1, 2};
  EXPECT_TRUE(read_volume(BlockIndex(1), ExportJob::kProgressTimeout)) << context.stall_cause;
}

TEST_F(SliceReaderTest, PrefersAMemberThatIsNotExcluded) {
  for (const int index : {0, 1})
    sources.mutable_record()->mutable_members(index)->set_is_excluded(true);
  EXPECT_TRUE(read_volume(BlockIndex(1)));
  EXPECT_THAT(requested_replica_ids, testing::ElementsAre(3));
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
