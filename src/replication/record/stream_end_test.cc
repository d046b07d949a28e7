#include "replication/record/stream_end.h"

#include <gtest/gtest.h>

namespace remora {
namespace {

class StreamEndTest : public testing::Test {
 protected:
  StreamEndTest() {
    record.set_opened_epoch(2);
    record.set_last_end(10);
    record.mutable_successor()->set_reserved_epoch(3);
    record.mutable_successor()->mutable_attachment()->set_id(7);
  }

  static EpochTail make_tail(uint64_t epoch, uint64_t first, uint64_t last) {
    return {Epoch(epoch), SequenceSet(Sequence(first), Sequence(last + 1))};
  }
  StreamEnd find_end() const {
    return find_stream_end(record, std::array{&first_report, &second_report});
  }

  proto::VolumeRecord record;
  ReplicaReport first_report;
  ReplicaReport second_report;
};

TEST_F(StreamEndTest, StartsAtTheHighestOfRecordedEndCommitPointAndCoverage) {
  EXPECT_EQ(find_end().get_end(), Sequence(10));
  first_report.commit_point = Sequence(12);
  EXPECT_EQ(find_end().get_end(), Sequence(12));
  second_report.highest_sequence = Sequence(15);
  EXPECT_EQ(find_end().get_end(), Sequence(15));
}

TEST_F(StreamEndTest, FollowsTheUnionOfTailsUpToTheFirstGap) {
  first_report.tails = {make_tail(2, 11, 12)};
  second_report.tails = {make_tail(2, 13, 13)};
  first_report.tails[0].sequences.add(Sequence(15), Sequence(16));
  EXPECT_EQ(find_end().committed, Sequence(10));
  EXPECT_EQ(find_end().get_end(), Sequence(13));
}

TEST_F(StreamEndTest, IgnoresTailsOfClosedEpochs) {
  first_report.tails = {make_tail(1, 11, 20)};
  EXPECT_EQ(find_end().get_end(), Sequence(10));
}

TEST_F(StreamEndTest, ContinuesInTheReservedEpochAfterTheRelease) {
  first_report.tails = {make_tail(2, 11, 12)};
  first_report.release = {Epoch(2), Sequence(12), AttachmentId(7)};
  second_report.tails = {make_tail(3, 13, 14)};
  const StreamEnd end = find_end();
  EXPECT_EQ(end.get_end(), Sequence(14));
  EXPECT_EQ(end.adopted.back().epoch, Epoch(3));
  EXPECT_EQ(end.release.successor_id, AttachmentId(7));
}

TEST_F(StreamEndTest, ObeysADirectReleaseOnlyIfAMemberNamesItsSuccessor) {
  const proto::Successor successor = record.successor();
  record.clear_successor();
  first_report.tails = {make_tail(2, 11, 12), make_tail(3, 13, 14)};
  first_report.release = {Epoch(2), Sequence(12), AttachmentId(7)};
  EXPECT_EQ(find_end().release.epoch, Epoch());
  second_report.direct_successor = successor;
  EXPECT_EQ(find_end().successor.attachment().id(), 7);
  EXPECT_EQ(find_end().get_end(), Sequence(14));
}

TEST_F(StreamEndTest, IgnoresAReleaseBeyondAGapOrOfAnotherEpoch) {
  first_report.tails = {make_tail(2, 12, 12)};
  first_report.release = {Epoch(2), Sequence(12), AttachmentId(7)};
  second_report.release = {Epoch(1), Sequence(10), AttachmentId(8)};
  EXPECT_EQ(find_end().release.epoch, Epoch());
}

}  // namespace
}  // namespace remora
