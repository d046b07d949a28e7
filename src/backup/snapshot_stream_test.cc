#include <gtest/gtest.h>

#include "backup/test_stream.h"

namespace remora::backup {
namespace {

using Ranges = std::vector<std::pair<uint64_t, uint64_t>>;

constexpr size_t kEmptyFrameBytes = 28;

// Block 0 has data.
std::string make_stream(const Ranges& zero_ranges = {{1, 2}, {5, 3}},
                        const std::string& name = "monday") {
  std::string stream;
  StreamWriter writer = make_string_writer(stream);
  absl::Status status = writer.write_header({name, 8 * kBlockBytes, 1, 2});
  status.Update(writer.write_blocks({}, view_text(std::string(kBlockBytes, 'x'))));
  for (const auto& [first_block, block_count] : zero_ranges)
    status.Update(writer.zero_blocks(BlockIndex(first_block), block_count));
  status.Update(writer.finish_image({}));
  EXPECT_EQ(status, absl::OkStatus());
  return stream;
}

bool is_corrupt(const std::string& stream) {
  return absl::IsDataLoss(reencode_stream(stream).status());
}

TEST(SnapshotStreamTest, DecodesWhatWasEncoded) {
  EXPECT_EQ(reencode_stream(make_stream()).value(), make_stream());
}

TEST(SnapshotStreamTest, RefusesEveryTruncationAndEveryChangedByte) {
  const std::string stream = make_stream();
  for (size_t index = 0; index < stream.size(); ++index) {
    EXPECT_TRUE(is_corrupt(stream.substr(0, index))) << index;
    std::string changed = stream;
    changed[index] = static_cast<char>(changed[index] ^ (1 << (index % 8)));
    EXPECT_FALSE(reencode_stream(changed).ok()) << index;
  }
}

TEST(SnapshotStreamTest, RefusesAMissingFrameAndTrailingData) {
  std::string stream = make_stream();
  EXPECT_TRUE(is_corrupt(stream + stream));
  EXPECT_TRUE(is_corrupt(stream.erase(stream.size() - (2 * kEmptyFrameBytes), kEmptyFrameBytes)));
}

TEST(SnapshotStreamTest, RefusesInvalidFieldsWithCorrectChecksums) {
  for (const Ranges& ranges : std::vector<Ranges>{
           {{0, 1}}, {{1, 0}}, {{7, 2}}, {{9, 1}}, {{2, UINT64_MAX}}, {{4, 1}, {2, 1}}})
    EXPECT_TRUE(is_corrupt(make_stream(ranges))) << testing::PrintToString(ranges);
  EXPECT_FALSE(reencode_stream(make_stream({}, "a/b")).ok());
}

}  // namespace
}  // namespace remora::backup
