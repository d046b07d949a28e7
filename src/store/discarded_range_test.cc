#include <gtest/gtest-spi.h>

#include "store/test_snapshot_fixture.h"

namespace remora::store {
namespace {

using DiscardedRangeTest = SnapshotFixture;

// Known issue P32: the history has one row for each discarded chunk, and a listing reads them all.
TEST_F(DiscardedRangeTest, OneListingSpansARangeThatWasDiscardedBesideASnapshot) {
  constexpr uint64_t kRecordBlockCount = 200 * kBlocksPerChunk;
  constexpr BlockIndex kEndBlock(3 * kRecordBlockCount);
  const auto discard_range = [&] {
    for (uint64_t block = 0; block < kEndBlock.value(); block += kRecordBlockCount)
      write_version(block, kRecordBlockCount, RecordKind::kZero);
  };
  discard_range();
  create_snapshot();
  discard_range();
  run_checkpoint();
  const auto end_block = wait_for<BlockIndex>([&](auto done) {
    get_replica().list_versions(
        {BlockIndex(), kEndBlock}, Sequence(1),
        [done](IoError, const BlockListing& listing) { done(listing.end_block); });
  });
  ASSERT_GT(end_block, BlockIndex());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(end_block, kEndBlock) << "P32", "P32");
}

}  // namespace
}  // namespace remora::store
