#include "replication/protocol/wire.h"

#include <gmock/gmock.h>

#include <vector>

namespace remora {
namespace {

using testing::HasSubstr;

constexpr uint64_t kChunkCount = 2;

RecordDescriptor make_record(RecordKind kind, uint64_t first_block, uint32_t block_count) {
  RecordDescriptor record{{Epoch(1), Sequence(1), BlockIndex(first_block), block_count, kind, {}}};
  record.checksums.fill(compute_checksum(std::vector<std::byte>(kBlockBytes)));
  return record;
}

absl::Status decode_record(const RecordDescriptor& record) {
  const std::vector<std::byte> data(record.header.get_data_block_count() * kBlockBytes);
  return RecordDescriptor::decode(record.encode(), data, kChunkCount).status();
}

TEST(WireTest, DescribesEveryIoError) {
  using enum IoError;
  for (const IoError error :
       {kDeviceFailed, kNoSpace, kQueueFull, kDamaged, kOutdated, kDeleted, kNotOwner}) {
    EXPECT_NE(convert_to_status(error).message(), "") << "error=" << static_cast<int>(error);
  }
}

TEST(WireTest, AcceptsOnlyRecordsInsideTheirLimits) {
  const struct {
    RecordKind kind;
    uint64_t first_block;
    uint32_t block_count;
    bool is_valid;
  } cases[] = {
      {RecordKind::kData, 0, 32, true},          {RecordKind::kData, 2047, 1, true},
      {RecordKind::kData, 1023, 2, false},       {RecordKind::kData, 2048, 1, false},
      {RecordKind::kData, 0, 0, false},          {RecordKind::kData, UINT64_MAX, 1, false},
      {RecordKind::kZero, 0, 2048, true},        {RecordKind::kZero, 1, 2048, false},
      {RecordKind::kRelease, 0, 0, true},        {RecordKind::kRelease, 0, 1, false},
      {static_cast<RecordKind>(9), 0, 0, false},
  };
  for (const auto& [kind, first_block, block_count, is_valid] : cases) {
    EXPECT_EQ(decode_record(make_record(kind, first_block, block_count)).ok(), is_valid)
        << "first_block=" << first_block << " block_count=" << block_count;
  }
}

TEST(WireTest, RejectsDataOfAnotherSize) {
  const RecordDescriptor record = make_record(RecordKind::kData, 0, 2);
  const std::vector<std::byte> data(kBlockBytes);
  EXPECT_THAT(RecordDescriptor::decode(record.encode(), data, kChunkCount).status().ToString(),
              HasSubstr("4096 data bytes for 2 data blocks"));
}

TEST(WireTest, RejectsEveryTruncationOfARecord) {
  const RecordDescriptor record = make_record(RecordKind::kData, 0, 1);
  const std::vector<std::byte> data(kBlockBytes);
  for (size_t size = 0; size < record.encode().size(); ++size) {
    EXPECT_FALSE(RecordDescriptor::decode(record.encode().first(size), data, kChunkCount).ok());
  }
}

TEST(WireTest, FailedDeviceIsUnavailable) {
  EXPECT_TRUE(absl::IsUnavailable(convert_to_status(IoError::kDeviceFailed)));
}

TEST(WireTest, ExtentsMustDescribeANonEmptyPrefix) {
  const ReadQuery query{BlockIndex(0), 10, ReadKind::kExtents};
  const auto is_valid = [&](const std::vector<BlockExtent>& extents) {
    return query.is_valid_result(std::as_bytes(std::span(extents)));
  };
  EXPECT_TRUE(is_valid({{4, 1}, {6, 0}}));
  EXPECT_TRUE(is_valid({{4, 1}}));
  EXPECT_FALSE(is_valid({}));
  EXPECT_FALSE(is_valid({{4, 1}, {7, 0}}));
  EXPECT_FALSE(is_valid({{4, 1}, {0, 0}}));
}

}  // namespace
}  // namespace remora
