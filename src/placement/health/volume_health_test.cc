#include "placement/health/volume_health.h"

#include <gmock/gmock.h>

#include "proto/conversions.h"
#include "store/contract/coverage.h"

namespace remora::placement {
namespace {

constexpr uint64_t kChunkCount = get_chunk_count(kMaxVolumeBytes);

template <class T>
proto::IntervalSet encode_range(uint64_t begin, uint64_t end) {
  return encode_intervals(IntervalSet<T>(T(begin), T(end)));
}

// A 16 TiB volume with 4 allocated chunks and 100 committed writes, attached to host1. Members 1
// to 3 are full and complete. Member 4 is an empty spare.
class VolumeHealthTest : public ::testing::Test {
 protected:
  VolumeHealthTest() {
    record.set_size_bytes(kMaxVolumeBytes);
    record.mutable_attachment()->set_host("host1");
    for (uint64_t id = 1; id <= 4; ++id) {
      proto::Member& member = *record.add_members();
      member.set_replica_id(id);
      member.set_host(fmt::format("host{}", id));
      member.set_role(id < 4 ? proto::ROLE_FULL : proto::ROLE_SPARE);
      get_report(id).set_commit_point(id < 4 ? 100 : 0);
      if (id == 4) continue;
      set_coverage(id, 100);
      ChunkBitmap data_chunks;
      data_chunks.add(ChunkIndex(0), ChunkIndex(4));
      inspections[ReplicaId(id)].set_data_chunks(data_chunks.encode());
    }
  }

  proto::ReplicaReport& get_report(uint64_t id) {
    return *inspections[ReplicaId(id)].mutable_report();
  }

  void set_coverage(uint64_t id, uint64_t through, uint64_t begin_chunk = 0,
                    uint64_t end_chunk = kChunkCount) {
    Coverage coverage(kChunkCount);
    coverage.add(ChunkIndex(begin_chunk), ChunkIndex(end_chunk),
                 {Sequence(1), Sequence(through + 1)});
    *get_report(id).mutable_coverage() = coverage.encode();
  }

  void add_tail(uint64_t id, uint64_t epoch, uint64_t first, uint64_t last) {
    proto::EpochTail& tail = *get_report(id).add_tails();
    tail.set_epoch(epoch);
    *tail.mutable_sequences() = encode_range<Sequence>(first, last + 1);
  }

  proto::VolumeStatus compute_status() const {
    return *compute_volume_status(record, inspections, find_commit_point(record, inspections));
  }
  uint32_t count_copies() const { return compute_status().min_durable_copies(); }

