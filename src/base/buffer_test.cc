#include "base/buffer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <barrier>
#include <thread>
#include <utility>
#include <vector>

#include "base/buffer_pool.h"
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

TEST(BufferTest, ThreadsShareAndReleaseBuffersWithoutFurtherAllocations) {
  constexpr int kRoundCount = 200;
  constexpr size_t kBatchCount = 300;
  const size_t initial_count = buffer_pool::get_statistics().allocation_count;
  std::array<std::vector<Buffer>, 2> batches;
  std::barrier barrier(3);
  const auto consume_batches = [&](std::vector<Buffer>& batch) {
    for (int round = 0; round < kRoundCount; ++round) {
      barrier.arrive_and_wait();
      std::vector<Buffer> buffers = std::exchange(batch, {});
      barrier.arrive_and_wait();
      // Races with the other consumer, and with the producer's next round.
      for (; !buffers.empty(); buffers.pop_back()) {
        EXPECT_EQ(*buffers.back().slice(1, 1).data(), static_cast<std::byte>(round));
      }
    }
  };
  const std::jthread first_consumer(consume_batches, std::ref(batches[0]));
  const std::jthread second_consumer(consume_batches, std::ref(batches[1]));
  for (int round = 0; round < kRoundCount; ++round) {
    for (size_t index = 0; index < kBatchCount; ++index) {
      const Buffer buffer(kBlockBytes);
      buffer.data()[1] = static_cast<std::byte>(round);
      for (std::vector<Buffer>& batch : batches) batch.push_back(buffer);
    }
    barrier.arrive_and_wait();
    barrier.arrive_and_wait();
  }
  // Two rounds overlap, and the consumers cache some.
  EXPECT_LE(buffer_pool::get_statistics().allocation_count - initial_count, 3 * kBatchCount);
}

TEST(BufferTest, PagesBeyondThePoolLimitReturnToTheKernelWithoutUnmapping) {
  if (!buffer_pool::kIsPooling) GTEST_SKIP() << "AddressSanitizer builds have no pool";
  constexpr size_t kBufferBytes = 32 * kMiB;
  std::vector<Buffer> buffers(16);
  std::vector<std::byte*> addresses;
  for (Buffer& buffer : buffers) {
    buffer = Buffer(kBufferBytes);
    *addresses.emplace_back(buffer.data()) = std::byte{1};
  }
  buffers.clear();
  const auto count_resident_buffers = [&]() -> size_t {
    return std::ranges::count_if(addresses, [](std::byte* address) {
      unsigned char flags = 0;
      EXPECT_EQ(mincore(address, 1, &flags), 0);
      return (flags & 1) != 0;
    });
  };
  constexpr size_t kMaxCount = buffer_pool::kMaxPooledBytes / kBufferBytes;
  for (int time_ms = 0; time_ms < 60'000 && count_resident_buffers() > kMaxCount; ++time_ms) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  EXPECT_LE(count_resident_buffers(), kMaxCount);
}

TEST(BufferDeathTest, AbortsOnSlicePastEnd) { EXPECT_DEATH(Buffer(8).slice(4, 5), "9 vs 8"); }

}  // namespace
}  // namespace remora
