// A thin store in its file system.
#include <gtest/gtest-spi.h>

#include <random>

#include "store/test_store_fixture.h"

namespace remora::store {
namespace {

constexpr uint64_t kSegmentBlocks = kMinSegmentBytes / kBlockBytes;

// Tracks what a file system would allocate, and when it would change the file's metadata.
class SparseFile final : public Disk {
 public:
  SparseFile(EventLoop& loop, Disk& disk)
      : loop_(loop), disk_(disk), states_(disk.get_size_bytes() / kBlockBytes) {}

  uint64_t get_size_bytes() const override { return disk_.get_size_bytes(); }
  void read(uint64_t offset_bytes, Buffer buffer, Completion done) override {
    disk_.read(offset_bytes, std::move(buffer), std::move(done));
  }
  void write(uint64_t offset_bytes, Buffer buffer, Durability durability,
             Completion done) override {
    const uint64_t change_count = metadata_change_count;
    if (set_state(offset_bytes, buffer.size(), State::kWritten, done)) {
      if (durability == Durability::kSynced && offset_bytes >= kMinSegmentBytes &&
          metadata_change_count != change_count)
        ++unwritten_batch_count;
      disk_.write(offset_bytes, std::move(buffer), durability, std::move(done));
    }
  }
  void sync(Completion done) override { disk_.sync(std::move(done)); }
  void allocate(uint64_t offset_bytes, uint64_t size_bytes, Completion done) override {
    ++allocation_count;
    if (!reserves_space || set_state(offset_bytes, size_bytes, State::kAllocated, done)) {
      disk_.allocate(offset_bytes, size_bytes, std::move(done));
    }
  }
  void deallocate(uint64_t offset_bytes, uint64_t size_bytes, Completion done) override {
    if (deallocation_needs_space && free_block_count == 0)
      return loop_.defer([done = std::move(done)]() mutable { done(IoError::kNoSpace); });
    set_state(offset_bytes, size_bytes, State::kHole, done);
    disk_.deallocate(offset_bytes, size_bytes, std::move(done));
  }

  BlockSet list_hole_blocks() const {
    BlockSet blocks;
    for (BlockIndex block; block.value() < states_.size(); ++block) {
      if (states_[block.value()] == State::kHole) blocks.add(block, block + 1);
    }
    return blocks;
  }

  uint64_t free_block_count = kGiB;
  uint64_t metadata_change_count = 0;  // Of blocks.
  uint64_t unwritten_batch_count = 0;  // Synced writes into holes or unwritten extents.
  uint64_t allocation_count = 0;
  bool reserves_space = true;             // A copy-on-write file system does not.
  bool deallocation_needs_space = false;  // As on XFS.
  bool has_competing_writer = false;      // It allocates each deallocated block.

 private:
  enum class State : uint8_t { kHole, kAllocated, kWritten };

  // Fails `done` and returns false if the space runs out.
  bool set_state(uint64_t offset_bytes, uint64_t size_bytes, State next, Completion& done) {
    for (State& state :
         std::span(states_).subspan(offset_bytes / kBlockBytes, size_bytes / kBlockBytes)) {
      if (state == next || (state == State::kWritten && next == State::kAllocated)) continue;
      if (state == State::kHole && free_block_count == 0) {
        loop_.defer([done = std::move(done)]() mutable { done(IoError::kNoSpace); });
        return false;
      }
      if (state == State::kHole) --free_block_count;
      if (next == State::kHole && !has_competing_writer) ++free_block_count;
      state = next;
      ++metadata_change_count;
    }
    return true;
  }

  EventLoop& loop_;
  Disk& disk_;
  std::vector<State> states_;
};

class SegmentPoolTest : public StoreFixture {
 protected:
  explicit SegmentPoolTest(uint64_t segment_count = 256) : StoreFixture(segment_count) {
    data_file = &file;
  }
  ~SegmentPoolTest() override { store.reset(); }

