#include "store/map/page_versions.h"

#include <gtest/gtest.h>

#include <random>

namespace remora::store {
namespace {

TEST(PageVersionsTest, VersionsFromBeforeTheFirstWriteMayBeInEveryPage) {
  PageVersions versions;
  ChunkGroup summaries(0xFF);
  summaries.find_or_add_summary(3).max_version = Sequence(1000);
  EXPECT_EQ(versions.get_page_mask(ChunkIndex(3), Sequence(1000)), kAllPages);
  versions.raise_bounds(summaries, ChunkIndex(5), 0b110, Sequence(5000));
  EXPECT_EQ(versions.get_page_mask(ChunkIndex(3), Sequence(1000)), kAllPages);
  EXPECT_EQ(versions.get_page_mask(ChunkIndex(5), Sequence(2000)), 0b110);
}

TEST(PageVersionsTest, BoundsAreNeverTooLowAndRecentOnesAreTight) {
  constexpr uint64_t kRecentSequenceCount = 6'000'000;
  std::mt19937_64 random(1);
  PageVersions versions;
  std::array<uint64_t, kPagesPerChunk> expected{};
  const ChunkIndex chunk(70);
  for (uint64_t step = 0, last_version = 1; step < 20'000; ++step) {
    last_version += random() % (1U << random() % 25);
    // A fill writes old versions.
    const uint64_t version = step % 4 == 0 ? 1 + (random() % last_version) : last_version;
    const uint64_t written_page = random() % kPagesPerChunk;
    versions.raise_bounds(ChunkGroup(0xFF), chunk, 1U << written_page, Sequence(version));
    expected.at(written_page) = std::max(expected.at(written_page), version);
    for (uint64_t page = 0; page < kPagesPerChunk; ++page) {
      const Sequence highest(expected.at(page));
      ASSERT_EQ(versions.get_page_mask(chunk, highest) >> page & 1, 1);
      if (last_version - highest.value() > kRecentSequenceCount) continue;
      ASSERT_EQ(versions.get_page_mask(chunk, highest + PageVersions::kResolution) >> page & 1, 0);
    }
  }
}

}  // namespace
}  // namespace remora::store
