#include "base/buffer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <thread>
#include <utility>
#include <vector>

#include "base/types.h"

namespace remora {
namespace {

constexpr std::array kContents{std::byte{1}, std::byte{2}, std::byte{3}, std::byte{4}};

TEST(BufferTest, HasRequestedSizeAndDirectIoAlignment) {
  for (const size_t size_bytes : {0UL, 1UL, kBlockBytes, kBlockBytes + 1, 33 * kMiB}) {
    const Buffer buffer(size_bytes);
    EXPECT_EQ(buffer.size(), size_bytes);
    EXPECT_EQ(reinterpret_cast<uintptr_t>(buffer.data()) % kBlockBytes, 0);
    std::ranges::fill(buffer.bytes(), std::byte{1});  // AddressSanitizer checks the capacity.
  }
}

TEST(BufferTest, CopiesShareBytes) {
  const Buffer original = Buffer::copy_from(kContents);
  Buffer copy;
  copy = original;
  EXPECT_EQ(copy.data(), original.data());
  EXPECT_THAT(copy.bytes(), testing::ElementsAreArray(kContents));
}

TEST(BufferTest, SliceKeepsMemoryAllocated) {
  const Buffer slice = Buffer::copy_from(kContents).slice(1, 3).slice(1, 2);
  const Buffer other(kContents.size());
  std::ranges::fill(other.bytes(), std::byte{9});
  EXPECT_THAT(slice.bytes(), testing::ElementsAre(std::byte{3}, std::byte{4}));
}

TEST(BufferTest, MoveLeavesSourceEmpty) {
  Buffer source = Buffer::copy_from(kContents);
  const Buffer destination = std::move(source);
  EXPECT_EQ(source.size(), 0);  // NOLINT(bugprone-use-after-move)
  EXPECT_THAT(destination.bytes(), testing::ElementsAreArray(kContents));
}

TEST(BufferTest, BuffersDoNotOverlapWhenTheyExceedTheHugePages) {
  std::jthread([] {
    Buffer::use_huge_pages();
    // The huge pages become available during some round, and later ones reuse them.
    for (int round = 0; round < 40; ++round) {
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
      std::vector<Buffer> buffers;
      for (size_t index = 0; index < 170; ++index) {
        const Buffer& buffer = buffers.emplace_back(kBlockBytes << (index % 10));
        ASSERT_EQ(reinterpret_cast<uintptr_t>(buffer.data()) % kBlockBytes, 0);
      }
      std::ranges::sort(buffers, {}, &Buffer::data);
      for (size_t index = 1; index < buffers.size(); ++index) {
        ASSERT_LE(buffers[index - 1].data() + buffers[index - 1].size(), buffers[index].data());
      }
    }
  }).join();
}

TEST(BufferDeathTest, AbortsOnSlicePastEnd) { EXPECT_DEATH(Buffer(8).slice(4, 5), "9 vs 8"); }

}  // namespace
}  // namespace remora
