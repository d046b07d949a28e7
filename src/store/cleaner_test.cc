// Space: the file's footprint, and the behaviour of a full store.
#include "store/format/map_rows.h"
#include "store/test_store_fixture.h"

namespace remora::store {
namespace {

constexpr uint64_t kSegmentCount = 128;
constexpr uint64_t kCapacityBytes = kSegmentCount * kMinSegmentBytes;
constexpr uint64_t kCapacityBlocks = kCapacityBytes / kBlockBytes;
// The pool, the open segments and three checkpoint intervals.
constexpr uint64_t kOverheadBytes = (8 + 4 + (3 * 4)) * kMinSegmentBytes;

class CleanerTest : public StoreFixture {
 protected:
  explicit CleanerTest(uint64_t segment_count = kSegmentCount) : StoreFixture(segment_count) {}

  // Returns the number of refusals.
  uint64_t write_with_retries(uint64_t first_block, uint32_t block_count) {
    uint64_t refusal_count = 0;
    for (; write(first_block, block_count) != IoError::kNone && !HasFailure(); ++refusal_count) {
      EXPECT_LT(refusal_count, 1000);
      scheduler.run_for(1ms);
    }
    return refusal_count;
  }

  // Returns the number of blocks written from block zero on.
  uint64_t write_until_refused_permanently() {
    uint64_t block = 0;
    for (int refusal_count = 0; refusal_count < 3;) {
      const IoError error = write(block, 8);
      if (error == IoError::kNone) {
        block += 8;
        refusal_count = 0;
      } else {
        EXPECT_EQ(error, IoError::kNoSpace);
        ++refusal_count;
        scheduler.run_for(20s);
      }
    }
    return block;
  }

