#include "bench/load/volume_model.h"

#include <gmock/gmock.h>

#include <set>

namespace remora::bench {
namespace {

using ::testing::HasSubstr;
using Data = std::vector<std::byte>;

constexpr ByteRange kFirstBlock{0, kBlockBytes};
constexpr ByteRange kSecondBlock{kBlockBytes, kBlockBytes};

struct StartedWrite {
  ByteRange range;
  Tick start;
  Data data;
};

class VolumeModelTest : public ::testing::Test {
 protected:
  StartedWrite begin_write(ByteRange range) {
    Data data(range.length_bytes);
    const Tick start = model->begin_write(range, data);
    return {range, start, std::move(data)};
  }
  void end_write(const StartedWrite& write, WriteOutcome outcome = WriteOutcome::kAcknowledged) {
    model->end_write(write.range, write.start, outcome);
  }
  Data write_range(ByteRange range, WriteOutcome outcome = WriteOutcome::kAcknowledged) {
    StartedWrite write = begin_write(range);
    end_write(write, outcome);
    return std::move(write.data);
  }
  // Returns the error message, or an empty string.
  std::string check_read(ByteRange range, const Data& data) {
    return std::string(model->check_read(range, model->begin_read(range), data).message());
  }

  std::optional<VolumeModel> model{std::in_place, make_empty_snapshot(kMiB)};
  const Data zeros = Data(kBlockBytes);
};

TEST_F(VolumeModelTest, ExpectsZerosOnlyUntilAWriteCompletes) {
  EXPECT_EQ(check_read(kFirstBlock, zeros), "");
  const Data data = write_range(kFirstBlock);
  EXPECT_EQ(check_read(kFirstBlock, data), "");
  EXPECT_THAT(check_read(kFirstBlock, zeros), HasSubstr("stale write_number=0"));
}

TEST_F(VolumeModelTest, RejectsOneStaleSector) {
  const Data old_data = write_range(kFirstBlock);
  write_range({3 * kSectorBytes, kSectorBytes});
  EXPECT_THAT(check_read(kFirstBlock, old_data), HasSubstr("offset=1536: stale"));
}

TEST_F(VolumeModelTest, RejectsMisplacedSectorsOfTheSameWrite) {
  const Data data = write_range({0, 2 * kBlockBytes});
  EXPECT_THAT(check_read(kSecondBlock, Data(data.begin(), data.begin() + kBlockBytes)),
              HasSubstr("offset=4096: misplaced data of offset=0"));
}

TEST_F(VolumeModelTest, RejectsDataOfAnotherVolume) {
  write_range(kFirstBlock);
  Data other_data(kBlockBytes);
  VolumeModel(make_empty_snapshot(kMiB)).begin_write(kFirstBlock, other_data);
  EXPECT_THAT(check_read(kFirstBlock, other_data), HasSubstr("another volume"));
}

TEST_F(VolumeModelTest, RejectsEverySingleBitError) {
  for (auto [range, data] :
       {std::pair(kFirstBlock, write_range(kFirstBlock)), std::pair(kSecondBlock, zeros)}) {
    for (size_t bit = 0; bit < kBlockBytes * 8; ++bit) {
      data[bit / 8] ^= std::byte{1} << (bit % 8);
      ASSERT_THAT(check_read(range, data), HasSubstr("corrupt")) << "bit=" << bit;
      data[bit / 8] ^= std::byte{1} << (bit % 8);
    }
    EXPECT_EQ(check_read(range, data), "");
  }
}

TEST_F(VolumeModelTest, RejectsTheOldValueAfterAReadSawTheWriteInFlight) {
  const StartedWrite write = begin_write(kFirstBlock);
  EXPECT_EQ(check_read(kFirstBlock, zeros), "");
  EXPECT_EQ(check_read(kFirstBlock, write.data), "");
  EXPECT_THAT(check_read(kFirstBlock, zeros), HasSubstr("stale"));
}

TEST_F(VolumeModelTest, TracksSectorsSeparatelyAfterAReadSawPartOfAWriteInFlight) {
  const StartedWrite write = begin_write(kFirstBlock);
  Data torn = zeros;
  copy_bytes(Bytes(write.data).last(kSectorBytes), &torn[kBlockBytes - kSectorBytes]);
  EXPECT_EQ(check_read(kFirstBlock, torn), "");
  EXPECT_EQ(check_read(kFirstBlock, torn), "");
  EXPECT_THAT(check_read(kFirstBlock, zeros), HasSubstr("offset=3584: stale"));
  end_write(write);
  EXPECT_THAT(check_read(kFirstBlock, torn), HasSubstr("offset=0: stale"));
}

TEST_F(VolumeModelTest, KeepsTheOrderOfOverlappingWritesThatAReadRevealed) {
  const StartedWrite first = begin_write(kFirstBlock);
  const StartedWrite second = begin_write(kFirstBlock);
  end_write(first);
  end_write(second);
  EXPECT_EQ(check_read(kFirstBlock, first.data), "");
  EXPECT_THAT(check_read(kFirstBlock, second.data), HasSubstr("stale"));
}

TEST_F(VolumeModelTest, RejectsALateEffectOfAWriteWithUnknownOutcome) {
  const Data first_attempt = write_range(kFirstBlock, WriteOutcome::kUnknown);
  write_range(kFirstBlock);
  EXPECT_THAT(check_read(kFirstBlock, first_attempt), HasSubstr("stale"));
}

TEST_F(VolumeModelTest, SnapshotKeepsBothOutcomesOfAnUnacknowledgedWrite) {
  const Data overwritten = write_range(kFirstBlock);
  const Data acknowledged = write_range(kFirstBlock);
  const Data unacknowledged = write_range(kFirstBlock, WriteOutcome::kUnknown);
  const VolumeSnapshot snapshot = model->take_snapshot();
  EXPECT_EQ(snapshot.extents.size(), 1);
  for (const Data& data : {acknowledged, unacknowledged}) {
    model.emplace(snapshot);
    EXPECT_THAT(check_read(kFirstBlock, overwritten), HasSubstr("stale"));
    EXPECT_EQ(check_read(kFirstBlock, data), "");
    EXPECT_THAT(check_read(kFirstBlock, data == acknowledged ? unacknowledged : acknowledged),
                HasSubstr("stale"));
    EXPECT_GT(begin_write(kSecondBlock).start.value(), snapshot.last_tick);
  }
}

TEST_F(VolumeModelTest, ExpectsZerosAfterOverlappingDiscardsUntilTheNextWrite) {
  const Data old_data = write_range(kFirstBlock);
  const Tick first = model->begin_discard(kFirstBlock);
  EXPECT_EQ(check_read(kFirstBlock, old_data), "");
  EXPECT_EQ(check_read(kFirstBlock, zeros), "");
  EXPECT_THAT(check_read(kFirstBlock, old_data), HasSubstr("stale"));
  const Tick second = model->begin_discard(kFirstBlock);
  model->end_discard(kFirstBlock, first, WriteOutcome::kAcknowledged);
  // This read may have seen either discard, so the second can still follow the write.
  EXPECT_EQ(check_read(kFirstBlock, zeros), "");
  EXPECT_EQ(check_read(kFirstBlock, write_range(kFirstBlock)), "");
  model->end_discard(kFirstBlock, second, WriteOutcome::kAcknowledged);
  model.emplace(model->take_snapshot());
  EXPECT_EQ(check_read(kFirstBlock, zeros), "");
  write_range(kFirstBlock);
  EXPECT_THAT(check_read(kFirstBlock, zeros), HasSubstr("stale"));
}

TEST_F(VolumeModelTest, KeepsOnlyBlocksThatHoldData) {
  model.emplace(make_empty_snapshot(kMaxVolumeBytes));
  const ByteRange last_block{kMaxVolumeBytes - kBlockBytes, kBlockBytes};
  EXPECT_EQ(check_read(last_block, write_range(last_block)), "");
  EXPECT_EQ(check_read(kSecondBlock, zeros), "");
  EXPECT_EQ(model->get_block_count(), 1);
  model->end_discard(last_block, model->begin_discard(last_block), WriteOutcome::kAcknowledged);
  EXPECT_EQ(model->get_block_count(), 0);
}

TEST_F(VolumeModelTest, GeneratesNoRepeatedWordsOutsideTheIdentities) {
  std::set<uint64_t> words;
  for (const Data& data : {write_range({0, kMiB}), write_range({0, kMiB})}) {
    for (size_t offset = 0; offset < data.size(); offset += sizeof(uint64_t)) {
      if (offset % kSectorBytes < sizeof(SectorIdentity)) continue;
      Bytes bytes = Bytes(data).subspan(offset);
      ASSERT_TRUE(words.insert(*consume_struct<uint64_t>(bytes)).second) << "offset=" << offset;
    }
  }
}

}  // namespace
}  // namespace remora::bench
