#include "placement/health/chunk_map.h"

#include <gmock/gmock.h>

namespace remora::placement {
namespace {

using ::testing::ElementsAre;

ChunkSet make_chunks(uint64_t begin, uint64_t end) { return {ChunkIndex(begin), ChunkIndex(end)}; }

TEST(ChunkMapTest, UnwrittenChunksAreNeverLocal) {
  const proto::ChunkMap map = make_chunk_map(4, make_chunks(1, 3), make_chunks(0, 2));
  EXPECT_EQ(map.bytes_per_cell(), kChunkBytes);
  EXPECT_THAT(map.allocated_counts(), ElementsAre(0, 1, 1, 0));
  EXPECT_THAT(map.local_counts(), ElementsAre(0, 1, 0, 0));
}

TEST(ChunkMapTest, LargeVolumeSharesCellsAndIgnoresChunksPastItsEnd) {
  constexpr uint64_t kChunkCount = (kMaxChunkMapCells * 9) + 2;
  const proto::ChunkMap map =
      make_chunk_map(kChunkCount, make_chunks(5, kChunkCount + 100), make_chunks(0, 23));
  EXPECT_EQ(map.bytes_per_cell(), 10 * kChunkBytes);
  ASSERT_EQ(map.allocated_counts_size(), kChunkCount / 10);
  EXPECT_THAT(std::span(map.allocated_counts().data(), 3), ElementsAre(5, 10, 10));
  EXPECT_EQ(*map.allocated_counts().rbegin(), 10);
  EXPECT_THAT(std::span(map.local_counts().data(), 4), ElementsAre(5, 10, 3, 0));
}

}  // namespace
}  // namespace remora::placement