  // Returns the number of blocks written from block zero on.
  uint64_t write_until_refused() {
    uint64_t block = 0;
    for (int refusal_count = 0; refusal_count < 10; ++refusal_count) {
      while (write(block, 8) == IoError::kNone) block += 8;
      scheduler.run_for(20s);
    }
    return block;
  }

  void expect_paused_store() {
    EXPECT_EQ(store->get_health(), absl::OkStatus());
    EXPECT_TRUE(store->get_usage().is_file_system_full);
    EXPECT_TRUE(store->get_usage().is_nearly_full());
    EXPECT_EQ(write(0, 1), IoError::kNoSpace);
    EXPECT_EQ(fill(get_replica(), {BlockIndex(0), 1, Sequence(1), false}), IoError::kNoSpace);
    expect_all_blocks_readable();
    EXPECT_EQ(write(0, 1, RecordKind::kZero), IoError::kNone);
    EXPECT_EQ(flush(get_replica()), IoError::kNone);
  }

  void expect_resumed_store() {
    scheduler.run_for(3s);
    EXPECT_FALSE(store->get_usage().is_file_system_full);
    EXPECT_EQ(write(0, 8), IoError::kNone);
    ASSERT_EQ(flush(get_replica()), IoError::kNone);
    restart();
    expect_all_blocks_readable();
  }

  void checkpoint_and_restart() {
    ASSERT_EQ(wait_for<absl::Status>([&](auto done) { store->write_checkpoint(done); }),
              absl::OkStatus());
    restart();
  }

  // Requires that the free segments are at the end of the file, which start-up deallocates.
  void restart_without_reserved_segments() {
    scheduler.run_for(5s);
    file.free_block_count = 0;
    file.has_competing_writer = true;
    checkpoint_and_restart();
    file.has_competing_writer = false;
  }

