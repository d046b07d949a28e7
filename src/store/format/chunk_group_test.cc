#include "store/format/chunk_group.h"

#include <gtest/gtest.h>

#include <random>

namespace remora::store {
namespace {

TEST(ChunkGroupTest, BehavesLikeAnArrayWhileItFillsAndEmpties) {
  std::mt19937_64 random(testing::UnitTest::GetInstance()->random_seed());
  std::array<ChunkSummary, kChunksPerGroup> expected;
  ChunkGroup group;
  for (uint64_t step = 1; step < 4000; ++step) {
    const uint64_t changed_offset = random() % kChunksPerGroup;
    // The probability of an addition cycles through 0, 1/2 and 1.
    if (random() % 2 < step / 400 % 3) {
      group.find_or_add_summary(changed_offset).page_mask += step;
      expected.at(changed_offset).page_mask += step;
    } else {
      group.erase_summary(changed_offset);
      expected.at(changed_offset) = {};
    }
    for (uint64_t offset = 0; offset < kChunksPerGroup; ++offset) {
      ASSERT_EQ(group.get_summary(offset), expected.at(offset));
      ASSERT_EQ((group.get_mask() >> offset) & 1U, expected.at(offset) != kEmptySummary);
    }
  }
}

}  // namespace
}  // namespace remora::store
