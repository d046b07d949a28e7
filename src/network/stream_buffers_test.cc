#include "network/stream_buffers.h"

#include <gtest/gtest.h>

#include <array>
#include <random>

namespace remora {
namespace {

constexpr size_t kSegmentBytes = OutputQueue::kSegmentBytes;

// Removes and returns up to `max_bytes` of the first segments.
std::string consume_output(OutputQueue& queue, size_t max_bytes) {
  std::array<iovec, 3> vectors{};
  std::string output;
  for (const iovec& vector : queue.gather_segments(vectors)) {
    output.append(static_cast<const char*>(vector.iov_base), vector.iov_len);
  }
  output.resize(std::min(output.size(), max_bytes));
  queue.consume(output.size());
  return output;
}

TEST(OutputQueueTest, KeepsOrderOfCopiedAndSharedBytes) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  constexpr std::array<size_t, 6> kSizes{
      1, 28, kSegmentBytes - 1, kSegmentBytes, kSegmentBytes + 1, 3 * kSegmentBytes};
  OutputQueue queue;
  std::string expected;
  std::string output;
  for (int step = 0; step < 200; ++step) {
    const Buffer buffer(kSizes.at(random() % kSizes.size()));
    std::ranges::generate(buffer.bytes(), [&] { return static_cast<std::byte>(random()); });
    random() % 2 == 0 ? queue.append(buffer.bytes()) : queue.append_buffer(buffer);
    append_bytes(buffer.bytes(), expected);
    output += consume_output(queue, kSizes.at(random() % kSizes.size()));
    ASSERT_EQ(queue.get_size_bytes(), expected.size() - output.size());
  }
  while (queue.get_size_bytes() > 0) output += consume_output(queue, kSegmentBytes);
  EXPECT_TRUE(output == expected);
}

TEST(OutputQueueTest, SharesLargeBufferAndDoesNotWritePastIt) {
  const std::string contents(2 * kSegmentBytes, 'a');
  const Buffer buffer = Buffer::copy_from(view_text(contents));
  OutputQueue queue;
  queue.append_buffer(buffer.slice(0, kSegmentBytes + 1));
  queue.append(view_text("b"));
  iovec first{};
  EXPECT_EQ(queue.gather_segments({&first, 1}).front().iov_base, buffer.data());
  EXPECT_TRUE(std::ranges::equal(buffer.bytes(), view_text(contents)));
}

}  // namespace
}  // namespace remora
