#include "base/bytes.h"

#include <gtest/gtest.h>

#include <array>
#include <numeric>

namespace remora {
namespace {

// The vectors of RFC 3720, appendix B.4.
TEST(ChecksumTest, MatchesCrc32cTestVectors) {
  std::array<uint8_t, 32> input{};
  EXPECT_EQ(compute_checksum(view_struct(input)), 0x8a9136aa);
  input.fill(0xff);
  EXPECT_EQ(compute_checksum(view_struct(input)), 0x62a8ab43);
  std::iota(input.begin(), input.end(), 0);
  EXPECT_EQ(compute_checksum(view_struct(input)), 0x46dd794e);
}

TEST(ChecksumTest, ContinuesAcrossEverySplit) {
  std::array<uint8_t, 1000> input{};
  std::iota(input.begin(), input.end(), 0);
  const Bytes bytes = view_struct(input);
  for (size_t split = 0; split <= bytes.size(); ++split) {
    ASSERT_EQ(compute_checksum(bytes.subspan(split), compute_checksum(bytes.first(split))),
              compute_checksum(bytes));
  }
}

TEST(BytesTest, ConsumeStructAdvancesOnlyOnSuccess) {
  const std::array<uint8_t, 6> input{1, 2, 3, 4, 5, 6};
  Bytes bytes = view_struct(input).subspan(1);
  EXPECT_EQ(consume_struct<uint32_t>(bytes), 0x05040302);
  EXPECT_EQ(consume_struct<uint16_t>(bytes), std::nullopt);
  EXPECT_EQ(bytes.size(), 1);
}

}  // namespace
}  // namespace remora