  proto::VolumeRecord record;
  Inspections inspections;
};

TEST_F(VolumeHealthTest, HealthyVolumeHasThreeCopiesAndIsLocal) {
  EXPECT_EQ(count_copies(), 3);
  EXPECT_EQ(compute_status().locality(), 1);
  EXPECT_EQ(compute_status().allocated_bytes(), 4 * kChunkBytes);
}

TEST_F(VolumeHealthTest, AbsentReplicaIsIncompleteBeforeAnyMemberKnowsOfACommit) {
  for (uint64_t id = 1; id <= 4; ++id) get_report(id).set_commit_point(0);
  inspections[ReplicaId(1)] = {};
  EXPECT_EQ(compute_status().members(0).completeness(), 0);
  EXPECT_EQ(compute_status().locality(), 0);
}

TEST_F(VolumeHealthTest, TwoMembersOnOneHostAreOneCopy) {
  record.mutable_members(2)->set_host("host2");
  EXPECT_EQ(count_copies(), 2);
}

TEST_F(VolumeHealthTest, EmptyMemberIsNoCopyWhileThreeOthersAreSilent) {
  record.set_opened_epoch(1);
  record.mutable_members(3)->set_role(proto::ROLE_INCOMING);
  record.mutable_attachment()->set_host("host4");
  for (uint64_t id = 1; id <= 3; ++id) inspections.erase(ReplicaId(id));
  EXPECT_EQ(count_copies(), 0);
  EXPECT_EQ(compute_status().locality(), 0);
  EXPECT_THAT(compute_status().wait_reason(), testing::HasSubstr("three members"));
}

TEST_F(VolumeHealthTest, ExcludedMembersHideNoWrite) {
  record.set_opened_epoch(1);
  for (uint64_t id = 5; id <= 7; ++id) {
    proto::Member& member = *record.add_members();
    member.set_replica_id(id);
    member.set_host(fmt::format("host{}", id));
    member.set_is_excluded(true);
  }
  EXPECT_EQ(count_copies(), 3);
  record.set_committed_sequence(101);
  EXPECT_EQ(count_copies(), 0);
}

TEST_F(VolumeHealthTest, UnreachableMemberHoldsNothing) {
  inspections.erase(ReplicaId(1));
  EXPECT_EQ(count_copies(), 2);
  EXPECT_EQ(compute_status().locality(), 0);
  EXPECT_FALSE(compute_status().members(0).is_reachable());
}

TEST_F(VolumeHealthTest, SpareTailMakesUpForAMemberThatIsBehind) {
  set_coverage(3, 90);
  add_tail(4, 1, 92, 100);
  EXPECT_EQ(count_copies(), 2);
  add_tail(3, 1, 91, 91);
  EXPECT_EQ(count_copies(), 3);
}

TEST_F(VolumeHealthTest, TailPastTheEndOfItsEpochIsNoCopy) {
  set_coverage(3, 90);
  add_tail(3, 1, 91, 100);
  proto::EpochEnd& end = *record.add_ends();
  end.set_epoch(1);
  end.set_sequence(99);
  EXPECT_EQ(count_copies(), 2);
  end.set_sequence(100);
  EXPECT_EQ(count_copies(), 3);
}

TEST_F(VolumeHealthTest, UncommittedWritesAreIgnored) {
  add_tail(2, 1, 101, 110);
  EXPECT_EQ(count_copies(), 3);
  record.set_last_end(101);
  EXPECT_EQ(count_copies(), 1);
}

TEST_F(VolumeHealthTest, DamagedChunkIsNoCopy) {
  *get_report(1).mutable_damaged_chunks() = encode_range<ChunkIndex>(2, 3);
  *get_report(2).mutable_damaged_chunks() = encode_range<ChunkIndex>(3, 4);
  EXPECT_EQ(count_copies(), 2);
  EXPECT_EQ(compute_status().locality(), 0.75);
}

TEST_F(VolumeHealthTest, PartialCopiesCombineByChunk) {
  set_coverage(1, 100, 0, 1);
  set_coverage(4, 100, 1, kChunkCount - 1);
  EXPECT_EQ(compute_status().locality(), 0.25);
  EXPECT_EQ(count_copies(), 2);
  set_coverage(4, 100, 1, kChunkCount);
  EXPECT_EQ(count_copies(), 3);
}

TEST_F(VolumeHealthTest, NewVolumeCountsReachableMembersOtherThanSpares) {
  for (auto& [id, inspection] : inspections) inspection.Clear();
  EXPECT_EQ(count_copies(), 3);
  EXPECT_EQ(compute_status().locality(), 1);
  inspections.erase(ReplicaId(2));
  EXPECT_EQ(count_copies(), 2);
}

TEST_F(VolumeHealthTest, InternalAttachmentIsNoOwner) {
  record.mutable_attachment()->set_is_internal(true);
  EXPECT_EQ(compute_status().owner(), "");
  EXPECT_EQ(compute_status().locality(), 0);
}

TEST_F(VolumeHealthTest, MalformedReportNamesItsHost) {
  get_report(2).mutable_damaged_chunks()->add_bounds(1);
  EXPECT_THAT(compute_volume_status(record, inspections, Sequence(100)).status().ToString(),
              ::testing::HasSubstr("host2"));
}

}  // namespace
}  // namespace remora::placement
