#include "placement/commands/slice_comparison.h"

#include <gmock/gmock.h>

#include "proto/conversions.h"

namespace remora::placement {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr BlockIndex kEndBlock(kMaxVolumeBytes / kBlockBytes);

struct RunSpec {
  uint64_t first_block;
  uint64_t block_count;
  uint64_t version;
  std::vector<uint32_t> checksums = {};  // Empty for a zeroed run.
};

proto::FillResponse make_response(uint64_t covered_through, const std::vector<RunSpec>& runs) {
  proto::FillResponse response;
  response.set_end_block(kEndBlock.value());
  *response.mutable_coverage() =
      encode_intervals(SequenceSet(Sequence(1), Sequence(covered_through + 1)));
  for (const RunSpec& run : runs) {
    proto::BlockRun& message = *response.add_runs();
    message.set_first_block(run.first_block);
    message.set_block_count(run.block_count);
    message.set_version(run.version);
    message.set_is_zero(run.checksums.empty());
    response.mutable_checksums()->Add(run.checksums.begin(), run.checksums.end());
  }
  return response;
}

Comparison compare(const proto::FillResponse& first, const proto::FillResponse& second,
                   BlockIndex first_block = {}) {
  const Slice a = *decode_slice("A", first, {}, kEndBlock);
  const Slice b = *decode_slice("B", second, {}, kEndBlock);
  return compare_slices(std::array{&a, &b}, first_block, kEndBlock);
}

TEST(SliceComparisonTest, EqualBlocksAgreeHoweverTheirRunsAreSplit) {
  const uint64_t rest = kEndBlock.value() - 9;
  const Comparison comparison =
      compare(make_response(5, {{2, 2, 4, {7, 8}}, {9, rest, 5}}),
              make_response(5, {{2, 1, 4, {7}}, {3, 1, 4, {8}}, {9, 1, 5}, {10, rest - 1, 5}}));
  EXPECT_THAT(comparison.problems, IsEmpty());
  EXPECT_EQ(comparison.data_block_count, 2);
}

TEST(SliceComparisonTest, EqualVersionsNeedEqualChecksums) {
  const auto first = make_response(5, {{2, 2, 4, {7, 8}}});
  const auto second = make_response(5, {{2, 2, 4, {7, 9}}});
  EXPECT_THAT(compare(first, second).problems, ElementsAre(HasSubstr("block 3: A and B")));
  EXPECT_THAT(compare(first, second, BlockIndex(4)).problems, IsEmpty());
}

TEST(SliceComparisonTest, EqualVersionsNeedEqualZeroFlags) {
  EXPECT_THAT(compare(make_response(5, {{2, 1, 4, {0}}}), make_response(5, {{2, 1, 4}})).problems,
              ElementsAre(HasSubstr("different data")));
}

TEST(SliceComparisonTest, MemberMayBeBehind) {
  EXPECT_THAT(compare(make_response(5, {{2, 1, 4, {7}}}),
                      make_response(7, {{2, 1, 6, {8}}, {3, 1, 7, {9}}}))
                  .problems,
              IsEmpty());
}

TEST(SliceComparisonTest, MemberMustHaveWhatItCovers) {
  EXPECT_THAT(
      compare(make_response(7, {{2, 1, 4, {7}}}), make_response(7, {{2, 1, 6, {8}}, {3, 1, 7}}))
          .problems,
      ElementsAre(HasSubstr("block 2: A has version 4"), HasSubstr("block 3: A has version 0")));
}

TEST(SliceComparisonTest, RejectsMalformedSlices) {
  const std::vector<std::vector<RunSpec>> malformed_runs = {
      {{2, 0, 1}},      {{2, 2, 1}, {3, 1, 1}}, {{2, ~uint64_t{0}, 1}}, {{kEndBlock.value(), 1, 1}},
      {{2, 2, 1, {7}}}, {{2, 1, 1, {7, 8}}}};
  for (const auto& runs : malformed_runs) {
    EXPECT_FALSE(decode_slice("A", make_response(1, runs), {}, kEndBlock).ok());
  }
  EXPECT_FALSE(decode_slice("A", make_response(1, {}), kEndBlock, kEndBlock + 1).ok());
  EXPECT_FALSE(decode_slice("A", make_response(1, {}), {}, kEndBlock - 1).ok());
}

}  // namespace
}  // namespace remora::placement
