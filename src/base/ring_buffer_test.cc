#include "base/ring_buffer.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace remora {
namespace {

TEST(RingBufferTest, MatchesDequeWhileItWrapsAndGrows) {
  std::mt19937 random(1);
  RingBuffer<int> ring;
  std::deque<int> expected;
  for (int value = 0; value < 5000; ++value) {
    if (expected.empty() || random() % 5 < 3) {
      ring.push_back(value);
      expected.push_back(value);
    } else {
      ASSERT_EQ(ring.pop_front(), expected.front());
      expected.pop_front();
    }
    ASSERT_EQ(ring.size(), expected.size());
  }
  for (size_t index = 0; index < expected.size(); ++index) ASSERT_EQ(ring[index], expected[index]);
}

}  // namespace
}  // namespace remora
