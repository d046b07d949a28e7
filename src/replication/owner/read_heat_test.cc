#include "replication/owner/read_heat.h"

#include <gmock/gmock.h>

namespace remora {
namespace {

using testing::ElementsAre;

const ChunkSet kAllChunks(ChunkIndex(0), ChunkIndex(100));

void read_chunk(ReadHeat& heat, uint64_t chunk, int count) {
  for (int index = 0; index < count; ++index) heat.record_read(ChunkIndex(chunk));
}

TEST(ReadHeatTest, OrdersCandidatesByReadCount) {
  ReadHeat heat;
  read_chunk(heat, 7, 2);
  read_chunk(heat, 3, 5);
  read_chunk(heat, 9, 1);
  read_chunk(heat, 200, 50);
  EXPECT_THAT(heat.find_hottest(kAllChunks, 2), ElementsAre(ChunkIndex(3), ChunkIndex(7)));
}

TEST(ReadHeatTest, ForgetsChunksThatAreNoLongerRead) {
  ReadHeat heat;
  read_chunk(heat, 1, 10000);
  read_chunk(heat, 2, 500000);
  EXPECT_THAT(heat.find_hottest(kAllChunks, 2), ElementsAre(ChunkIndex(2)));
}

}  // namespace
}  // namespace remora