  SparseFile file{process, disk};
};

TEST_F(SegmentPoolTest, SteadyOverwritesChangeNoFileSystemMetadata) {
  const auto overwrite = [&] {
    for (int count = 0; count < 10'000; ++count) {
      ASSERT_EQ(write(scheduler.get_random().draw_index(1000) * 4, 4), IoError::kNone);
    }
  };
  map_state.max_latency = 20ms;
  overwrite();
  file.metadata_change_count = 0;
  overwrite();
  EXPECT_LT(file.metadata_change_count, 1000);  // The peak may still rise; the log wrote 50,000.
}

// The parameter is the disk's latency.
class GrowingFileTest : public SegmentPoolTest, public testing::WithParamInterface<Duration> {
 protected:
  GrowingFileTest() : SegmentPoolTest(8 * kGiB / kMinSegmentBytes) {
    options.segment_bytes = 8 * kMiB;
  }
};

// 20,000 writes/s and a fill of 200 MiB/s.
TEST_P(GrowingFileTest, BatchesGoToWrittenExtentsBesideAFill) {
  Replica& copy = store->create_replica({ReplicaId(2), VolumeId(2), 1024}, kEpoch);
  scheduler.run_for(3s);
  disk.get_options() = {.latency = {GetParam() / 2, GetParam()}, .bytes_per_second = kGiB};
  file.allocation_count = file.unwritten_batch_count = 0;
  const auto expect_success = [](IoError error) { EXPECT_EQ(error, IoError::kNone); };
  for (uint64_t step = 0; step < 2000; ++step) {
    for (int index = 0; index < 25; ++index, ++last_sequence) {
      ASSERT_EQ(
          append_record(get_replica(), make_header(last_sequence.value(), 1, RecordKind::kData),
                        expect_success),
          IoError::kNone);
    }
    get_replica().commit(kEpoch, last_sequence);
    for (const uint64_t block : {step * 64, (step * 64) + 32}) {
      const BlockRun run{BlockIndex(block), 32, Sequence(1), false};
      TestBlocks blocks;
      blocks.add_blocks(ReplicaId(2), run.first_block, run.block_count, run.version);
      copy.write_blocks(std::span(&run, 1), blocks.checksums, Buffer::copy_from(blocks.data),
                        expect_success);
    }
    scheduler.run_for(1250us);
  }
  EXPECT_EQ(file.unwritten_batch_count, 0);
  EXPECT_LT(file.allocation_count, 50);  // Each blocks the log. The file grew by 90 segments.
}

INSTANTIATE_TEST_SUITE_P(Latency, GrowingFileTest, testing::Values<Duration>(300us, 3ms));

TEST_F(SegmentPoolTest, FullFileSystemPausesWritesUntilSpaceIsFreed) {
  file.free_block_count = 4000;
  write_until_refused();
  expect_paused_store();
  file.free_block_count += 4000;
  expect_resumed_store();
}

TEST_F(SegmentPoolTest, DiscardFreesSpaceInAFullFileSystem) {
  file.free_block_count = 4000;
  ASSERT_EQ(write(0, write_until_refused() / 2, RecordKind::kZero), IoError::kNone);
  expect_resumed_store();
}

TEST_F(SegmentPoolTest, SnapshotDeletionFreesSpaceInAFullFileSystem) {
  file.free_block_count = 8000;
  for (int refusal_count = 0; refusal_count < 10; ++refusal_count) {
    while (write(last_sequence.value() % 100 * kBlocksPerChunk, 8) == IoError::kNone) {
      if (last_sequence.value() % 100 == 0) stamp = ++last_sequence;
    }
    scheduler.run_for(20s);
  }
  ASSERT_TRUE(store->get_usage().is_file_system_full);
  ASSERT_GT(store->get_usage().retained_bytes, store->get_usage().live_bytes / 2);
  map_state.is_full = file.has_competing_writer = true;
  get_replica().merge_snapshots({{}, last_sequence});
  ASSERT_EQ(flush(get_replica()), IoError::kNone);
  scheduler.run_for(20s);
  expect_all_blocks_readable();
  map_state.is_full = file.has_competing_writer = false;
  expect_resumed_store();
  EXPECT_EQ(store->get_usage().live_bytes, versions.size() * kBlockBytes);
}

TEST_F(SegmentPoolTest, FullFileSystemAcceptsTheAppendWindow) {
  file.free_block_count = 4000;
  scheduler.run_for(3s);
  const uint64_t window_blocks = store->get_usage().append_window_bytes / kBlockBytes;
  ASSERT_GT(window_blocks, kMaxTransferBlocks);
  uint64_t block = 0;
  for (; !store->get_usage().is_nearly_full(); block += 8)
    ASSERT_EQ(write(block, 8), IoError::kNone);
  for (const uint64_t end_block = block + window_blocks; block < end_block; block += 8)
    ASSERT_EQ(write(block, 8), IoError::kNone);
  while (write(block, 8) == IoError::kNone) block += 8;
  EXPECT_EQ(store->get_usage().append_window_bytes, 0);
}

// An owner that commits on other hosts does not stop at its window.
TEST_F(SegmentPoolTest, ReplicaLeavesTheAppendWindowsOfOthers) {
  Replica& other = store->create_replica({ReplicaId(2), VolumeId(2), 8}, kEpoch);
  file.free_block_count = 4000;
  ASSERT_GT(store->get_usage().append_window_bytes, 0);
  for (uint64_t block = 0; write(block, 8) == IoError::kNone;) block += 8;
  const IoError error = append_record(other, make_header(0, 1, RecordKind::kData), [](IoError) {});
  EXPECT_EQ(error, IoError::kNone);
}

// Known issue G1: a window is a share of the margin, of which such an owner takes half.
TEST_F(SegmentPoolTest, ReplicaLeavesTheWholeAppendWindowsOfManyOthers) {
  std::vector<Replica*> others;
  for (uint64_t id = 2; id <= 8; ++id)
    others.push_back(&store->create_replica({ReplicaId(id), VolumeId(id), 8}, kEpoch));
  file.free_block_count = 4000;
  scheduler.run_for(3s);
  const uint64_t window_blocks = store->get_usage().append_window_bytes / kBlockBytes;
  ASSERT_GE(window_blocks, 8);
  for (uint64_t block = 0; write(block, 8) == IoError::kNone;) block += 8;
  int refusal_count = 0;
  for (Replica* other : others) {
    for (uint64_t index = 0; index < window_blocks / 8; ++index) {
      RecordHeader header = make_header(0, 8, RecordKind::kData);
      header.sequence = Sequence(index + 1);
      if (append_record(*other, header, [](IoError) {}) == IoError::kNone) continue;
      ++refusal_count;
      break;
    }
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refusal_count, 0) << "G1", "G1");
}

TEST_F(SegmentPoolTest, FullFileSystemIsCleaned) {
  file.free_block_count = 6000;
  const uint64_t block_count = write_until_refused();
  for (uint64_t block = 0; block < block_count; block += 48)
    ASSERT_EQ(write(block, 16, RecordKind::kZero), IoError::kNone);
  scheduler.run_for(20s);
  expect_resumed_store();
}

TEST_F(SegmentPoolTest, FillOfAHoleGetsReservedSpace) {
  scheduler.run_for(5s);
  file.free_block_count = 0;
  EXPECT_EQ(fill(get_replica(), {BlockIndex(0), 1, Sequence(1), false}), IoError::kNone);
}

TEST_F(SegmentPoolTest, BatchInAHoleGetsTheLastReservedSpace) {
  ASSERT_EQ(flush(get_replica()), IoError::kNone);  // Allocates the attestation block.
  restart_without_reserved_segments();
  // The log selects a hole as its next segment.
  for (uint64_t count = 0; count < kSegmentBlocks; ++count)
    ASSERT_EQ(write(0, 1, RecordKind::kZero), IoError::kNone);
  file.free_block_count = kSegmentBlocks;
  scheduler.run_for(5s);
  ASSERT_EQ(file.free_block_count, 0);
  for (uint64_t count = 0; count < kSegmentBlocks; ++count)
    ASSERT_EQ(write(0, 1, RecordKind::kZero), IoError::kNone);
}

TEST_F(SegmentPoolTest, DeallocationWithoutSpaceOnlyPausesTheStore) {
  file.deallocation_needs_space = true;
  file.free_block_count = 6000;
  write_until_refused();
  expect_paused_store();
  restart();
  EXPECT_EQ(store->get_health(), absl::OkStatus());
  file.free_block_count = kGiB;
  expect_resumed_store();
}

TEST_F(SegmentPoolTest, FullMapLeavesSegmentsToTheLog) {
  ASSERT_EQ(write(0, 8), IoError::kNone);
  scheduler.run_for(5s);
  map_state.is_full = true;
  wait_for<absl::Status>([&](auto done) { store->write_checkpoint(done); });
  scheduler.run_for(60s);
  expect_paused_store();
  file.unwritten_batch_count = 0;
  for (uint64_t count = 0; count < 3 * kMinSegmentBytes / kBlockBytes; ++count)
    ASSERT_EQ(write(0, 1, RecordKind::kZero), IoError::kNone);
  EXPECT_EQ(file.unwritten_batch_count, 0);
}

TEST_F(SegmentPoolTest, BatchThatFindsNoSpaceIsRepeated) {
  file.reserves_space = false;
  file.free_block_count = 0;
  bool was_full = false;
  scheduler.schedule(5s, [&] {
    was_full = store->get_usage().is_file_system_full;
    file.free_block_count = kGiB;
  });
  for (uint64_t block = 0; block < 4000; block += 8) {
    while (write(block, 8) == IoError::kNoSpace) scheduler.run_for(100ms);
  }
  EXPECT_TRUE(was_full);
  EXPECT_EQ(versions.size(), 4000);
  expect_resumed_store();
}

TEST_F(SegmentPoolTest, FullMapPausesWritesAndGetsThePoolsSpace) {
  ASSERT_EQ(write(0, 8), IoError::kNone);
  scheduler.run_for(5s);
  map_state.is_full = true;
  file.free_block_count = 0;
  EXPECT_EQ(wait_for<absl::Status>([&](auto done) { store->write_checkpoint(done); }),
            absl::ErrnoToStatus(ENOSPC, "cannot write the map database"));
  scheduler.run_for(1s);
  ASSERT_TRUE(store->get_usage().is_file_system_full);
  ASSERT_TRUE(store->get_usage().is_nearly_full());
  // Only the margin for appends in flight is accepted, of which the window is two thirds.
  const uint64_t margin_blocks = store->get_usage().append_window_bytes * 3 / 2 / kBlockBytes;
  for (uint64_t block_count = 8; write(0, 8) == IoError::kNone; block_count += 8)
    ASSERT_LE(block_count, margin_blocks);
  expect_paused_store();
  EXPECT_GT(file.free_block_count, 0);
  map_state.is_full = false;
  expect_resumed_store();
}

TEST_F(SegmentPoolTest, StoreWithAFullMapCloses) {
  map_state.is_full = true;
  wait_for<absl::Status>([&](auto done) { store->write_checkpoint(done); });
  close_store();
}

// The reservation target is 7 segments, close to the 6 of a store with 8 MiB segments.
class SmallPoolTest : public SegmentPoolTest {
 protected:
  SmallPoolTest() : SegmentPoolTest(79) {}

