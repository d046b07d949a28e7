// A base must have the volume's content in each block that the overlay would omit.
#include "backup/base_comparison.h"

#include <gtest/gtest.h>

#include <map>

#include "base/status_macros.h"

namespace remora::backup {
namespace {

constexpr Sequence kBaseSequence(10);

struct VolumeBlock {
  uint64_t index;
  Sequence version;
  std::optional<char> pattern;  // Absent in a discarded block.
};

class PatternImage final : public ImageReader {
 public:
  absl::Status read_blocks(const BlockSet& blocks, BlockVisitor visit) const override {
    for (const auto& [block, pattern] : patterns_) {
      if (!blocks.contains(block)) continue;
      REMORA_RETURN_IF_ERROR(visit(block, view_text(std::string(kBlockBytes, pattern))));
    }
    return absl::OkStatus();
  }

 private:
  std::map<BlockIndex, char> patterns_{{BlockIndex(1), 'a'}, {BlockIndex(5), 'b'}};
};

// Sends one slice for each of `blocks`, and an empty one up to `end_block`.
std::optional<BlockIndex> find_difference(const std::vector<VolumeBlock>& blocks,
                                          uint64_t end_block = kBlocksPerChunk) {
  const PatternImage base;
  BaseComparison comparison(base, kBaseSequence, BlockIndex(end_block));
  BlockIndex first_block;
  for (const auto& [index, version, pattern] : blocks) {
    proto::FillResponse slice;
    slice.set_end_block(index + 1);
    proto::BlockRun& run = *slice.add_runs();
    run.set_first_block(index);
    run.set_block_count(1);
    run.set_version(version.value());
    run.set_is_zero(!pattern);
    if (pattern)
      slice.add_checksums(compute_checksum(view_text(std::string(kBlockBytes, *pattern))));
    EXPECT_TRUE(comparison.add_slice(first_block, slice).ok());
    first_block = BlockIndex(index + 1);
  }
  proto::FillResponse last_slice;
  last_slice.set_end_block(end_block);
  EXPECT_TRUE(comparison.add_slice(first_block, last_slice).ok());
  return comparison.get_differing_block();
}

constexpr VolumeBlock kEqualBlock{1, Sequence(3), 'a'};

TEST(BaseComparisonTest, AcceptsEqualBlocksAndEitherKindOfZeroBlock) {
  EXPECT_EQ(find_difference({kEqualBlock,
                             {2, Sequence(4), '\0'},
                             {3, Sequence(5), std::nullopt},
                             {5, kBaseSequence, 'b'}}),
            std::nullopt);
}

TEST(BaseComparisonTest, IgnoresBlocksAboveTheBaseSequence) {
  const Sequence version = kBaseSequence + 1;
  EXPECT_EQ(find_difference({{1, version, 'x'}, {2, version, 'x'}, {5, version, std::nullopt}}),
            std::nullopt);
}

TEST(BaseComparisonTest, FindsDifferentDiscardedAndUnwrittenBlocks) {
  EXPECT_EQ(find_difference({kEqualBlock, {5, kBaseSequence, 'x'}}), BlockIndex(5));
  EXPECT_EQ(find_difference({kEqualBlock, {5, kBaseSequence, std::nullopt}}), BlockIndex(5));
  EXPECT_EQ(find_difference({kEqualBlock}), BlockIndex(5));
  EXPECT_EQ(find_difference({kEqualBlock}, /*end_block=*/6), BlockIndex(5));
}

TEST(BaseComparisonTest, FindsABlockThatTheBaseLacks) {
  EXPECT_EQ(find_difference({kEqualBlock, {4, Sequence(7), 'x'}, {5, kBaseSequence, 'b'}}),
            BlockIndex(4));
}

}  // namespace
}  // namespace remora::backup
