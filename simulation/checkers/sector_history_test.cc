#include "simulation/checkers/sector_history.h"

#include <gtest/gtest.h>

namespace remora::sim {
namespace {

TEST(SectorHistoryTest, RejectsAValueThatWasOverwrittenBeforeTheRead) {
  SectorHistory history;
  history.start_write(1, false, 1);
  history.end_write(1, true, 3);
  EXPECT_TRUE(history.add_read(0, 2, 4));
  EXPECT_FALSE(history.add_read(0, 5, 6));
  EXPECT_FALSE(history.add_read(9, 5, 6));
}

TEST(SectorHistoryTest, ReadMakesAPendingWriteVisibleToLaterReads) {
  SectorHistory history;
  history.start_write(1, false, 1);
  EXPECT_TRUE(history.add_read(0, 2, 3));
  EXPECT_TRUE(history.add_read(1, 4, 5));
  EXPECT_FALSE(history.add_read(0, 6, 7));
}

TEST(SectorHistoryTest, ConcurrentWritesTakeEffectInOneOrder) {
  for (const WriteId last : {1, 2}) {
    SectorHistory history;
    history.start_write(1, false, 1);
    history.start_write(2, false, 2);
    history.end_write(1, true, 3);
    history.end_write(2, true, 4);
    history.prune_writes(5);
    EXPECT_TRUE(history.add_read(last, 5, 6));
    EXPECT_FALSE(history.add_read(3 - last, 7, 8));
  }
}

TEST(SectorHistoryTest, UnacknowledgedWriteCannotAppearAfterItsEnd) {
  SectorHistory history;
  history.start_write(1, false, 1);
  history.end_write(1, false, 2);
  EXPECT_TRUE(history.add_read(0, 3, 4));
  EXPECT_FALSE(history.add_read(1, 5, 6));
}

TEST(SectorHistoryTest, PruningKeepsWhatAPendingReadMayReturn) {
  SectorHistory history;
  history.start_write(1, false, 2);
  history.end_write(1, true, 3);
  history.prune_writes(1);
  EXPECT_TRUE(history.add_read(0, 1, 4));
}

}  // namespace
}  // namespace remora::sim
