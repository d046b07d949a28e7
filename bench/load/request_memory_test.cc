#include "bench/load/request_memory.h"

#include <gtest/gtest.h>

namespace remora::bench {
namespace {

TEST(RequestMemoryTest, AllocatesOnlyContiguousFreeBlocks) {
  RequestMemory memory(3 * kBlockBytes);
  const MutableBytes first = memory.allocate_buffer(kSectorBytes).value_or(MutableBytes());
  const MutableBytes second = memory.allocate_buffer(kBlockBytes).value_or(MutableBytes());
  ASSERT_EQ(memory.get_offset(second), kBlockBytes);
  memory.release_buffer(first);
  EXPECT_FALSE(memory.allocate_buffer(2 * kBlockBytes).has_value());
  memory.release_buffer(second);
  EXPECT_TRUE(memory.allocate_buffer(3 * kBlockBytes).has_value());
}

}  // namespace
}  // namespace remora::bench
