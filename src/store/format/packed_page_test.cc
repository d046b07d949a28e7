#include "store/format/packed_page.h"

#include <gtest/gtest.h>

#include <random>

namespace remora::store {
namespace {

constexpr Geometry kGeometry{.segment_blocks = 1, .segment_count = 1ULL << 41U};

// Draws entries whose versions and addresses span a random number of bits.
struct EntryGenerator {
  BlockEntry draw_entry() {
    const Sequence version(std::max<uint64_t>(random() >> version_shift, 1));
    if (is_zero_page || random() % 8 == 0) return {.version = version};
    return {version, Address(1 + (random() >> address_shift)), static_cast<uint32_t>(random())};
  }

  std::mt19937_64 random;
  bool is_zero_page = random() % 4 == 0;
  uint64_t version_shift = random() % 64;
  uint64_t address_shift = 24 + (random() % 40);
};

TEST(PackedPageTest, MatchesAnArrayOfEntriesAfterRandomMergesAndMoves) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    EntryGenerator generator{std::mt19937_64(seed)};
    const bool is_zero_page = generator.is_zero_page;
    std::vector<BlockEntry> expected(is_zero_page ? kBlocksPerChunk : kBlocksPerPage);
    PackedPage page({}, is_zero_page);
    for (int count = 0; count < 150; ++count) {
      const uint16_t begin = generator.random() % expected.size();
      const uint16_t end = std::min<uint64_t>(begin + (is_zero_page ? 20 : 1), expected.size());
      const BlockEntry entry = generator.draw_entry();
      if (count % 3 == 0 && entry.has_data() && expected[begin].has_data()) {
        page.move_block(begin, std::exchange(expected[begin].address, entry.address),
                        entry.address);
        page.move_block(begin, entry.address + 1, entry.address + 2);
      } else {
        RunList runs;
        runs.append_run(begin, end, entry);
        page.merge_runs(runs);
        for (uint16_t offset = begin; offset < end; ++offset) merge_entry(expected[offset], entry);
      }
      const auto parsed = PackedPage::parse_bytes(page.get_bytes(), is_zero_page, kGeometry);
      const RunList runs = parsed.value_or(PackedPage()).unpack_runs();
      for (size_t offset = 0; offset < expected.size(); ++offset) {
        ASSERT_EQ(page.get_entry(offset), expected[offset]);
        ASSERT_EQ(runs.get_entry(offset), expected[offset]);
      }
    }
  }
}

TEST(PackedPageTest, AgedPageOfALargeStoreHasTwelveBytesPerEntry) {
  RunList page;
  for (uint32_t offset = 0; offset < kBlocksPerPage; ++offset)
    page.set_entry(offset, {Sequence(1 + (offset << 26U)), Address(1 + (offset << 26U)), offset});
  EXPECT_EQ(PackedPage(page, /*is_zero_page=*/false).get_bytes().size(), 24 + (12 * 64));
}

TEST(PackedPageTest, RejectsAnotherKindSizeOrGeometry) {
  RunList runs;
  runs.set_entry(3, {Sequence(1), Address(100), 7});
  const PackedPage page(runs, /*is_zero_page=*/false);
  const Bytes bytes = page.get_bytes();
  EXPECT_TRUE(PackedPage::parse_bytes(bytes, false, kGeometry));
  EXPECT_FALSE(PackedPage::parse_bytes(bytes, true, kGeometry));
  EXPECT_FALSE(PackedPage::parse_bytes(bytes, false, {.segment_blocks = 10, .segment_count = 10}));
  for (size_t size_bytes = 0; size_bytes < bytes.size(); ++size_bytes)
    EXPECT_FALSE(PackedPage::parse_bytes(bytes.first(size_bytes), false, kGeometry));
}

}  // namespace
}  // namespace remora::store