  bool wait_for_free_space() {
    scheduler.run_for(10ms);  // The first reservations after a restart.
    return scheduler.run_until([&] { return !store->get_usage().is_file_system_full; });
  }

  void create_garbage_without_reserved_segments() {
    scheduler.run_for(5s);
    for (uint64_t block = 0; block < 40 * kSegmentBlocks; block += 8) {
      ASSERT_EQ(write(block, 8), IoError::kNone);
      scheduler.run_for(100ms);  // With a complete pool, the log uses segments in ascending order.
    }
    restart_without_reserved_segments();
    for (uint64_t block = 0; block < 40 * kSegmentBlocks; block += kSegmentBlocks)
      ASSERT_EQ(write(block, 16, RecordKind::kZero), IoError::kNone);
  }
};

TEST_F(SmallPoolTest, CleaningResumesAfterEachRestart) {
  file.free_block_count = 2700;
  for (int round = 0; round < 20; ++round) {
    for (int count = 0; count < 300; ++count) {
      if (write(scheduler.get_random().draw_index(200) * 8, 8) != IoError::kNone) break;
    }
    checkpoint_and_restart();
    ASSERT_TRUE(wait_for_free_space()) << "round " << round;
  }
  expect_all_blocks_readable();
}

TEST_F(SmallPoolTest, OneReservedSegmentSufficesForCleaning) {
  options.can_recycle_segments = false;
  create_garbage_without_reserved_segments();
  scheduler.run_for(20s);
  ASSERT_EQ(store->get_activity().cleaned_bytes, 0);
  file.free_block_count = kSegmentBlocks;
  expect_resumed_store();
}

TEST_F(SmallPoolTest, CleaningResumesWithoutAReservedSegment) {
  create_garbage_without_reserved_segments();
  EXPECT_TRUE(wait_for_free_space());
  expect_resumed_store();
}

// Known issue G85: without recycling, a destination needs a whole segment.
TEST_F(SmallPoolTest, CleaningResumesWithoutAReservedSegmentOrRecycling) {
  options.can_recycle_segments = false;
  create_garbage_without_reserved_segments();
  const bool has_free_space = wait_for_free_space();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_free_space), "has_free_space");
}

