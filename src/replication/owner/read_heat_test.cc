#include "replication/owner/read_heat.h"

#include <gmock/gmock.h>

namespace remora {
namespace {

using testing::ElementsAre;

void read_chunk(ReadHeat& heat, uint64_t chunk, int count) {
  for (int index = 0; index < count; ++index) heat.record_read(ChunkIndex(chunk));
}

TEST(ReadHeatTest, OrdersChunksByReadCount) {
  ReadHeat heat;
  read_chunk(heat, 7, 2);
  read_chunk(heat, 3, 5);
  read_chunk(heat, 9, 1);
  read_chunk(heat, 200, 50);
  EXPECT_THAT(heat.rank_chunks(),
              ElementsAre(ChunkIndex(200), ChunkIndex(3), ChunkIndex(7), ChunkIndex(9)));
}

TEST(ReadHeatTest, ForgetsChunksThatAreNoLongerRead) {
  ReadHeat heat;
  read_chunk(heat, 1, 10000);
  read_chunk(heat, 2, 500000);
  EXPECT_THAT(heat.rank_chunks(), ElementsAre(ChunkIndex(2)));
}

TEST(ReadHeatTest, FindsHotChunksDuringAScanInBoundedSpace) {
  ReadHeat heat;
  for (uint64_t chunk = 0; chunk < 128'000; ++chunk) {
    read_chunk(heat, chunk, 1);
    read_chunk(heat, chunk % 100 * 1024, 1);
  }
  const std::vector<ChunkIndex> chunks = heat.rank_chunks();
  EXPECT_LE(chunks.size(), 4096);
  for (size_t index = 0; index < 100; ++index) EXPECT_EQ(chunks.at(index).value() % 1024, 0);
}

}  // namespace
}  // namespace remora
