// Lookups whose read of the map database takes longer than a checkpoint.
#include "store/test_snapshot_fixture.h"

namespace remora::store {
namespace {

constexpr std::array kBlocks{BlockIndex(0)};

class SlowMapReadTest : public SnapshotFixture {
 protected:
  // Runs checkpoints without a pause, as a nearly full store does, until `result` is set.
  void run_checkpoints_until_completion() {
    for (int count = 0; count < 200 && !result; ++count) {
      write_version(kBlocksPerChunk);
      run_checkpoint();
    }
  }

  auto expect_version(Sequence expected) {
    return [this, expected](IoError error, const BlockData& data) {
      result = error;
      EXPECT_TRUE(std::ranges::equal(data.versions, std::array{expected}));
      expect_valid_contents(kReplicaId, kBlocks, data);
    };
  }

  std::optional<IoError> result;
};

TEST_F(SlowMapReadTest, CheckpointsDoNotStarveAReadOfAnUncachedPage) {
  const Sequence version = write_version(0);
  run_checkpoint();
  restart();
  map_state.read_delay = 30ms;
  get_replica().read_blocks(kBlocks, Sequence(), ReadPriority::kGuest, expect_version(version));
  run_checkpoints_until_completion();
  EXPECT_EQ(result, IoError::kNone);
}

TEST_F(SlowMapReadTest, CheckpointsDoNotStarveAReadOfARetainedVersion) {
  const Sequence version = write_version(0);
  const Sequence snapshot = create_snapshot();
  write_version(0);
  map_state.read_delay = 30ms;
  get_replica().read_snapshot_blocks(snapshot, kBlocks, Sequence(), ReadPriority::kGuest,
                                     expect_version(version));
  run_checkpoints_until_completion();
  EXPECT_EQ(result, IoError::kNone);
}

TEST_F(SlowMapReadTest, OverlappingReadsDoNotStarveCheckpoints) {
  const Sequence version = write_version(0);
  const Sequence snapshot = create_snapshot();
  map_state.read_delay = 30ms;
  int pending_count = 0;
  for (int count = 0; count < 200; ++count) {
    write_version(0);
    get_replica().read_snapshot_blocks(snapshot, kBlocks, Sequence(), ReadPriority::kGuest,
                                       expect_version(version));
    ++pending_count;
    store->write_checkpoint([&](const absl::Status&) { --pending_count; });
    scheduler.run_for(map_state.read_delay / 4);
    ASSERT_LE(pending_count, 20);  // Two checkpoints, of which each waits for two reads.
  }
  EXPECT_EQ(result, IoError::kNone);
}

}  // namespace
}  // namespace remora::store