TEST_F(SmallPoolTest, CleaningInPlaceSurvivesCrashes) {
  create_garbage_without_reserved_segments();
  ASSERT_EQ(flush(get_replica()), IoError::kNone);
  for (int round = 0; round < 40; ++round) {
    restart();
    scheduler.run_for(round * 500us);
  }
  expect_all_blocks_readable();
  EXPECT_TRUE(wait_for_free_space());
  expect_resumed_store();
}

class PreallocatedFileTest : public SegmentPoolTest {
 protected:
  static constexpr uint64_t kMaxLentBlocks =
      256 / kLentCapacityDivisor * kMinSegmentBytes / kBlockBytes;

  PreallocatedFileTest() {
    options.is_thin = false;
    options.can_lend_segments = true;
    EXPECT_EQ(run_operation([&](auto done) { file.allocate(0, file.get_size_bytes(), done); }),
              IoError::kNone);
    file.free_block_count = 0;
  }

  void block_map_for(Duration duration) {
    map_state.is_full = true;
    wait_for<absl::Status>([&](auto done) { store->write_checkpoint(done); });
    scheduler.run_for(duration);
    map_state.is_full = false;
    scheduler.run_for(1s);
  }
};

TEST_F(PreallocatedFileTest, LentSegmentsAreLimitedAndStayUnusedAfterARestart) {
  ASSERT_EQ(write(0, 8), IoError::kNone);
  const uint64_t initial_available_bytes = store->get_usage().available_bytes;
  block_map_for(60s);
  EXPECT_EQ(file.free_block_count, kMaxLentBlocks);
  const uint64_t available_bytes = store->get_usage().available_bytes;
  EXPECT_LT(available_bytes, initial_available_bytes);

  options.hole_blocks = file.list_hole_blocks();
  restart();
  EXPECT_EQ(store->get_usage().available_bytes, available_bytes);
  block_map_for(60s);
  write_until_refused();
  EXPECT_EQ(file.free_block_count, kMaxLentBlocks);
  expect_all_blocks_readable();
}

