#include "proto/conversions.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace remora {
namespace {

std::string get_decode_error(std::initializer_list<uint64_t> bounds) {
  proto::IntervalSet message;
  message.mutable_bounds()->Add(bounds.begin(), bounds.end());
  return std::string(decode_intervals<Sequence>(message).status().message());
}

TEST(ConversionsTest, IntervalsRoundTrip) {
  ChunkSet set;
  EXPECT_EQ(decode_intervals<ChunkIndex>(encode_intervals(set)).value(), set);
  set.add(ChunkIndex(0), ChunkIndex(3));
  set.add(ChunkIndex(4), ChunkIndex(9));
  const proto::IntervalSet message = encode_intervals(set);
  EXPECT_THAT(message.bounds(), testing::ElementsAre(0, 3, 4, 9));
  EXPECT_EQ(decode_intervals<ChunkIndex>(message).value(), set);
}

TEST(ConversionsTest, RejectsMalformedBounds) {
  EXPECT_THAT(get_decode_error({1, 2, 3}), testing::HasSubstr("odd bound_count=3"));
  EXPECT_THAT(get_decode_error({2, 1}), testing::HasSubstr("2 precedes 1"));
  EXPECT_THAT(get_decode_error({1, 2, 2, 3}), testing::HasSubstr("2 precedes 2"));
}

}  // namespace
}  // namespace remora