  uint64_t draw_block(uint64_t block_count) {
    return scheduler.get_random().draw_index(block_count);
  }
  uint64_t get_footprint_bytes() { return disk.get_image().get_allocated_bytes(); }
};

// Only the cleaner reclaims garbage.
class SequentialCleanerTest : public CleanerTest {
 protected:
  explicit SequentialCleanerTest(uint64_t segment_count = kSegmentCount)
      : CleanerTest(segment_count) {
    options.can_recycle_segments = false;
  }
};

// The parameter is `can_recycle_segments`.
class OverwriteTest : public CleanerTest, public testing::WithParamInterface<bool> {
 protected:
  OverwriteTest() { options.can_recycle_segments = GetParam(); }
};
INSTANTIATE_TEST_SUITE_P(Recycling, OverwriteTest, testing::Bool());

TEST_F(CleanerTest, FootprintStaysBoundedUnderOverwrites) {
  constexpr uint64_t kBlockCount = kCapacityBlocks / 8;
  for (uint64_t count = 0; count < 3 * kCapacityBlocks; ++count) {
    ASSERT_EQ(write(draw_block(kBlockCount), 1), IoError::kNone);
    ASSERT_LE(get_footprint_bytes(), (2 * kBlockCount * kBlockBytes) + kOverheadBytes);
  }
  expect_all_blocks_readable();
}

TEST_F(SequentialCleanerTest, KeepsBlocksThatItCannotRead) {
  constexpr uint64_t kBlockCount = kCapacityBlocks / 8;
  disk.get_options().read_failure_probability = 0.2;
  for (uint64_t count = 0; count < kCapacityBlocks / 3; ++count)
    ASSERT_EQ(write(draw_block(kBlockCount), 1), IoError::kNone);
  ASSERT_FALSE(get_replica().get_damaged_blocks().empty());
  disk.get_options().read_failure_probability = 0;
  scheduler.run_for(5min);
  EXPECT_LE(get_footprint_bytes(), (2 * kBlockCount * kBlockBytes) + kOverheadBytes);
  expect_all_blocks_readable();
}

TEST_P(OverwriteTest, KeepsUpWithOverwritesAtSeventyPercent) {
  constexpr uint64_t kBlockCount = kCapacityBlocks * 7 / 10;
  for (uint64_t block = 0; block < kBlockCount; ++block) ASSERT_EQ(write(block, 1), IoError::kNone);
  for (uint64_t count = 0; count < kCapacityBlocks; ++count) {
    ASSERT_EQ(write(draw_block(kBlockCount), 1), IoError::kNone);
  }
  expect_all_blocks_readable();
}

TEST_F(CleanerTest, CleansSegmentsOfFormatVersionTwo) {
  constexpr uint64_t kBlockCount = kCapacityBlocks * 7 / 10;
  const auto overwrite = [&] {
    for (uint64_t count = 0; count < 2 * kBlockCount; ++count)
      write_with_retries(draw_block(kBlockCount), 1);
  };
  overwrite();
  ASSERT_EQ(flush(get_replica()), IoError::kNone);
  crash();
  const uint64_t initial_count = convert_summaries_to_version_two();
  options.map_cache_bytes = 0;
  restart();
  overwrite();
  const uint64_t remaining_count = std::ranges::count_if(map_state.rows, [](const auto& row) {
    return row.first.starts_with(static_cast<char>(Table::kOldSegmentSummary));
  });
  EXPECT_LT(remaining_count, initial_count / 10);
  expect_all_blocks_readable();
}

TEST_P(OverwriteTest, SlowsWriterDownInsteadOfRefusingIt) {
  constexpr uint64_t kBlockCount = kCapacityBlocks * 7 / 10;
  map_state.max_latency = 10ms;
  for (uint64_t block = 0; block < kBlockCount; block += 8)
    ASSERT_EQ(write(block, 8), IoError::kNone);
  for (uint64_t count = 0; count < kCapacityBlocks / 4; ++count) {
    ASSERT_EQ(write(draw_block(kBlockCount), 4), IoError::kNone);
  }
}

TEST_F(CleanerTest, DiscardIsNotSlowedDownWithTheWriters) {
  for (uint64_t block = 0; block < kCapacityBlocks * 7 / 10; block += 8)
    write_with_retries(block, 8);
  map_state.max_latency = 1h;
  while (write(0, 8) == IoError::kNone) continue;
  const Duration start = scheduler.get_time();
  ASSERT_EQ(write(0, 8, RecordKind::kZero), IoError::kNone);
  EXPECT_LT(scheduler.get_time() - start, 1ms);
}

TEST_F(CleanerTest, MakesProgressNearlyFullAcrossPowerLosses) {
  uint64_t block_count = 0;
  for (; !store->get_usage().is_nearly_full(); block_count += 8) write_with_retries(block_count, 8);
  for (int round = 0; round < 40 && !HasFailure(); ++round) {
    for (uint64_t count = draw_block(40); count > 0; --count) {
      write_with_retries(draw_block(block_count / 8) * 8, 7);
    }
    restart();
    get_replica().commit(kEpoch, last_sequence);
  }
  expect_all_blocks_readable();
}

TEST_F(CleanerTest, IdleStoreReturnsDiscardedSpace) {
  constexpr uint64_t kBlockCount = kCapacityBlocks / 2;
  for (uint64_t block = 0; block < kBlockCount; block += 16)
    ASSERT_EQ(write(block, 16), IoError::kNone);
  // Every segment keeps some live blocks.
  for (uint64_t block = 0; block < kBlockCount; block += 16) {
    ASSERT_EQ(write(block, 15, RecordKind::kZero), IoError::kNone);
  }
  scheduler.run_for(5s);
  EXPECT_EQ(store->get_usage().live_bytes, versions.size() * kBlockBytes);
  EXPECT_LE(get_footprint_bytes(), (2 * store->get_usage().live_bytes) + (14 * kMinSegmentBytes));
  expect_all_blocks_readable();
}

TEST_F(CleanerTest, DeletionOfFilledReplicaNeedsNoCleaning) {
  Replica& other = store->create_replica({ReplicaId(2), VolumeId(2), 8}, kEpoch);
  for (uint64_t block = 0; block < 2048; block += 16) {
    for (Replica* replica : {&get_replica(), &other}) {
      ASSERT_EQ(fill(*replica, {BlockIndex(block), 16, Sequence(1), false}), IoError::kNone);
    }
  }
  scheduler.run_for(20s);
  const uint64_t footprint_bytes = get_footprint_bytes();
  const uint64_t read_count = disk.get_counters().read_count;
  store->delete_replica(ReplicaId(2), 1, [](IoError) {});
  scheduler.run_for(2s);
  EXPECT_LE(get_footprint_bytes(), footprint_bytes - (2048 * kBlockBytes));
  EXPECT_EQ(disk.get_counters().read_count, read_count);
}

TEST_F(CleanerTest, FreesSegmentsWhileADeletedReplicaIsStillBeingSwept) {
  // The sweep needs over 200 checkpoints for the zeroed chunks, before it reaches any data.
  constexpr ChunkIndex kDataChunk(500'000);
  constexpr BlockIndex kDataBlock = get_first_block(kDataChunk);
  options.is_thin = false;
  ASSERT_EQ(flush(get_replica()), IoError::kNone);
  restart();
  Replica& deleted =
      store->create_replica({ReplicaId(2), VolumeId(2), kDataChunk.value() + 1}, kEpoch);
  ASSERT_EQ(fill(deleted, {BlockIndex(), kDataBlock.value(), Sequence(1), true}), IoError::kNone);
  for (uint64_t count = 2; count < kCapacityBlocks / 24; ++count) {
    const RecordHeader header{kEpoch, Sequence(count),   kDataBlock + count,
                              1,      RecordKind::kData, AttachmentId()};
    ASSERT_EQ(append_record(deleted, header, [](IoError) {}), IoError::kNone);
    ASSERT_EQ(write(0, 16), IoError::kNone);
    deleted.commit(kEpoch, header.sequence);
  }
  map_state.max_latency = 10ms;
  store->delete_replica(ReplicaId(2), 1, [](IoError) {});
  for (uint64_t block = 0; block < kCapacityBlocks / 2; block += 16)
    ASSERT_EQ(write(block, 16), IoError::kNone);
  EXPECT_GT(store->get_usage().live_bytes, (kCapacityBytes / 2) + (kCapacityBytes / 25))
      << "the writes waited for the sweep";
  expect_all_blocks_readable();
}

TEST_F(CleanerTest, FillStopsWhileAppendsStillHaveSpace) {
  BlockRun run{BlockIndex(0), 16, Sequence(1), false};
  for (; fill(get_replica(), run) == IoError::kNone; run.first_block = run.first_block + 16) {
  }
  scheduler.run_for(1s);
  EXPECT_TRUE(store->get_usage().is_nearly_full());
  EXPECT_EQ(fill(get_replica(), run), IoError::kNoSpace);
  run.is_zero = true;
  EXPECT_EQ(fill(get_replica(), run), IoError::kNone);
  for (uint64_t block = 0; block < kCapacityBlocks / 10; block += 8) {
    write_with_retries(kCapacityBlocks + block, 8);
  }
}

TEST_F(CleanerTest, FillSlowsDownBeforeAppendsAreThrottled) {
  constexpr uint64_t kBlockCount = kCapacityBlocks / 3;
  options.is_thin = false;
  ASSERT_EQ(flush(get_replica()), IoError::kNone);
  restart();
  for (uint64_t count = 0; count < kCapacityBlocks / 8; ++count)
    write_with_retries(draw_block(kBlockCount), 8);
  scheduler.run_for(1s);
  map_state.read_delay = 5ms;  // Cleaning waits for the map, and the fill does not.
  const uint64_t throttled_count = store->get_activity().throttled_write_count;
  Replica& copy = store->create_replica({ReplicaId(2), VolumeId(2), 8}, kEpoch);
  for (uint64_t block = 0; block < kCapacityBlocks / 4; block += 64) {
    ASSERT_EQ(fill(copy, {BlockIndex(block), 64, Sequence(1), false}), IoError::kNone);
    ASSERT_EQ(write(draw_block(kBlockCount), 1), IoError::kNone);
  }
  EXPECT_EQ(store->get_activity().throttled_write_count, throttled_count);
}

TEST_F(CleanerTest, NearlyFullStoreAcceptsTheCatchUpOfOverwrites) {
  uint64_t block_count = 0;
  for (; !store->get_usage().is_nearly_full(); block_count += 8) write_with_retries(block_count, 8);
  for (uint64_t block = 0; block < block_count; block += 8) {
    scheduler.run_for(1s);
    ASSERT_TRUE(store->get_usage().has_space_for_catch_up);
    ASSERT_EQ(fill(get_replica(), {BlockIndex(block), 8, last_sequence + 1, false}),
              IoError::kNone);
  }
  EXPECT_TRUE(store->get_usage().is_nearly_full());
}

TEST_F(CleanerTest, FullStoreServesReadsAndMetadataAndRecoversByDiscard) {
  const uint64_t block_count = write_until_refused_permanently();
  EXPECT_GT(block_count, kCapacityBlocks * 85 / 100);
  EXPECT_TRUE(store->get_usage().is_nearly_full());
  // More batches than the whole reserve holds, and slow checkpoints.
  map_state.max_latency = 500ms;
  for (uint64_t epoch = 2; epoch < 2000; ++epoch) {
    get_replica().raise_promised_epoch(Epoch(epoch));
    ASSERT_EQ(flush(get_replica()), IoError::kNone);
  }
  map_state.max_latency = 1ms;
  restart();
  expect_all_blocks_readable();

  for (uint64_t block = 0; block < block_count; block += 8) {
    ASSERT_EQ(write(block, 3, RecordKind::kZero), IoError::kNone);
  }
  scheduler.run_for(1s);
  EXPECT_FALSE(store->get_usage().is_nearly_full());
  EXPECT_EQ(write(0, 8), IoError::kNone);
  expect_all_blocks_readable();
}

TEST_F(CleanerTest, FullStoreRecoversByDeletion) {
  write_until_refused_permanently();
  ASSERT_EQ(run_operation([&](auto done) { store->delete_replica(kReplicaId, 1, done); }),
            IoError::kNone);
  scheduler.run_for(3s);
  EXPECT_EQ(store->get_usage().live_bytes, 0);
  EXPECT_LE(get_footprint_bytes(), 12 * kMinSegmentBytes);
}

TEST_F(CleanerTest, SmallReplicasKeepNoSegmentEach) {
  for (ReplicaId id(2); id < ReplicaId(62); id = ReplicaId(id.value() + 1)) {
    Replica& replica = store->create_replica({id, VolumeId(id.value()), 1}, kEpoch);
    ASSERT_EQ(fill(replica, {BlockIndex(0), 4, Sequence(1), false}), IoError::kNone);
  }
  scheduler.run_for(60s);
  // The SimulatedDisk allocates only written blocks, so this counts the segments in use.
  std::set<uint64_t> segments;
  for (const uint64_t offset : disk.get_image().list_allocated_offsets())
    segments.insert(offset / kMinSegmentBytes);
  EXPECT_LE(segments.size() * kMinSegmentBytes,
            (2 * store->get_usage().live_bytes) + kOverheadBytes);
}

TEST_F(CleanerTest, SlowReadKeepsItsSegmentFromReuse) {
  ASSERT_EQ(write(0, 1), IoError::kNone);
  disk.get_options().latency = {30s, 30s};
  std::optional<IoError> result;
  get_replica().read_blocks(std::array{BlockIndex(0)}, Sequence(1), ReadPriority::kGuest,
                            [&](IoError error, const BlockData&) { result = error; });
  disk.get_options() = {};
  for (int count = 0; count < 300; ++count) write_with_retries(0, kMaxTransferBlocks);
  ASSERT_FALSE(result.has_value());
  ASSERT_TRUE(scheduler.run_until([&] { return result.has_value(); }));
  EXPECT_EQ(result, IoError::kNone);
}

// The smallest store that cleans in full rounds, with one segment of log per checkpoint.
class LargeStoreCleanerTest : public SequentialCleanerTest {
 protected:
  static constexpr uint64_t kLargeSegmentCount = 2048;
  static constexpr uint64_t kSegmentBlocks = kMinSegmentBytes / kBlockBytes;
  static constexpr uint32_t kWriteBlocks = 10;  // Six batches fill a segment.
  static constexpr uint64_t kExtentCount =
      kLargeSegmentCount * kSegmentBlocks * 8 / 10 / kWriteBlocks;

  LargeStoreCleanerTest() : SequentialCleanerTest(kLargeSegmentCount) {
    options.is_thin = false;
    options.map_cache_bytes = 16 * kKiB;
    map_state.read_delay = 20ms;  // Cleaning waits for the map, and writes do not.
    map_state.max_latency = 200us;
    options.checkpoint_interval_bytes = kMinSegmentBytes;
  }

  void write_until_cleaning_starts() {
    for (uint64_t index = 0; index < kExtentCount; ++index)
      write_with_retries(index * kWriteBlocks, kWriteBlocks);
    while (store->get_activity().cleaned_bytes == 0 && !HasFailure()) overwrite_randomly(1);
  }
  // Returns the number of refusals.
  uint64_t overwrite_randomly(uint64_t write_count) {
    uint64_t refusal_count = 0;
    for (; write_count > 0; --write_count) {
      refusal_count += write_with_retries(draw_block(kExtentCount) * kWriteBlocks, kWriteBlocks);
    }
    return refusal_count;
  }
};

TEST_F(LargeStoreCleanerTest, CleaningAddsFewCheckpointsWhileWritesExceedItsRate) {
  write_until_cleaning_starts();
  overwrite_randomly(600);
  const uint64_t initial_sync_count = disk.get_counters().sync_count;
  EXPECT_EQ(overwrite_randomly(600), 0);
  EXPECT_EQ(store->get_activity().cleaning_pressure, 1);
  // Each checkpoint syncs once, and the log alone starts 100. Other seeds give 126 to 135.
  EXPECT_LE(disk.get_counters().sync_count - initial_sync_count, 135);
}

class SmallStoreCleanerTest : public CleanerTest {
 protected:
  SmallStoreCleanerTest() : CleanerTest(256 * kMiB / kMinSegmentBytes) {
    options.is_thin = false;
    options.segment_bytes = 0;
  }
};

// An owner's append window must fit the free space in which backpressure acts.
TEST_F(SmallStoreCleanerTest, AcceptsOverwritesWithinTheAppendWindow) {
  constexpr uint64_t kExtentCount = 200 * kMiB / kBlockBytes / 8;
  for (uint64_t index = 0; index < kExtentCount; ++index) write_with_retries(index * 8, 8);
  Sequence durable_sequence = last_sequence;
  uint64_t refusal_count = 0;
  for (int step = 0; step < 3000; ++step) {
    const StoreUsage usage = store->get_usage();
    const uint64_t window_bytes =
        usage.is_nearly_full() ? 0 : std::min(usage.append_window_bytes, 8 * kMiB);
    while ((last_sequence - durable_sequence) * 8 * kBlockBytes < window_bytes) {
      const IoError error = append_record(
          get_replica(), make_header(draw_block(kExtentCount) * 8, 8, RecordKind::kData),
          [&](IoError) { get_replica().commit(kEpoch, ++durable_sequence); });
      if (error != IoError::kNone) {
        ++refusal_count;
        break;
      }
      ++last_sequence;
    }
    scheduler.run_for(1ms);
  }
  EXPECT_EQ(refusal_count, 0);
  EXPECT_GT(store->get_activity().cleaned_bytes, 256 * kMiB);
}

TEST_F(SmallStoreCleanerTest, BackpressurePacesAHeavyWriterAndSparesALightOne) {
  constexpr uint64_t kExtentCount = 200 * kMiB / kBlockBytes / 32;
  constexpr uint64_t kDepth = 16;
  constexpr uint64_t kLightWriteCount = 3000;
  Replica& light = store->create_replica({ReplicaId(2), VolumeId(2), 1}, kEpoch);
  for (uint64_t index = 0; index < kExtentCount; ++index) write_with_retries(index * 32, 32);
  map_state.max_latency = 5ms;
  Sequence durable_sequence = last_sequence;
  Duration acknowledgement_time = scheduler.get_time();
  Duration max_gap{};
  Duration max_heavy_latency{};
  const Duration start_time = scheduler.get_time();
  const Sequence start_sequence = last_sequence;
  for (uint64_t step = 1; step <= kLightWriteCount; ++step) {
    const Duration start = scheduler.get_time();
    const auto handle_heavy_write = [&, start](IoError) {
      get_replica().commit(kEpoch, ++durable_sequence);
      const Duration now = scheduler.get_time();
      max_gap = std::max(max_gap, now - std::exchange(acknowledgement_time, now));
      max_heavy_latency = std::max(max_heavy_latency, now - start);
    };
    for (; last_sequence - durable_sequence < kDepth; ++last_sequence) {
      const RecordHeader header = make_header(draw_block(kExtentCount) * 32, 32, RecordKind::kData);
      ASSERT_EQ(append_record(get_replica(), header, handle_heavy_write), IoError::kNone);
    }
    const RecordHeader header{kEpoch, Sequence(step), BlockIndex(), 1, RecordKind::kData, {}};
    const auto append = [&](auto done) {
      ASSERT_EQ(append_record(light, header, done), IoError::kNone);
    };
    ASSERT_EQ(run_operation(append), IoError::kNone);
    light.commit(kEpoch, header.sequence);
  }
  const Duration duration = scheduler.get_time() - start_time;
  const Duration mean_heavy_latency = duration * kDepth / (last_sequence - start_sequence);
  EXPECT_GT(store->get_activity().throttled_write_count, kLightWriteCount / 2);
  EXPECT_LT(max_gap, max_heavy_latency / 2);
  EXPECT_LT(duration / kLightWriteCount, mean_heavy_latency / 10);
}

// The event loop of a saturated thread: a timer expires at the end of a long iteration.
class SlowEventLoop final : public EventLoop {
 public:
  static constexpr Duration kIterationDuration = 1ms;

  explicit SlowEventLoop(EventLoop& loop) : loop_(loop) {}

  Instant get_time() override { return loop_.get_time(); }
  WallTime get_wall_time() override { return loop_.get_wall_time(); }
  uint64_t draw_random() override { return loop_.draw_random(); }
  void defer(Callback<void()> callback) override { loop_.defer(std::move(callback)); }
  void post(Callback<void()> callback) override { loop_.post(std::move(callback)); }
  TimerId start_timer(Instant deadline, Callback<void()> callback) override {
    const Duration delay = kIterationDuration - (deadline.time_since_epoch() % kIterationDuration);
    return loop_.start_timer(deadline + delay, std::move(callback));
  }
  void cancel_timer(TimerId id) override { loop_.cancel_timer(id); }

 private:
  EventLoop& loop_;
};

class SaturatedThreadCleanerTest : public SequentialCleanerTest {
 protected:
  static constexpr uint64_t kDiskSegmentCount = 2048;
  static constexpr uint64_t kBlockCount =
      kDiskSegmentCount * kMinSegmentBytes / kBlockBytes * 7 / 10;

  SaturatedThreadCleanerTest() : SequentialCleanerTest(kDiskSegmentCount) {
    loop = &slow_loop;
    options.is_thin = false;
    options.segment_bytes = 2 * kMiB;
  }
  void TearDown() override { crash(); }

  SlowEventLoop slow_loop{process};
};

TEST_F(SaturatedThreadCleanerTest, KeepsUpWithManyWritesPerIteration) {
  constexpr int kWritesPerIteration = 48;
  for (uint64_t block = 0; block < kBlockCount; block += kMaxTransferBlocks)
    write_with_retries(block, kMaxTransferBlocks);
  Sequence durable_sequence = last_sequence;
  while (store->get_activity().cleaned_bytes < kBlockCount * kBlockBytes) {
    for (int count = 0; count < kWritesPerIteration; ++count) {
      const RecordHeader header = make_header(draw_block(kBlockCount), 1, RecordKind::kData);
      ASSERT_EQ(append_record(get_replica(), header,
                              [&](IoError) { get_replica().commit(kEpoch, ++durable_sequence); }),
                IoError::kNone);
      versions[header.first_block] = ++last_sequence;
    }
    scheduler.run_for(SlowEventLoop::kIterationDuration);
    ASSERT_EQ(durable_sequence, last_sequence) << "backpressure delays acknowledgements";
  }
  expect_all_blocks_readable();
}

}  // namespace
}  // namespace remora::store
