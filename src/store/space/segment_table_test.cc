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
    const SegmentIndex victim = table.find_victim().value_or(0);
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

// Version 0.2.0 keeps 22 to 34 segments free.
TEST_F(SegmentTableTest, AcceptsDataAfterOpeningWithoutTheCleaningReserve) {
  open_table(22);
  EXPECT_TRUE(table.has_space_for_data());
  EXPECT_LT(table.get_backpressure_delay(), 1ms);
}

}  // namespace
}  // namespace remora::store