// The map needs space for a compaction, which it gets only from the data file.
class MapReserveTest : public PreallocatedFileTest {
 protected:
  void set_compaction_blocks(uint64_t block_count) {
    compaction_blocks = block_count;
    map_state.headroom_bytes =
        static_cast<int64_t>((file.free_block_count - block_count) * kBlockBytes);
  }

  void write_checkpoint() {
    ASSERT_EQ(wait_for<absl::Status>([&](auto done) { store->write_checkpoint(done); }),
              absl::OkStatus());
    scheduler.run_for(100ms);
  }

  void grow_volume(uint64_t percent) {
    for (; end_block * kBlockBytes < file.get_size_bytes() * percent / 100 &&
           !store->get_usage().is_nearly_full();
         end_block += 8) {
      write_with_retries(end_block);
    }
  }

  uint64_t draw_block() { return scheduler.get_random().draw_index(end_block / 8) * 8; }

  void write_with_retries(uint64_t block) {
    for (int count = 0; write(block, 8) != IoError::kNone; ++count) {
      ASSERT_LT(count, 100) << "the store refuses data for 10 s";
      scheduler.run_for(100ms);
    }
  }

  // The guest uses every segment that it can get before the store notices the full map.
  uint64_t measure_lent_blocks_under_load() {
    std::optional<uint64_t> lent_block_count;
    map_state.is_frozen = true;
    scheduler.schedule(10s, [&] {
      map_state.is_frozen = false;
      map_state.is_full = true;
    });
    scheduler.schedule(30s, [&] {
      lent_block_count = file.free_block_count;
      map_state.is_full = false;
    });
    store->write_checkpoint([](const absl::Status&) {});
    while (!lent_block_count) {
      if (write(draw_block(), 8) != IoError::kNone) scheduler.run_for(100ms);
    }
    return *lent_block_count;
  }

  void run_compaction_under_load() {
    ASSERT_GE(measure_lent_blocks_under_load(), compaction_blocks);
    set_compaction_blocks(compaction_blocks);
    write_with_retries(0);
  }

  uint64_t end_block = 0;
  uint64_t compaction_blocks = 0;
};

TEST_F(MapReserveTest, GuestsAndCleaningLeaveTheSegmentsThatTheMapBorrows) {
  grow_volume(70);
  set_compaction_blocks(12 * kSegmentBlocks);
  for (int count = 0; count < 3000; ++count) write_with_retries(draw_block());
  EXPECT_EQ(file.free_block_count, 0);  // Nothing is lent before the map needs it.
  ASSERT_NO_FATAL_FAILURE(run_compaction_under_load());
  expect_resumed_store();
}

