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
    corrupt_block(0);
    return header;
  }

  // Appends `record_count` records of one block without a commit, and returns their headers.
  std::vector<RecordHeader> create_tail_records(uint64_t record_count) {
    std::vector<RecordHeader> headers;
    for (uint64_t block = 0; block < record_count; ++block, ++last_sequence) {
      headers.push_back(make_header(block, 1, RecordKind::kData));
      EXPECT_EQ(append_without_commit(headers.back()), IoError::kNone);
      versions[BlockIndex(block)] = headers.back().sequence;
    }
    return headers;
  }

  // Submits `headers` `repetition_count` times at once. Returns the disk reads until all complete.
  uint64_t count_repetition_reads(const std::vector<RecordHeader>& headers,
                                  size_t repetition_count) {
    const uint64_t initial_read_count = disk.get_counters().read_count;
    size_t pending_count = headers.size() * repetition_count;
    const auto finish_append = [&](IoError error) {
      EXPECT_EQ(error, IoError::kNone);
      --pending_count;
    };
    for (size_t repetition = 0; repetition < repetition_count; ++repetition) {
      for (const RecordHeader& header : headers)
        EXPECT_EQ(append_record(get_replica(), header, finish_append), IoError::kNone);
    }
    EXPECT_TRUE(scheduler.run_until([&] { return pending_count == 0; }));
    return disk.get_counters().read_count - initial_read_count;
  }

  void corrupt_block(uint64_t block) {
    for (const uint64_t offset : find_copies(block)) disk.get_image().flip_bit(offset, 0);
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

TEST_F(RepeatedAppendTest, ReconnectionReadsNoRecordOfTheSameBootAndEpoch) {
  EXPECT_EQ(count_repetition_reads(create_tail_records(20), 3), 0);
}

TEST_F(RepeatedAppendTest, ReadsEachRecordOncePerBootAndEpoch) {
  const std::vector<RecordHeader> headers = create_tail_records(20);
  close_store();
  restart();
  EXPECT_EQ(count_repetition_reads(headers, 3), headers.size());
  EXPECT_EQ(count_repetition_reads(headers, 3), 0);
  get_replica().raise_promised_epoch(kEpoch + 1);
  EXPECT_EQ(count_repetition_reads(headers, 3), headers.size());
  EXPECT_EQ(count_repetition_reads(headers, 3), 0);
}

TEST_F(RepeatedAppendTest, TakeoverRewritesRecordCorruptedInTheSameBoot) {
  const RecordHeader header = create_tail_records(1).front();
  corrupt_block(0);
  get_replica().raise_promised_epoch(kEpoch + 1);
  ASSERT_EQ(append_without_commit(header), IoError::kNone);
  get_replica().commit(kEpoch, last_sequence);
  expect_all_blocks_readable();
}

TEST_F(RepeatedAppendTest, RewritesRecordAfterFailedReadInTheSameEpoch) {
  const RecordHeader header = create_tail_records(1).front();
  corrupt_block(0);
  const IoError read_error = run_operation([&](auto done) {
    get_replica().read_tail(kEpoch, header.sequence,
                            [done](IoError error, const RecordView&) { done(error); });
  });
  ASSERT_EQ(read_error, IoError::kDamaged);
  ASSERT_EQ(append_without_commit(header), IoError::kNone);
  get_replica().commit(kEpoch, last_sequence);
  expect_all_blocks_readable();
}

}  // namespace
}  // namespace remora::store
