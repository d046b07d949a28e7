// The work of requests, checkpoints and single events, counted on large and fragmented replicas.
#include <malloc.h>

#include "store/format/map_rows.h"
#include "store/test_store_fixture.h"

namespace remora::store {
namespace {

class BoundedWorkTest : public StoreFixture {
 protected:
  static constexpr uint64_t kMaxDropsPerEvent = 128;

  BoundedWorkTest() : StoreFixture(4096) {
    options.is_thin = false;
    options.map_cache_bytes = 0;
    options.scrub_period = 100'000h;
  }

  void write_checkpoint() {
    ASSERT_EQ(wait_for<absl::Status>([&](auto done) { store->write_checkpoint(done); }),
              absl::OkStatus());
    scheduler.run_for(1s);
  }

  void write_to_chunks(uint64_t chunk_count, uint32_t block_count, RecordKind kind) {
    for (uint64_t chunk = 0; chunk < chunk_count; ++chunk) {
      ASSERT_EQ(write(chunk * kBlocksPerChunk, block_count, kind), IoError::kNone);
    }
  }

  // Returns the last chunk's block.
  uint64_t trim_many_chunks() {
    constexpr uint64_t kChunkCount = 2000;
    write_to_chunks(kChunkCount, 1, RecordKind::kData);
    get_replica().trim(last_sequence);
    EXPECT_GE(count_data_chunks(), kChunkCount - kMaxDropsPerEvent);
    return (kChunkCount - 1) * kBlocksPerChunk;
  }

