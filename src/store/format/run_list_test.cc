#include "store/format/run_list.h"

#include <gtest/gtest.h>

#include <random>

namespace remora::store {
namespace {

TEST(RunListTest, OverlappingRangesMatchOneEntryPerBlock) {
  constexpr uint16_t kBlockCount = 40;
  for (unsigned seed = 0; seed < 500; ++seed) {
    std::mt19937 random(seed);
    RunList list;
    std::array<BlockEntry, kBlockCount> expected;
    for (int count = 0; count < 12; ++count) {
      const uint16_t begin = random() % kBlockCount;
      const uint16_t end = begin + 1 + (random() % (kBlockCount - begin));
      const BlockEntry entry{.version = Sequence(1 + (random() % 6))};
      list.merge_run(begin, end, entry);
      for (uint16_t offset = 0; offset < kBlockCount; ++offset) {
        if (offset >= begin && offset < end) merge_entry(expected.at(offset), entry);
        ASSERT_EQ(list.get_entry(offset), expected.at(offset)) << "seed=" << seed;
      }
    }
  }
}

TEST(RunListTest, RangeOverOlderRunsIsOneRun) {
  RunList list;
  list.merge_run(10, 20, {.version = Sequence(1)});
  list.merge_run(30, 40, {.version = Sequence(2)});
  list.merge_run(0, 1000, {.version = Sequence(3)});
  EXPECT_EQ(list.get_runs().size(), 1);
}

}  // namespace
}  // namespace remora::store
