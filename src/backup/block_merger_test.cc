#include "backup/block_merger.h"

#include <gtest/gtest.h>

#include "proto/conversions.h"
#include "replication/protocol/wire.h"

namespace remora::backup {
namespace {

// A block is one repeated character, and '0' stands for zeros.
class BlockMergerTest : public testing::Test, private ImageWriter {
 protected:
  absl::Status apply_record(uint64_t sequence, uint64_t block, char value) {
    const std::string data(kBlockBytes, value);
    const RecordDescriptor record{{.epoch = Epoch(1),
                                   .sequence = Sequence(sequence),
                                   .first_block = BlockIndex(block),
                                   .block_count = 1},
                                  {compute_checksum(view_text(data))}};
    return merger.apply_records(record.encode(), view_text(data));
  }

  // The blocks start at index 0, and have the highest version that the slice covers.
  void make_slice(uint64_t covered_through, const std::string& values) {
    *slice.mutable_coverage() =
        encode_intervals(SequenceSet(Sequence(1), Sequence(covered_through + 1)));
    for (const char value : values) {
      proto::BlockRun& run = *slice.add_runs();
      run.set_first_block(slice.end_block());
      run.set_block_count(1);
      run.set_version(covered_through);
      run.set_is_zero(value == '0');
      slice.set_end_block(slice.end_block() + 1);
      if (run.is_zero()) continue;
      slice_data.append(kBlockBytes, value);
      slice.add_checksums(compute_checksum(view_text(slice_data).last(kBlockBytes)));
    }
  }

  absl::Status apply_slice() { return merger.apply_slice(slice, view_text(slice_data)); }

  std::string image = ".....";
  BlockMerger merger{*this, {.sequence = Sequence(10)}};
  proto::FillResponse slice;
  std::string slice_data;

 private:
  absl::Status write_blocks(BlockIndex first_block, Bytes data) override {
    for (size_t index = 0; index < data.size() / kBlockBytes; ++index) {
      image.at(first_block.value() + index) = static_cast<char>(data[index * kBlockBytes]);
    }
    return absl::OkStatus();
  }
  absl::Status zero_blocks(BlockIndex first_block, uint64_t block_count) override {
    image.replace(first_block.value(), block_count, block_count, '0');
    return absl::OkStatus();
  }
  absl::Status finish_image(const ExportPoint& /*point*/) override { return absl::OkStatus(); }
};

TEST_F(BlockMergerTest, SliceKeepsTheRecordsBeyondItsCoverage) {
  ASSERT_TRUE(apply_record(11, 0, 'x').ok());
  ASSERT_TRUE(apply_record(12, 1, 'y').ok());
  ASSERT_TRUE(apply_record(13, 3, 'z').ok());
  make_slice(11, "xbc00");
  ASSERT_TRUE(merger.can_apply_slice(slice));
  ASSERT_TRUE(apply_slice().ok());
  EXPECT_EQ(image, "xycz0");
}

TEST_F(BlockMergerTest, IsInconsistentUntilTheStreamReachesTheNewestSlice) {
  make_slice(12, "b");
  ASSERT_TRUE(apply_slice().ok());
  ASSERT_TRUE(apply_record(11, 0, 'a').ok());
  EXPECT_FALSE(merger.is_consistent());
  ASSERT_TRUE(apply_record(12, 0, 'b').ok());
  EXPECT_TRUE(merger.is_consistent());
  EXPECT_EQ(image, "b....");
}

TEST_F(BlockMergerTest, RejectsASliceFromBeforeThePass) {
  ASSERT_TRUE(apply_record(11, 0, 'a').ok());
  merger.start_pass(Sequence(20));
  make_slice(19, "a");
  EXPECT_FALSE(merger.can_apply_slice(slice));
}

TEST_F(BlockMergerTest, StoresNoBlockOfZeros) {
  make_slice(10, std::string("a\0\0b", 4));
  ASSERT_TRUE(apply_slice().ok());
  EXPECT_EQ(image, "a00b.");
}

TEST_F(BlockMergerTest, RejectsGapsAndDamagedData) {
  EXPECT_FALSE(apply_record(12, 0, 'a').ok());
  make_slice(10, "ab");
  slice_data.back() = 'c';
  EXPECT_TRUE(absl::IsDataLoss(apply_slice()));
  slice_data.pop_back();
  EXPECT_TRUE(absl::IsInternal(apply_slice()));
  EXPECT_EQ(image, ".....");
}

}  // namespace
}  // namespace remora::backup
