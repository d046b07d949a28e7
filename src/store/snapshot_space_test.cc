// The space of retained versions: cleaning, and the deletion of snapshots.
#include "store/test_snapshot_fixture.h"

namespace remora::store {
namespace {

constexpr uint64_t kChunkCount = 300;

class SnapshotSpaceTest : public SnapshotFixture {
 protected:
  // A sweep's budget is then 64 units of work.
  SnapshotSpaceTest() {
    options.checkpoint_interval_bytes = 128 * kKiB;
    options.map_cache_bytes = 0;
    options.is_thin = false;
  }

  // Writes the first block of each chunk, between blocks that become garbage.
  void write_chunks() {
    for (uint64_t chunk = 0; chunk < kChunkCount; ++chunk) {
      write_version(chunk * kBlocksPerChunk);
      write_version(kChunkCount * kBlocksPerChunk);
    }
  }

  // A thin store cleans its garbage at once.
  void restart_as_thin_store() {
    ASSERT_EQ(flush(get_replica()), IoError::kNone);
    options.is_thin = true;
    restart();
  }

  void clean_segments() {
    restart_as_thin_store();
    scheduler.run_for(1min);
    EXPECT_GT(store->get_activity().cleaned_bytes, 10 * kMinSegmentBytes);
  }

  void expect_snapshot_contents(Sequence snapshot, const std::map<BlockIndex, Sequence>& expected) {
    for (const auto& [block, version] : expected) {
      ASSERT_EQ(read_snapshot_version(snapshot, block.value()), version)
          << "block=" << block.value();
    }
  }
};

TEST_F(SnapshotSpaceTest, CleanerMovesRetainedAndCurrentVersionsSeparately) {
  write_chunks();
  const auto expected = versions;
  const Sequence snapshot = create_snapshot();
  write_chunks();
  clean_segments();
  expect_all_blocks_readable();
  expect_snapshot_contents(snapshot, expected);
  EXPECT_EQ(get_retained_block_count(), expected.size());
}

TEST_F(SnapshotSpaceTest, CleanerMovesRetainedVersionsInSegmentsOfFormatVersionTwo) {
  write_chunks();
  const auto expected = versions;
  run_checkpoint();
  crash();
  const uint64_t initial_count = convert_summaries_to_version_two();
  restart();
  const Sequence snapshot = create_snapshot();
  for (const auto& [block, version] : expected) write_version(block.value(), 1, RecordKind::kZero);
  clean_segments();
  EXPECT_LT(count_rows(Table::kOldSegmentSummary), initial_count / 2);
  expect_snapshot_contents(snapshot, expected);
}

TEST_F(SnapshotSpaceTest, SweepIsBoundedAndResumesAfterEachPowerLoss) {
  write_chunks();
  const Sequence snapshot = create_snapshot();
  write_chunks();
  run_checkpoint();
  uint64_t retained_count = get_retained_block_count();
  ASSERT_EQ(retained_count, kChunkCount + 1);
  delete_snapshot(snapshot);
  ASSERT_EQ(flush(get_replica()), IoError::kNone);
  while (retained_count > 0) {
    restart();
    ASSERT_LT(get_retained_block_count(), retained_count);
    ASSERT_LE(retained_count - get_retained_block_count(), 20);
    retained_count = get_retained_block_count();
  }
  EXPECT_EQ(count_rows(Table::kHistory), 0);
  expect_all_blocks_readable();
}

TEST_F(SnapshotSpaceTest, DeletionDuringASweepFreesTheChunksAlreadySwept) {
  write_chunks();
  const auto expected = versions;
  std::array<Sequence, 3> snapshots;
  for (Sequence& snapshot : snapshots) {
    snapshot = create_snapshot();
    write_chunks();
  }
  run_checkpoint();
  delete_snapshot(snapshots[1]);
  ASSERT_TRUE(
      scheduler.run_until([&] { return get_retained_block_count() < kChunkCount * 5 / 2; }));
  delete_snapshot(snapshots[2]);
  run_checkpoint();
  restart();
  scheduler.run_for(1min);
  EXPECT_EQ(get_retained_block_count(), expected.size());
  expect_snapshot_contents(snapshots[0], expected);
}

TEST_F(SnapshotSpaceTest, DeletionFreesAStoreThatIsFullOfRetainedVersions) {
  for (int refusal_count = 0; refusal_count < 3;) {
    if (write(0, 32) == IoError::kNone) {
      refusal_count = 0;
      create_snapshot();
    } else {
      ++refusal_count;
      scheduler.run_for(20s);
    }
  }
  ASSERT_TRUE(store->get_usage().is_nearly_full());
  get_replica().merge_snapshots({{}, last_sequence});
  ASSERT_EQ(flush(get_replica()), IoError::kNone);
  scheduler.run_for(5s);
  EXPECT_EQ(store->get_usage().live_bytes, 32 * kBlockBytes);
  EXPECT_EQ(write(0, 32), IoError::kNone);
}

// Such a snapshot's content is unspecified.
TEST_F(SnapshotSpaceTest, SnapshotsThatAreLearnedTooLateLeakNoSpace) {
  restart_as_thin_store();
  sim::Random& random = scheduler.get_random();
  for (int count = 1; count <= 3000; ++count) {
    const bool is_zero = random.draw_boolean(0.2);
    write_version(random.draw_index(50), random.draw_log_uniform(1, is_zero ? 2048 : 8),
                  is_zero ? RecordKind::kZero : RecordKind::kData);
    if (count % 50 == 0)
      get_replica().merge_snapshots({{last_sequence - random.draw_index(50)}, Sequence()});
  }
  ASSERT_GT(get_retained_block_count(), 0);
  ASSERT_GT(store->get_activity().cleaned_bytes, 0);
  get_replica().merge_snapshots({{}, last_sequence});
  scheduler.run_for(1min);
  EXPECT_EQ(store->get_usage().live_bytes, versions.size() * kBlockBytes);
  EXPECT_EQ(count_rows(Table::kHistory), 0);
  expect_all_blocks_readable();
}

TEST_F(SnapshotSpaceTest, TrimAndReplicaDeletionFreeTheHistory) {
  for (const bool deletes_replica : {false, true}) {
    write_chunks();
    create_snapshot();
    write_chunks();
    if (deletes_replica) {
      store->delete_replica(kReplicaId, 1, [](IoError) {});
    } else {
      get_replica().trim(last_sequence);
    }
    run_checkpoint();
    restart();
    scheduler.run_for(1min);
    EXPECT_EQ(store->get_usage().live_bytes, 0);
    EXPECT_EQ(get_retained_block_count(), 0);
    EXPECT_EQ(count_rows(Table::kHistory), 0);
  }
  EXPECT_EQ(count_rows(Table::kReplica), 0);
}

}  // namespace
}  // namespace remora::store
