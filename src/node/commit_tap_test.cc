#include "node/commit_tap.h"

#include <gtest/gtest.h>

#include "simulation/io/process.h"

namespace remora {
namespace {

class CommitTapTest : public testing::Test {
 protected:
  void commit_records(uint64_t record_count) {
    for (uint64_t index = 0; index < record_count; ++index) {
      tap.add_record({{.sequence = ++commit_point, .block_count = kMaxTransferBlocks}}, data);
    }
  }

  absl::StatusOr<size_t> count_records(uint64_t reader_id, Sequence after_sequence) {
    request.set_reader_id(reader_id);
    request.set_after_sequence(after_sequence.value());
    response.Clear();
    const auto buffers = tap.read_records(request, response);
    if (!buffers.ok()) return buffers.status();
    return buffers->size();
  }

  sim::Scheduler scheduler{1};
  sim::Process process{scheduler, "host"};
  CommitTap tap{process};
  const Buffer data{kMaxTransferBlocks * kBlockBytes};
  Sequence commit_point;
  proto::ReadTapRequest request;
  proto::ReadTapResponse response;
};

TEST_F(CommitTapTest, DropsOnlyTheReaderThatExceedsTheLimit) {
  tap.add_reader(1, commit_point);
  tap.add_reader(2, commit_point);
  while (commit_point.value() * data.size() <= CommitTap::kMaxBufferedBytes) {
    commit_records(1);
    ASSERT_EQ(count_records(2, commit_point - 1).value(), 1);
    ASSERT_LE(tap.get_buffered_bytes(), CommitTap::kMaxBufferedBytes);
  }
  EXPECT_TRUE(absl::IsResourceExhausted(count_records(1, {}).status()));
  EXPECT_EQ(count_records(2, commit_point).value(), 0);
  EXPECT_EQ(tap.get_buffered_bytes(), 0);
}

TEST_F(CommitTapTest, BuffersNothingAfterItsLastReaderHasTimedOut) {
  tap.add_reader(1, commit_point);
  commit_records(1);
  scheduler.run_for(CommitTap::kReaderTimeout);
  tap.drop_idle_readers();
  commit_records(1);
  EXPECT_EQ(tap.get_buffered_bytes(), 0);
}

TEST_F(CommitTapTest, ResponseEndsAtItsSizeLimitOrAtTheGivenTime) {
  tap.add_reader(1, commit_point);
  commit_records(10);
  scheduler.run_for(1ns);
  request.set_before_time_ns(process.get_time().time_since_epoch().count());
  commit_records(10);
  EXPECT_EQ(count_records(1, {}).value(), 7);
  EXPECT_TRUE(response.has_more());
  EXPECT_EQ(count_records(1, Sequence(7)).value(), 3);
  EXPECT_FALSE(response.has_more());
  EXPECT_TRUE(absl::IsInvalidArgument(count_records(1, Sequence(6)).status()));
}

}  // namespace
}  // namespace remora
