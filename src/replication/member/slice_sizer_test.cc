#include "replication/member/slice_sizer.h"

#include <gtest/gtest.h>

namespace remora {
namespace {

TEST(SliceSizerTest, FollowsTheRateInBothDirections) {
  SliceSizer sizer;
  Instant now;
  uint64_t filled_bytes = 0;
  for (const auto& [mib_per_second, expected_kib] :
       {std::pair{8, 128}, {100, 128}, {130, 256}, {3000, 512}, {260, 512}, {0, 128}}) {
    now += 1s;
    filled_bytes += mib_per_second * kMiB;
    ASSERT_TRUE(sizer.needs_sample(now));
    sizer.record_sample(now, filled_bytes);
    EXPECT_EQ(sizer.get_block_count() * kBlockBytes, expected_kib * kKiB) << mib_per_second;
    EXPECT_FALSE(sizer.needs_sample(now));
  }
}

}  // namespace
}  // namespace remora
