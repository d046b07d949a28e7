#include "store/map/page_lru.h"

#include <gtest/gtest.h>

namespace remora::store {
namespace {

TEST(PageLruTest, KeepsUsedPagesDuringAScanAndStaysWithinItsCapacity) {
  constexpr uint64_t kCapacityBytes = 64 * kKiB;
  constexpr PageIndex kHotPageCount = 100;
  constexpr PageIndex kScannedPageCount = 10'000;
  PageLru cache(kCapacityBytes);
  for (PageIndex index = 0; index < kScannedPageCount; ++index) {
    if (index < kHotPageCount) cache.put_page({1, index}, {});
    ASSERT_NE(cache.find_page({1, index % kHotPageCount}), nullptr);
    cache.put_page({2, index}, {});
    ASSERT_NE(cache.find_page({2, index}), nullptr);
    cache.evict_pages();
  }
  uint64_t cached_count = kHotPageCount;
  for (PageIndex index = 0; index < kScannedPageCount; ++index) {
    if (cache.find_page({2, index}) != nullptr) ++cached_count;
  }
  EXPECT_LE(cached_count, kCapacityBytes / 64);
  EXPECT_GE(cached_count, kCapacityBytes / 96);
}

}  // namespace
}  // namespace remora::store
