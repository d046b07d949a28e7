// An append of a record that the tail already has.
#include "store/test_store_fixture.h"

namespace remora::store {
namespace {

class RepeatedAppendTest : public StoreFixture {
 protected:
  IoError append_without_commit(const RecordHeader& header) {
    return run_operation([&](auto done) {
      EXPECT_EQ(append_record(get_replica(), header, std::move(done)), IoError::kNone);
    });
  }

  // Returns the header of a record for block 0.
  RecordHeader create_corrupt_tail_record() {
    const RecordHeader header = make_header(0, 1, RecordKind::kData);
    EXPECT_EQ(append_without_commit(header), IoError::kNone);
    versions[header.first_block] = ++last_sequence;
    close_store();
    restart();
    for (const uint64_t offset : find_copies(0)) disk.get_image().flip_bit(offset, 0);
    return header;
  }

  // Tail records keep their segments, so cleaning frees nothing.
  void fill_store_with_tail_records() {
    for (IoError error = IoError::kNone; error != IoError::kNoSpace; ++last_sequence) {
      error = append_record(get_replica(), make_header(1, kMaxTransferBlocks, RecordKind::kData),
                            [](IoError) {});
      scheduler.run_for(1s);
    }
  }
};

TEST_F(RepeatedAppendTest, RewritesCorruptRecordDurably) {
  ASSERT_EQ(append_without_commit(create_corrupt_tail_record()), IoError::kNone);
  restart();
  get_replica().commit(kEpoch, last_sequence);
  expect_all_blocks_readable();
}

TEST_F(RepeatedAppendTest, LaterAppendCompletesAfterTheRewrite) {
  const RecordHeader header = create_corrupt_tail_record();
  std::optional<IoError> result;
  ASSERT_EQ(append_record(get_replica(), header, [&](IoError error) { result = error; }),
            IoError::kNone);
  ASSERT_EQ(write(1, 1, RecordKind::kZero), IoError::kNone);
  EXPECT_EQ(result, IoError::kNone);
  expect_all_blocks_readable();
}

TEST_F(RepeatedAppendTest, FullStoreAcknowledgesOnlyTheIntactRecord) {
  const RecordHeader corrupt_header = create_corrupt_tail_record();
  const RecordHeader intact_header = make_header(1, kMaxTransferBlocks, RecordKind::kData);
  fill_store_with_tail_records();
  EXPECT_EQ(append_without_commit(intact_header), IoError::kNone);
  EXPECT_EQ(append_without_commit(corrupt_header), IoError::kNoSpace);
}

}  // namespace
}  // namespace remora::store
