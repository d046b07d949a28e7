// The reuse of garbage blocks by a full store.
#include "store/test_intercepting_disk.h"
#include "store/test_store_fixture.h"

namespace remora::store {
namespace {

constexpr uint64_t kSegmentCount = 256;
constexpr uint64_t kCapacityBlocks = kSegmentCount * kMinSegmentBytes / kBlockBytes;
constexpr uint64_t kBlockCount = kCapacityBlocks * 70 / 100 / 8 * 8;

class SegmentRecyclerTest : public StoreFixture {
 protected:
  SegmentRecyclerTest() : StoreFixture(kSegmentCount) {
    options.is_thin = false;
    data_file = &dropping_disk;
  }
  void TearDown() override { crash(); }

  void overwrite_randomly(uint64_t write_count, uint32_t block_count = 1) {
    for (; write_count > 0; --write_count) {
      const uint64_t index = scheduler.get_random().draw_index(kBlockCount / block_count);
      ASSERT_EQ(write(index * block_count, block_count), IoError::kNone);
    }
  }
  void age_store(uint32_t block_count = 1) {
    for (uint64_t block = 0; block < kBlockCount; block += 8)
      ASSERT_EQ(write(block, 8), IoError::kNone);
    overwrite_randomly(kBlockCount / 3 / block_count, block_count);
  }
  // Returns the data file's bytes per written byte.
  double measure_amplification(uint32_t block_count) {
    constexpr uint64_t kWrittenBlocks = 4000;
    const uint64_t initial_bytes = store->get_activity().written_bytes;
    overwrite_randomly(kWrittenBlocks / block_count, block_count);
    return 1.0 * (store->get_activity().written_bytes - initial_bytes) / kBlockBytes /
           kWrittenBlocks;
  }

  InterceptingDisk dropping_disk{disk};
};

// Each write has a header block. Superblocks and attestations add the rest.
TEST_F(SegmentRecyclerTest, OverwritesMoveNoBlocks) {
  age_store();
  EXPECT_LT(measure_amplification(1), 2.1);
  restart();
  get_replica().commit(kEpoch, last_sequence);
  expect_all_blocks_readable();
}

TEST_F(SegmentRecyclerTest, LargerOverwritesReuseTheirOwnExtents) {
  age_store(4);
  overwrite_randomly(kBlockCount / 2, 4);  // Only cleaning reclaims the first writes' headers.
  EXPECT_LT(measure_amplification(4), 1.4);
  expect_all_blocks_readable();
}

TEST_F(SegmentRecyclerTest, DisabledRecyclingLeavesGarbageToTheCleaner) {
  ASSERT_EQ(flush(get_replica()), IoError::kNone);
  options.can_recycle_segments = false;
  restart();
  age_store();
  EXPECT_GT(measure_amplification(1), 3);
  EXPECT_EQ(store->get_activity().recycled_bytes, 0);
}

TEST_F(SegmentRecyclerTest, AcceptsWritesThatFitNoExtent) {
  age_store();
  overwrite_randomly(kBlockCount / kMaxTransferBlocks, kMaxTransferBlocks);
  expect_all_blocks_readable();
}

TEST_F(SegmentRecyclerTest, DropsABatchWhoseExternalDataIsMissing) {
  age_store();
  TestBlocks lost;
  lost.add_blocks(kReplicaId, BlockIndex(0), 1, last_sequence + 1);
  dropping_disk.is_dropped = [&](uint64_t, Bytes data) {
    return std::ranges::equal(data, lost.data);
  };
  ASSERT_EQ(append_record(get_replica(), make_header(0, 1, RecordKind::kData),
                          [](IoError) { ADD_FAILURE() << "acknowledged without its data"; }),
            IoError::kNone);
  scheduler.run_for(1s);
  restart();
  get_replica().commit(kEpoch, last_sequence + 1);
  expect_all_blocks_readable();
}

TEST_F(SegmentRecyclerTest, BatchOfManyExtentsIsDurableAfterOneSync) {
  constexpr uint64_t kRecordCount = 50;
  age_store();
  const uint64_t synced_write_count = disk.get_counters().synced_write_count;
  const uint64_t recycled_bytes = store->get_activity().recycled_bytes;
  uint64_t durable_count = 0;
  for (uint64_t block = 0; block < kRecordCount; ++block) {
    ASSERT_EQ(append_record(get_replica(), make_header(block, 1, RecordKind::kData),
                            [&](IoError) { ++durable_count; }),
              IoError::kNone);
    versions[BlockIndex(block)] = ++last_sequence;
  }
  ASSERT_TRUE(scheduler.run_until([&] { return durable_count == kRecordCount; }));
  EXPECT_GT(store->get_activity().recycled_bytes - recycled_bytes, kRecordCount * kBlockBytes / 2);
  EXPECT_LE(disk.get_counters().synced_write_count - synced_write_count, 2);
  restart();
  get_replica().commit(kEpoch, last_sequence);
  expect_all_blocks_readable();
}

TEST_F(SegmentRecyclerTest, SlowReadKeepsItsBlockFromReuse) {
  age_store();
  disk.get_options().latency = {1h, 1h};
  std::optional<IoError> result;
  get_replica().read_blocks(std::array{BlockIndex(0)}, Sequence(1), ReadPriority::kGuest,
                            [&](IoError error, const BlockData&) { result = error; });
  disk.get_options() = {};
  ASSERT_EQ(write(0, 1), IoError::kNone);
  overwrite_randomly(kBlockCount);
  ASSERT_FALSE(result.has_value());
  scheduler.run_for(1h);
  EXPECT_EQ(result, IoError::kNone);
}

// The data file still admits the previous checkpoint, so it must still have that one's blocks.
TEST_F(SegmentRecyclerTest, KeepsTheBlocksThatAnUnconfirmedCheckpointFrees) {
  age_store();
  scheduler.run_for(1min);
  const auto previous_rows = map_state.rows;
  std::set<uint64_t> live_offsets;
  for (uint64_t block = 0; block < kBlockCount; block += 200) {
    if (const auto offsets = find_copies(block); offsets.size() == 1)
      live_offsets.insert(offsets.front());
  }
  dropping_disk.is_dropped = [&](uint64_t offset_bytes, Bytes) {
    EXPECT_FALSE(live_offsets.contains(offset_bytes));
    return offset_bytes < 2 * kBlockBytes && map_state.rows != previous_rows;
  };
  for (uint64_t block = 0; block < kBlockCount; block += 200)
    ASSERT_EQ(write(block, 1, RecordKind::kZero), IoError::kNone);
  scheduler.run_for(1min);
  ASSERT_TRUE(map_state.rows != previous_rows);
  for (uint64_t block = 0; write(block, 1) == IoError::kNone; ++block) continue;
  // An early reuse of the summaries may also fail the check of the live count.
  EXPECT_EQ(store->get_health(), absl::OkStatus());
}

TEST_F(SegmentRecyclerTest, AbsentSummaryFailsTheStoreInsteadOfFreeingItsBlocks) {
  age_store();
  scheduler.run_for(1min);
  const uint64_t recycled_bytes = store->get_activity().recycled_bytes;
  std::erase_if(map_state.rows, [](const auto& row) {
    return row.first.starts_with(static_cast<char>(Table::kSegmentSummary));
  });
  for (int count = 0; count < 50 && write(0, 1) == IoError::kNone; ++count) continue;
  EXPECT_TRUE(absl::IsDataLoss(store->get_health()));
  EXPECT_EQ(store->get_activity().recycled_bytes, recycled_bytes);
}

}  // namespace
}  // namespace remora::store
