#include "store/space/segment_table.h"

#include <gtest/gtest.h>

namespace remora::store {
namespace {

// A cleaning round has 16 segments, and the cleaning reserve 36.
constexpr Geometry kGeometry{
    .segment_blocks = 100, .segment_count = 8192, .checkpoint_interval_blocks = 400};

class SegmentTableTest : public testing::Test {
 protected:
  // The segments in use are half live.
  void open_table(uint64_t free_count) {
    for (SegmentIndex index = 1; index < kGeometry.segment_count - free_count; ++index) {
      table.load_segment(index, kGeometry.segment_blocks / 2);
    }
    table.finish_recovery();
    table.begin_checkpoint();
    table.finish_checkpoint();
  }
  void clean_segment() {
    const SegmentIndex victim = table.choose_victim().value_or(0);
    table.hold(victim);
    table.mark_cleaned(victim);
    table.release(victim);
  }

  SegmentTable table{kGeometry, [] {}};
};

TEST_F(SegmentTableTest, RefusesDataBeforeItNeedsACheckpointForLessThanACleaningRound) {
  open_table(100);
  while (table.has_space_for_data()) table.allocate();
  for (uint64_t count = 0; count < kGeometry.get_cleaning_round_segments(); ++count) {
    EXPECT_FALSE(table.needs_checkpoint());
    clean_segment();
    EXPECT_TRUE(table.has_space_for_data());
    table.allocate();
    EXPECT_FALSE(table.has_space_for_data());
  }
  EXPECT_TRUE(table.needs_checkpoint());
}

TEST(VictimTest, PrefersAnOldSegmentOnlyWithoutRecycling) {
  for (const bool can_recycle_segments : {false, true}) {
    Geometry geometry = kGeometry;
    geometry.can_recycle_segments = can_recycle_segments;
    SegmentTable table(geometry, [] {});
    constexpr SegmentIndex kOldSegment = 1;
    table.load_segment(kOldSegment, 60);
    table.finish_recovery();
    for (int count = 0; count < 10; ++count) table.begin_checkpoint();
    const SegmentIndex young_segment = table.allocate().value_or(0);
    table.release(young_segment);
    table.begin_checkpoint();
    table.set_live_blocks(young_segment, 50);
    while (table.mark_next_checkpointed()) continue;
    EXPECT_EQ(table.choose_victim(), can_recycle_segments ? young_segment : kOldSegment);
  }
}

// Version 0.2.0 keeps 22 to 34 segments free.
TEST_F(SegmentTableTest, AcceptsDataAfterOpeningWithoutTheCleaningReserve) {
  open_table(22);
  EXPECT_TRUE(table.has_space_for_data());
  EXPECT_LT(table.get_backpressure_delay(), 1ms);
}

}  // namespace
}  // namespace remora::store