  uint64_t count_data_chunks() { return get_replica().get_data_chunks().get_count(); }
};

TEST_F(BoundedWorkTest, DiscardOfAlmostAChunkCostsOneSmallRow) {
  constexpr uint64_t kChunkCount = 500;
  write_to_chunks(kChunkCount, kBlocksPerChunk - 1, RecordKind::kZero);
  write_checkpoint();
  EXPECT_LT(map_state.written_bytes, 100 * kChunkCount);
  EXPECT_LT(scheduler.get_event_count(), 10 * kChunkCount);
  EXPECT_EQ(count_data_chunks(), 0);
  restart();
  EXPECT_EQ(list(get_replica()).size(), kChunkCount);
  EXPECT_EQ(read_block(kBlocksPerChunk - 2, Sequence(1)), IoError::kNone);
  EXPECT_EQ(read_block(kBlocksPerChunk - 1, Sequence(1)), IoError::kOutdated);
}

TEST_F(BoundedWorkTest, RequestsCostNoMoreInALargeReplica) {
  // Returns the events, the rows and page blocks read, and the bytes written.
  const auto measure_requests = [&](uint64_t chunk_count) {
    write_to_chunks(chunk_count, 1, RecordKind::kZero);
    for (int count = 0; count < 64; ++count) write_checkpoint();  // Empties the journal.
    map_state.read_count = map_state.page_read_count = map_state.written_bytes = 0;
    const uint64_t event_count = scheduler.get_event_count();
    write_to_chunks(256, kBlocksPerChunk - 1, RecordKind::kZero);
    write_to_chunks(256, 1, RecordKind::kData);
    write_checkpoint();
    expect_all_blocks_readable();
    write_to_chunks(1, kMaxZeroBlocks, RecordKind::kZero);
    return std::array{scheduler.get_event_count() - event_count,
                      map_state.read_count + map_state.page_read_count, map_state.written_bytes};
  };
  const auto small_costs = measure_requests(256);
  const auto large_costs = measure_requests(128'000);
  for (size_t index = 0; index < small_costs.size(); ++index) {
    EXPECT_LE(large_costs.at(index), small_costs.at(index) * 11 / 10) << "index=" << index;
  }
}

TEST_F(BoundedWorkTest, CacheHoldsOneBlockPerChunkInAHundredBytes) {
  constexpr uint64_t kChunkCount = 1000;
  options.map_cache_bytes = 100 * kChunkCount;
  write_to_chunks(kChunkCount, 1, RecordKind::kData);
  write_checkpoint();
  restart();
  map_state.page_read_count = 0;
  expect_all_blocks_readable();
  expect_all_blocks_readable();
  EXPECT_EQ(map_state.page_read_count, kChunkCount);
}

TEST_F(BoundedWorkTest, SlowCheckpointDelaysOnlyTheReplicaThatFillsTheDelta) {
  Replica& other = store->create_replica({ReplicaId(2), VolumeId(2), 1'280'000}, kEpoch);
  map_state.max_latency = 10h;
  uint64_t discard_count = 0;
  std::function<void()> discard_next = [&] {
    RecordHeader header =
        make_header(discard_count * kMaxZeroBlocks, kMaxZeroBlocks, RecordKind::kZero);
    header.sequence = Sequence(discard_count + 1);
    const auto commit = [&](IoError error) {
      EXPECT_EQ(error, IoError::kNone);
      other.commit(kEpoch, Sequence(++discard_count));
      if (discard_count < 5000) discard_next();
    };
    ASSERT_EQ(append_record(other, header, commit), IoError::kNone);
  };
  discard_next();
  scheduler.run_for(10s);
  EXPECT_LT(discard_count, 600);
  const Duration start = scheduler.get_time();
  write_to_chunks(1000, 8, RecordKind::kData);
  EXPECT_EQ(flush(other), IoError::kNone);
  EXPECT_LT(scheduler.get_time() - start, 1s);

  map_state.max_latency = 1ms;
  scheduler.run_for(21h);
  EXPECT_EQ(discard_count, 5000);
}

TEST_F(BoundedWorkTest, TrimDropsChunksInSlices) {
  trim_many_chunks();
  uint64_t chunk_count = count_data_chunks();
  EXPECT_TRUE(scheduler.run_until([&] {
    EXPECT_LE(chunk_count - count_data_chunks(), kMaxDropsPerEvent);
    chunk_count = count_data_chunks();
    return store->get_usage().live_bytes == 0;
  }));
}

TEST_F(BoundedWorkTest, MemoryFollowsTheWrittenChunksAndNotTheirSpread) {
  constexpr uint64_t kChunkCount = 4000;
  const size_t initial_bytes = mallinfo2().uordblks;
  for (uint64_t group = 0; group < kChunkCount; ++group) {
    const BlockRun run{get_first_block(get_first_chunk(group)), kBlocksPerChunk, Sequence(1), true};
    ASSERT_EQ(fill(get_replica(), run), IoError::kNone);
  }
  write_checkpoint();
  // Includes the simulated map database.
  EXPECT_LT(mallinfo2().uordblks, initial_bytes + (kChunkCount * kKiB));
}

TEST_F(BoundedWorkTest, ReadJoinsBlocksThatAreNearEachOtherInAnyOrder) {
  std::vector<BlockIndex> blocks(kMaxTransferBlocks);
  std::iota(blocks.begin(), blocks.end(), BlockIndex());
  for (const BlockIndex block : blocks)
    ASSERT_EQ(write(block.value() * 7 % kMaxTransferBlocks, 1), IoError::kNone);
  const uint64_t initial_count = disk.get_counters().read_count;
  std::vector<Sequence> versions;
  ASSERT_EQ(read(get_replica(), blocks, versions, Sequence(1)), IoError::kNone);
  EXPECT_LE(disk.get_counters().read_count, initial_count + 2);  // One for each segment.
}

TEST_F(BoundedWorkTest, TrimContinuesAfterARestart) {
  map_state.max_latency = 1us;
  trim_many_chunks();
  wait_for<absl::Status>([&](auto done) { store->write_checkpoint(done); });
  restart();
  scheduler.run_for(2s);
  EXPECT_EQ(store->get_usage().live_bytes, 0);
}

TEST_F(BoundedWorkTest, UnfinishedTrimKeepsWhatALaterFillWrites) {
  const uint64_t block = trim_many_chunks();
  ASSERT_EQ(fill(get_replica(), {BlockIndex(block + 1), 1, Sequence(5), false}), IoError::kNone);
  scheduler.run_for(2s);
  EXPECT_EQ(read_block(block + 1, Sequence(5)), IoError::kNone);
}

TEST_F(BoundedWorkTest, UnfinishedTrimKeepsWhatLaterCoverageRefersTo) {
  const uint64_t block = trim_many_chunks();
  const ChunkIndex chunk = get_chunk(BlockIndex(block));
  get_replica().add_coverage(chunk, chunk + 1, {last_sequence, last_sequence + 1});
  scheduler.run_for(2s);
  EXPECT_EQ(read_block(block, last_sequence), IoError::kNone);
}

TEST_F(BoundedWorkTest, DeletionOfManyReplicasSharesOneLimitPerCheckpoint) {
  constexpr uint64_t kChunkCount = 512;
  options.checkpoint_interval_bytes = 4 * kMiB;
  write_checkpoint();
  restart();
  for (uint64_t id = 2; id < 50; ++id) {
    Replica& replica = store->create_replica({ReplicaId(id), VolumeId(id), kChunkCount}, kEpoch);
    for (ChunkIndex chunk; chunk.value() < kChunkCount; ++chunk) {
      ASSERT_EQ(fill(replica, {get_first_block(chunk), 1, Sequence(1)}), IoError::kNone);
    }
    ASSERT_EQ(flush(replica), IoError::kNone);
  }
  write_checkpoint();
  map_state.max_latency = 100ms;
  for (uint64_t id = 1; id < 50; ++id) store->delete_replica(ReplicaId(id), 1, [](IoError) {});
  std::string checkpoint;
  uint64_t live_bytes = store->get_usage().live_bytes;
  EXPECT_TRUE(scheduler.run_until([&] {
    EXPECT_LT(live_bytes - store->get_usage().live_bytes, kChunkCount * kBlockBytes);
    const std::string& row = map_state.rows.at(encode_key({Table::kCheckpoint}));
    if (std::exchange(checkpoint, row) != row) live_bytes = store->get_usage().live_bytes;
    // The tables of pages, replicas and their usage sort last.
    return map_state.rows.rbegin()->first < encode_key({Table::kPage});
  }));
}

}  // namespace
}  // namespace remora::store
