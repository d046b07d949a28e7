// Discards of free segments on a block device.
#include "store/space/segment_discarder.h"

#include "store/test_intercepting_disk.h"
#include "store/test_store_fixture.h"

namespace remora::store {
namespace {

constexpr uint64_t kSegmentCount = 256;
constexpr uint64_t kCapacityBytes = kSegmentCount * kMinSegmentBytes;
constexpr uint64_t kBlockCount = kCapacityBytes / kBlockBytes / 2;

class SegmentDiscarderTest : public StoreFixture {
 protected:
  SegmentDiscarderTest() : StoreFixture(kSegmentCount) {
    options.is_thin = false;
    options.discards_free_segments = true;
    data_file = &intercepting_disk;
  }
  void TearDown() override { crash(); }

  void write_blocks(uint64_t end_block) {
    for (uint64_t block = 0; block < end_block; block += 8)
      ASSERT_EQ(write(block, 8), IoError::kNone);
  }
  void write_and_zero_blocks() {
    write_blocks(kBlockCount);
    ASSERT_EQ(write(8, kBlockCount - 8, RecordKind::kZero), IoError::kNone);
  }

  InterceptingDisk intercepting_disk{disk};
};

TEST_F(SegmentDiscarderTest, DiscardsFreedSegmentsOnce) {
  write_and_zero_blocks();
  scheduler.run_for(2s);
  EXPECT_LT(disk.get_image().get_allocated_bytes(), kCapacityBytes / 16);
  scheduler.run_for(1min);
  EXPECT_LT(store->get_activity().discarded_bytes, kCapacityBytes * 6 / 10);
  restart();
  get_replica().commit(kEpoch, last_sequence);
  scheduler.run_for(1s);
  expect_all_blocks_readable();
}

TEST_F(SegmentDiscarderTest, SparesTheSegmentsThatTheLogReuses) {
  for (uint64_t count = 0; count < kBlockCount / 2; ++count) ASSERT_EQ(write(0, 8), IoError::kNone);
  EXPECT_LT(store->get_activity().discarded_bytes, store->get_activity().written_bytes / 50);
}

TEST_F(SegmentDiscarderTest, PausesInProportionToADiscardBesideGuests) {
  constexpr Duration kDiscardLatency = 2ms;
  int discard_count = 0;
  Timer timer(process);
  intercepting_disk.on_discard = [&](Callback<void()> start) {
    ++discard_count;
    timer.start(kDiscardLatency, std::move(start));
  };
  write_and_zero_blocks();
  const Duration end_time =
      scheduler.get_time() + (10 * SegmentDiscarder::kPauseFactor * kDiscardLatency);
  for (; scheduler.get_time() < end_time; scheduler.run_for(10ms))
    ASSERT_EQ(read_block(0), IoError::kNone);
  EXPECT_GE(discard_count, 5);
  EXPECT_LE(discard_count, 10);
}

TEST_F(SegmentDiscarderTest, SlowDiscardKeepsItsSegmentFromReuse) {
  Callback<void()> start_discard;
  intercepting_disk.on_discard = [&](Callback<void()> start) { start_discard = std::move(start); };
  write_and_zero_blocks();
  ASSERT_TRUE(scheduler.run_until([&] { return static_cast<bool>(start_discard); }));
  write_blocks(kBlockCount * 3 / 2);
  std::exchange(start_discard, {})();
  scheduler.run_for(1s);
  expect_all_blocks_readable();
}

TEST_F(SegmentDiscarderTest, FailedDiscardStopsDiscardsButNotTheStore) {
  intercepting_disk.fails_discards = true;
  write_and_zero_blocks();
  scheduler.run_for(2s);
  EXPECT_EQ(store->get_activity().discarded_bytes, kMinSegmentBytes);
  write_blocks(kBlockCount);
  expect_all_blocks_readable();
}

}  // namespace
}  // namespace remora::store