// Known issue G8: another writer takes the headroom after the last checkpoint has measured it.
TEST_F(MapReserveTest, MapBorrowsTheSpaceThatAnotherWriterHasTaken) {
  grow_volume(70);
  map_state.headroom_bytes = kGiB;
  for (int count = 0; count < 3000; ++count) write_with_retries(draw_block());
  const uint64_t lent_block_count = measure_lent_blocks_under_load();
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(lent_block_count, 12 * kSegmentBlocks) << "G8", "G8");
}

TEST_F(MapReserveTest, ReserveReturnsToGuestsWhenTheMapHasSpace) {
  write_checkpoint();
  const uint64_t available_bytes = store->get_usage().available_bytes;
  set_compaction_blocks(8 * kSegmentBlocks);
  write_checkpoint();
  EXPECT_LE(store->get_usage().available_bytes, available_bytes - (8 * kMinSegmentBytes));
  map_state.headroom_bytes = kGiB;
  write_checkpoint();
  EXPECT_EQ(store->get_usage().available_bytes, available_bytes);
}

TEST_F(MapReserveTest, StoreIsNearlyFullWhileTheMapCannotBorrowEnough) {
  grow_volume(10);
  for (const bool can_lend_segments : {true, false}) {  // A raw device cannot.
    options.can_lend_segments = can_lend_segments;
    set_compaction_blocks(can_lend_segments ? kMaxLentBlocks : 0);
    restart();
    scheduler.run_for(20s);
    EXPECT_TRUE(store->get_usage().is_nearly_full());
    EXPECT_GT(store->get_usage().append_window_bytes, 0);
    EXPECT_EQ(write(0, 8), IoError::kNone);
    scheduler.run_for(20s);
    map_state.headroom_bytes = kGiB;
    scheduler.run_for(1s);
    EXPECT_FALSE(store->get_usage().is_nearly_full());
  }
}

TEST_F(MapReserveTest, ReserveLeavesAFullStoreItsOverwrites) {
  grow_volume(100);
  set_compaction_blocks(12 * kSegmentBlocks);
  for (int count = 0; count < 3000; ++count)
    ASSERT_NO_FATAL_FAILURE(write_with_retries(draw_block()));
}

// The parameter is the seed.
class GrowingMapTest : public MapReserveTest, public testing::WithParamInterface<uint64_t> {};

TEST_P(GrowingMapTest, EveryCompactionGetsItsSpace) {
  std::mt19937_64 random(GetParam());
  options.can_recycle_segments = random() % 2 == 0;
  ASSERT_EQ(flush(get_replica()), IoError::kNone);
  restart();
  for (uint64_t percent = 20; percent <= 100; percent += 10) {
    set_compaction_blocks(13 * kSegmentBlocks * percent / 100);
    write_checkpoint();
    grow_volume(percent);
    for (uint64_t count = random() % 500; count > 0; --count)
      ASSERT_NO_FATAL_FAILURE(write_with_retries(draw_block()));
    if (random() % 2 == 0) {
      ASSERT_EQ(write(draw_block(), 64, RecordKind::kZero), IoError::kNone);
    }
    if (random() % 4 == 0) {
      options.hole_blocks = file.list_hole_blocks();
      checkpoint_and_restart();
    }
    if (random() % 3 == 0 || percent == 100) {
      ASSERT_NO_FATAL_FAILURE(run_compaction_under_load()) << "percent=" << percent;
    }
  }
  expect_all_blocks_readable();
}

INSTANTIATE_TEST_SUITE_P(Seed, GrowingMapTest, testing::Range<uint64_t>(1, 9));

// As after a sparse copy of the file, which turns blocks of zeros into holes.
TEST_F(PreallocatedFileTest, HoleInAUsedSegmentDeallocatesNoData) {
  for (uint64_t block = 0; block < 1000; block += 8) ASSERT_EQ(write(block, 8), IoError::kNone);
  ASSERT_EQ(flush(get_replica()), IoError::kNone);
  options.hole_blocks = {BlockIndex(0), BlockIndex(file.get_size_bytes() / kBlockBytes)};
  restart();
  restart();
  expect_all_blocks_readable();
}

}  // namespace
}  // namespace remora::store
