#include "base/chunk_bitmap.h"

#include <gtest/gtest.h>

#include <random>

#include "base/interval_set.h"

namespace remora {
namespace {

constexpr uint64_t kChunkCount = 20'000;

ChunkSet convert_to_intervals(const ChunkBitmap& bitmap) {
  ChunkSet chunks;
  for (auto begin = bitmap.find_first(); begin;) {
    const ChunkIndex end = bitmap.find_first_missing(*begin);
    chunks.add(*begin, end);
    begin = bitmap.find_first(end);
  }
  return chunks;
}

TEST(ChunkBitmapTest, MatchesIntervalSetUnderRandomOperations) {
  std::mt19937_64 random(1);
  ChunkBitmap bitmap;
  ChunkSet expected;
  for (int step = 0; step < 5000; ++step) {
    const ChunkIndex begin(random() % kChunkCount);
    const ChunkIndex end =
        std::min(begin + random() % (uint64_t{2} << random() % 14), ChunkIndex(kChunkCount));
    ChunkBitmap range;
    range.add(begin, end);
    ChunkBitmap combined = bitmap;
    if (random() % 2 == 0) {
      bitmap.add(begin, end);
      combined.add(range);
      expected.add(begin, end);
    } else {
      bitmap.remove(begin, end);
      combined.remove(range);
      expected.remove(begin, end);
    }
    ASSERT_EQ(convert_to_intervals(bitmap), expected);
    ASSERT_EQ(combined, bitmap);
    ASSERT_EQ(range == bitmap, ChunkSet(begin, end) == expected);
    ASSERT_EQ(bitmap.get_count(), expected.count_values());
    ASSERT_EQ(bitmap.contains(end), expected.contains(end));
    ASSERT_EQ(bitmap.find_first_missing(end), expected.find_first_missing(end));
    ASSERT_EQ(ChunkBitmap::decode(bitmap.encode(), kChunkCount).value(), bitmap);
  }
}

TEST(ChunkBitmapTest, EncodesRangeInConstantSize) {
  ChunkBitmap bitmap;
  EXPECT_EQ(bitmap.encode(), "");
  bitmap.add(ChunkIndex(1001), ChunkIndex(4'000'001));
  EXPECT_EQ(bitmap.encode().size(), 40);
}

TEST(ChunkBitmapTest, RejectsMalformedEncoding) {
  ChunkBitmap bitmap;
  bitmap.add(ChunkIndex(100));
  const std::string encoded = bitmap.encode();
  EXPECT_TRUE(ChunkBitmap::decode(encoded, 101).ok());
  EXPECT_FALSE(ChunkBitmap::decode(encoded, 100).ok());
  EXPECT_FALSE(ChunkBitmap::decode(encoded, 64).ok());
  for (size_t length = 1; length < encoded.size(); ++length) {
    EXPECT_FALSE(ChunkBitmap::decode(encoded.substr(0, length), 101).ok());
  }
  EXPECT_FALSE(ChunkBitmap::decode(std::string(8, '\xff') + std::string(4, '\0'), 101).ok());
}

}  // namespace
}  // namespace remora
