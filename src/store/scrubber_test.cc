// Bit rot, as reads, the scrub and the cleaner find it.
#include "store/test_store_fixture.h"

namespace remora::store {
namespace {

constexpr uint64_t kRottenBlock = 3;

class BitRotTest : public StoreFixture {
 protected:
  BitRotTest() { options.scrub_period = 1h; }

  void SetUp() override {
    StoreFixture::SetUp();
    ASSERT_EQ(write(0, 8), IoError::kNone);
    ASSERT_EQ(write(8, 8), IoError::kNone);
    ASSERT_EQ(flush(get_replica()), IoError::kNone);
    disk.get_image().flip_bit(find_copies(kRottenBlock).at(0) + 1000);
  }

  void expect_only_rotten_block_damaged() {
    EXPECT_EQ(get_replica().get_damaged_blocks(),
              BlockSet(BlockIndex(kRottenBlock), BlockIndex(kRottenBlock + 1)));
    EXPECT_EQ(read_block(kRottenBlock), IoError::kDamaged);
    EXPECT_EQ(read_block(kRottenBlock + 1), IoError::kNone);
    EXPECT_EQ(get_replica().get_coverage().get_complete_through(), last_sequence);
    EXPECT_EQ(list(get_replica()).at(0).block_count, 8);
  }
};

TEST_F(BitRotTest, ReadMarksBlockAndCheckpointKeepsMark) {
  EXPECT_EQ(read_block(kRottenBlock), IoError::kDamaged);
  expect_only_rotten_block_damaged();
  scheduler.run_for(20s);
  restart();
  expect_only_rotten_block_damaged();
}

TEST_F(BitRotTest, ScrubMarksBlockWithinOnePeriod) {
  scheduler.run_for(1h);
  expect_only_rotten_block_damaged();
}

// The parameter is the time between two crashes; a segment's share of the period is 56 s.
class CrashLoopTest : public BitRotTest, public testing::WithParamInterface<Duration> {};

TEST_P(CrashLoopTest, ScrubMarksBlock) {
  // Moves the scrub's position past the segment while the block is intact.
  const uint64_t offset = find_copies(kRottenBlock + 1).at(0) - kBlockBytes + 1000;
  disk.get_image().flip_bit(offset);
  scheduler.run_for(10min);
  ASSERT_EQ(wait_for<absl::Status>([&](auto done) { store->write_checkpoint(done); }),
            absl::OkStatus());
  disk.get_image().flip_bit(offset);
  for (Duration elapsed{}; elapsed < 90min; elapsed += GetParam()) {
    restart();
    scheduler.run_for(GetParam());
  }
  expect_only_rotten_block_damaged();
}

INSTANTIATE_TEST_SUITE_P(Interval, CrashLoopTest, testing::Values<Duration>(20s, 5min));

TEST_F(BitRotTest, CleanerMovesBlockWithoutHidingDamage) {
  const uint64_t old_offset = find_copies(kRottenBlock + 1).at(0);
  // Much garbage, in segments that all have more live blocks than the rotten block's.
  ASSERT_EQ(write(100, kMaxTransferBlocks), IoError::kNone);
  for (uint64_t block = 100; block < 1400; block += kMaxTransferBlocks) {
    ASSERT_EQ(write(block, kMaxTransferBlocks), IoError::kNone);
    ASSERT_EQ(write(block, 12, RecordKind::kZero), IoError::kNone);
  }
  scheduler.run_for(20s);
  ASSERT_NE(find_copies(kRottenBlock + 1), std::vector{old_offset});
  expect_only_rotten_block_damaged();
}

TEST_F(BitRotTest, FillOfEqualVersionRepairsBlock) {
  ASSERT_EQ(read_block(kRottenBlock), IoError::kDamaged);
  ASSERT_EQ(fill(get_replica(), {BlockIndex(kRottenBlock), 1, Sequence(1), false}), IoError::kNone);
  EXPECT_TRUE(get_replica().get_damaged_blocks().empty());
  ASSERT_EQ(flush(get_replica()), IoError::kNone);
  restart();
  scheduler.run_for(1h);
  EXPECT_TRUE(get_replica().get_damaged_blocks().empty());
  expect_all_blocks_readable();
}

TEST_F(BitRotTest, OnlyCurrentOrNewerVersionClearsDamage) {
  ASSERT_EQ(write(kRottenBlock, 1), IoError::kNone);
  disk.get_image().flip_bit(find_copies(kRottenBlock).at(0));
  ASSERT_EQ(read_block(kRottenBlock), IoError::kDamaged);
  ASSERT_EQ(fill(get_replica(), {BlockIndex(kRottenBlock), 1, Sequence(1), false}), IoError::kNone);
  EXPECT_FALSE(get_replica().get_damaged_blocks().empty());
  ASSERT_EQ(write(0, kBlocksPerChunk, RecordKind::kZero), IoError::kNone);
  EXPECT_TRUE(get_replica().get_damaged_blocks().empty());
}

TEST_F(BitRotTest, FillWithAWrongChecksumMergesNothing) {
  const BlockRun run{BlockIndex(100), kMaxSliceBlocks, Sequence(1)};
  TestBlocks blocks;
  blocks.add_blocks(kReplicaId, run.first_block, run.block_count, run.version);
  blocks.data.back() ^= std::byte{1};
  EXPECT_EQ(run_operation([&](auto done) {
              get_replica().write_blocks({&run, 1}, blocks.checksums,
                                         Buffer::copy_from(blocks.data), done);
            }),
            IoError::kDamaged);
  EXPECT_EQ(read_block(100, run.version), IoError::kOutdated);
}

TEST_F(BitRotTest, BackgroundReadOfALargeSliceFindsDamageInItsLastBlock) {
  ASSERT_EQ(fill(get_replica(), {BlockIndex(100), kMaxSliceBlocks, Sequence(1)}), IoError::kNone);
  ASSERT_EQ(flush(get_replica()), IoError::kNone);
  restart();
  std::vector<BlockIndex> blocks(kMaxSliceBlocks);
  std::iota(blocks.begin(), blocks.end(), BlockIndex(100));
  const auto read_slice = [&] {
    return run_operation([&](auto done) {
      get_replica().read_blocks(blocks, Sequence(1), ReadPriority::kBackground,
                                [&, done](IoError error, const BlockData& data) {
                                  if (error == IoError::kNone)
                                    expect_valid_contents(kReplicaId, blocks, data);
                                  done(error);
                                });
    });
  };
  ASSERT_EQ(read_slice(), IoError::kNone);
  versions[blocks.back()] = Sequence(1);
  disk.get_image().flip_bit(find_copies(blocks.back().value()).at(0));
  EXPECT_EQ(read_slice(), IoError::kDamaged);
  EXPECT_EQ(get_replica().get_damaged_blocks(), BlockSet(blocks.back(), blocks.back() + 1));
}

TEST_F(BitRotTest, UnreadableSectorIsDamage) {
  disk.get_options().read_failure_probability = 1;
  EXPECT_EQ(read_block(0), IoError::kDamaged);
  EXPECT_TRUE(get_replica().get_damaged_blocks().contains(BlockIndex(0)));
  EXPECT_EQ(store->get_health(), absl::OkStatus());
}

// A fill asks the last copy for such a block again and again.
TEST_F(BitRotTest, OneUnreadableSectorLeavesTheStoreInService) {
  disk.get_options().read_failure_probability = 1;
  for (int count = 0; count < 100; ++count) ASSERT_EQ(read_block(0), IoError::kDamaged);
  EXPECT_EQ(store->get_health(), absl::OkStatus());
}

// The kernel merges adjacent requests, which then fail together.
TEST_F(BitRotTest, ConcurrentReadFailuresCountOnce) {
  disk.get_options().read_failure_probability = 1;
  int failure_count = 0;
  for (uint64_t block = 0; block < 16; ++block) {
    get_replica().read_blocks(std::array{BlockIndex(block)}, {}, ReadPriority::kGuest,
                              [&](IoError error, const BlockData&) {
                                EXPECT_EQ(error, IoError::kDamaged);
                                ++failure_count;
                              });
  }
  ASSERT_TRUE(scheduler.run_until([&] { return failure_count == 16; }));
  EXPECT_EQ(store->get_health(), absl::OkStatus());
}

TEST_F(BitRotTest, FailedReadAcrossAGapIsRepeatedOneBlockAtATime) {
  std::vector<BlockIndex> blocks;
  for (uint64_t block = kRottenBlock + 1; block < 16; block += 2) blocks.emplace_back(block);
  const uint64_t read_count = disk.get_counters().read_count;
  disk.get_options().read_failure_probability = 1;
  std::optional<IoError> result;
  get_replica().read_blocks(blocks, {}, ReadPriority::kGuest,
                            [&](IoError error, const BlockData&) { result = error; });
  ASSERT_TRUE(scheduler.run_until([&] { return store->get_activity().read_error_count == 1; }));
  EXPECT_EQ(disk.get_counters().read_count, read_count + 2);
  disk.get_options().read_failure_probability = 0;
  ASSERT_TRUE(scheduler.run_until([&] { return result.has_value(); }));
}

TEST_F(BitRotTest, ManyUnreadableBlocksLeaveAStoreWithAReadableSuperblockInService) {
  for (uint64_t block = 0; block < 16; ++block) {
    std::optional<IoError> result;
    disk.get_options().read_failure_probability = 1;
    get_replica().read_blocks(std::array{BlockIndex(block)}, {}, ReadPriority::kGuest,
                              [&](IoError error, const BlockData&) { result = error; });
    ASSERT_TRUE(
        scheduler.run_until([&] { return store->get_activity().read_error_count > block; }));
    disk.get_options().read_failure_probability = 0;
    scheduler.run_for(100ms);
    EXPECT_EQ(result, IoError::kDamaged);
  }
  EXPECT_EQ(store->get_health(), absl::OkStatus());
}

TEST_F(BitRotTest, DamageMarkSurvivesACrashWithinTheCheckpointDelay) {
  ASSERT_EQ(read_block(kRottenBlock), IoError::kDamaged);
  scheduler.run_for(100ms);
  restart();
  EXPECT_TRUE(get_replica().get_damaged_blocks().contains(BlockIndex(kRottenBlock)));
}

TEST_F(BitRotTest, ScrubRetriesFailedReadBlockByBlock) {
  const uint64_t read_count = disk.get_counters().read_count;
  disk.get_options().read_failure_probability = 1;
  ASSERT_TRUE(scheduler.run_until([&] { return disk.get_counters().read_count > read_count; }, 1h));
  scheduler.run_for(500us);
  disk.get_options().read_failure_probability = 0;
  scheduler.run_for(1s);
  expect_only_rotten_block_damaged();
}

TEST_F(BitRotTest, ScrubFindsACorruptMapPageThatNoRequestReads) {
  ASSERT_EQ(write(0, kBlocksPerChunk, RecordKind::kZero), IoError::kNone);
  ASSERT_EQ(write(get_replica().get_info().chunk_count / 2 * kBlocksPerChunk, 1), IoError::kNone);
  scheduler.run_for(1h);
  ASSERT_EQ(store->get_health(), absl::OkStatus());
  for (auto& [key, value] : map_state.rows) {
    if (key.front() == SimulatedMapState::kPageBlockPrefix && !value.empty()) value.front() ^= 1;
  }
  scheduler.run_for(61min);
  EXPECT_TRUE(absl::IsDataLoss(store->get_health())) << store->get_health();
}

TEST_F(BitRotTest, PersistentReadFailuresTakeStoreOutOfService) {
  disk.get_options().read_failure_probability = 1;
  scheduler.run_for(1h);
  EXPECT_FALSE(store->get_health().ok());
}

}  // namespace
}  // namespace remora::store
