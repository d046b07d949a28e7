#include "replication/record/copy_destruction.h"

#include <gtest/gtest.h>

#include "metadata/generation.h"

namespace remora {
namespace {

constexpr Sequence kCommitPoint(10);

class CopyDestructionTest : public testing::Test {
 protected:
  // Replica ids count from 1.
  void list_members(const std::vector<std::string>& hosts, const std::string& excluded_host = "") {
    record.set_opened_epoch(1);
    record.set_committed_sequence(kCommitPoint.value());
    for (const std::string& host : hosts) {
      proto::Member& member = *record.add_members();
      member.set_replica_id(record.members_size());
      member.set_host(host);
      member.set_is_excluded(host == excluded_host);
      member.set_role(proto::ROLE_FULL);
    }
  }

  // Each member has the sequences above `complete_through` in its tail.
  std::vector<ReplicaEvidence> make_evidence(const std::vector<int>& ids,
                                             Sequence complete_through = kCommitPoint) const {
    std::vector<ReplicaEvidence> evidence;
    for (const int id : ids) {
      ReplicaEvidence& copy = evidence.emplace_back(record.members(id - 1));
      copy.report.covered_through = copy.report.highest_sequence = complete_through;
      copy.report.tails = {{Epoch(1), {complete_through + 1, kCommitPoint + 1}}};
      Coverage coverage(1);
      for (Sequence sequence(1); sequence <= complete_through; sequence = sequence + 1)
        coverage.add_to_all_chunks(sequence);
      *copy.inspection.mutable_coverage() = coverage.encode();
    }
    return evidence;
  }

  absl::StatusCode check_erasure(const std::vector<int>& ids,
                                 Sequence complete_through = {}) const {
    return check_member_may_be_erased(record, make_evidence(ids, complete_through), {}, 1).code();
  }

  proto::VolumeRecord record;
};

TEST_F(CopyDestructionTest, RemovalAndDeletionNeedThreeHostsWithUndamagedCompleteCopies) {
  list_members({"host0", "host1", "host2", "host2"});
  for (const auto may_destroy : {may_remove_member, may_delete_unlisted_replica}) {
    EXPECT_TRUE(may_destroy(make_evidence({1, 2, 3}), kCommitPoint));
    EXPECT_FALSE(may_destroy(make_evidence({1, 2, 3}), kCommitPoint + 1));
    EXPECT_FALSE(may_destroy(make_evidence({2, 3, 4}), kCommitPoint));
    auto evidence = make_evidence({1, 2, 3});
    evidence[0].report.is_damaged = true;
    EXPECT_FALSE(may_destroy(evidence, Sequence()));
    evidence[0] = {record.members(0), {}, /*is_deleted=*/true};
    EXPECT_FALSE(may_destroy(evidence, Sequence()));
  }
}

TEST_F(CopyDestructionTest, DamagedMemberAnswersOnlyIfACompleteCopyHasAllItsWrites) {
  list_members({"host0", "host1", "host2", "host3"});
  auto evidence = make_evidence({1, 2, 3});
  evidence[0].report.is_damaged = evidence[1].report.is_damaged = true;
  EXPECT_TRUE(check_member_may_be_erased(record, evidence, {}, 1).ok());
  evidence[0].report.highest_sequence = kCommitPoint + 1;
  evidence[1].report.tails = {{Epoch(1), {kCommitPoint + 1, kCommitPoint + 2}}};
  EXPECT_FALSE(check_member_may_be_erased(record, evidence, {}, 1).ok());
}

TEST_F(CopyDestructionTest, TrimReachesTheThirdHighestFullMember) {
  list_members({"host0", "host1", "host2", "host3"});
  auto evidence = make_evidence({1, 2, 3, 4});
  evidence[0].report.covered_through = Sequence(4);
  evidence[1].report.covered_through = Sequence(7);
  EXPECT_EQ(find_trim_sequence(evidence), Sequence(7));
  evidence[3].member.set_role(proto::ROLE_INCOMING);
  EXPECT_EQ(find_trim_sequence(evidence), Sequence(4));
  EXPECT_EQ(find_trim_sequence(make_evidence({1, 2})), Sequence());
}

TEST_F(CopyDestructionTest, SpareCountsForARemovalOnlyAboveTheHighestTrim) {
  list_members({"host0", "host1", "host2"});
  auto evidence = make_evidence({1, 2, 3});
  evidence[2].member.set_role(proto::ROLE_SPARE);
  EXPECT_TRUE(may_remove_incomplete_member(evidence, kCommitPoint, Sequence(), 1));
  EXPECT_FALSE(may_remove_incomplete_member(evidence, kCommitPoint, Sequence(1), 1));
}

TEST_F(CopyDestructionTest, ReplicaWithoutARecordNeedsMarkersOnTwoHosts) {
  list_members({"host0", "host1", "host1"});
  auto evidence = make_evidence({1, 2, 3});
  evidence[1].is_deleted = evidence[2].is_deleted = true;
  EXPECT_FALSE(may_delete_unrecorded_replica(evidence));
  evidence[0].is_deleted = true;
  EXPECT_TRUE(may_delete_unrecorded_replica(evidence));
}

TEST_F(CopyDestructionTest, AbsentRecordNeedsALaterDeletionInTheSameGeneration) {
  proto::VersionedRecord stored;
  stored.set_revision(metadata::tag_revision(1, 5));
  EXPECT_TRUE(may_be_deleted_in_etcd(stored, metadata::tag_revision(1, 6)));
  EXPECT_FALSE(may_be_deleted_in_etcd(stored, metadata::tag_revision(1, 5)));
  EXPECT_FALSE(may_be_deleted_in_etcd(stored, metadata::tag_revision(2, 6)));
  EXPECT_FALSE(may_be_deleted_in_etcd(stored, 0));
}

TEST_F(CopyDestructionTest, RemovedReplicaNeedsEvidenceForACompleteOrLostWrite) {
  Coverage coverage(1);
  coverage.add_to_all_chunks(Sequence(2));
  const auto may_delete = [&](bool has_lost_writes) {
    return may_delete_removed_replica_without_evidence(
        get_required_sequence(coverage, /*is_removed=*/true), has_lost_writes);
  };
  EXPECT_TRUE(may_delete(/*has_lost_writes=*/false));
  EXPECT_FALSE(may_delete(/*has_lost_writes=*/true));
  EXPECT_EQ(get_required_sequence(coverage, /*is_removed=*/false), Sequence(2));
  coverage.add_to_all_chunks(Sequence(1));
  EXPECT_FALSE(may_delete(/*has_lost_writes=*/false));
}

TEST_F(CopyDestructionTest, RecordAlonePermitsErasureOnlyOfAnUnlistedOrUnopenedReplica) {
  using enum absl::StatusCode;
  list_members({"host0", "host1", "host2"});
  const auto decide_erasure = [&](ReplicaId id, Redundancy required) {
    const auto decision = decide_erasure_from_record(record, id, required);
    return decision ? std::optional(decision->code()) : std::nullopt;
  };
  const ReplicaId listed_id(1);
  const ReplicaId unlisted_id(9);
  EXPECT_EQ(decide_erasure(listed_id, kRedundancyForUnusableStore), std::nullopt);
  EXPECT_EQ(decide_erasure(listed_id, kRedundancyForMissingStore), kFailedPrecondition);
  EXPECT_EQ(decide_erasure(unlisted_id, kRedundancyForMissingStore), kOk);
  record.set_opened_epoch(0);
  EXPECT_EQ(decide_erasure(listed_id, kRedundancyForReadableStore), kOk);
  EXPECT_EQ(decide_erasure(listed_id, kRedundancyForMissingStore), kFailedPrecondition);
  record.mutable_missing_proof()->set_source_epoch(1);
  EXPECT_EQ(decide_erasure(listed_id, kRedundancyForReadableStore), kFailedPrecondition);
  EXPECT_EQ(decide_erasure(unlisted_id, kRedundancyForUnusableStore), kFailedPrecondition);
}

TEST_F(CopyDestructionTest, ReplicaIsReusedOnlyIfItsWritesBelongToTheVolume) {
  list_members({"host0", "host1", "host2"});
  proto::VersionedRecord stored;
  *stored.mutable_record() = record;
  stored.set_revision(5);
  record.set_opened_epoch(2);
  proto::Tombstone tombstone;
  const auto may_reuse = [&](Revision revision = 6, uint64_t id = 9) {
    return may_reuse_replica(ReplicaId(id), stored, kCommitPoint, tombstone, {record, revision});
  };
  EXPECT_FALSE(may_reuse()) << "no owner has removed it";
  tombstone.mutable_last_record()->set_opened_epoch(2);
  EXPECT_TRUE(may_reuse());
  EXPECT_FALSE(may_reuse(6, 1)) << "it is listed";
  EXPECT_FALSE(may_reuse(4)) << "the record is outdated";
  EXPECT_FALSE(may_reuse(metadata::tag_revision(1, 6))) << "the record was rebuilt";
  for (proto::VolumeRecord* holder : {tombstone.mutable_last_record(), &record}) {
    proto::EpochEnd& end = *holder->add_ends();
    end.set_epoch(1);
    end.set_sequence(kCommitPoint.value() - 1);
    EXPECT_FALSE(may_reuse()) << "it has a lost write";
    end.set_sequence(kCommitPoint.value());
    EXPECT_TRUE(may_reuse());
  }
}

TEST_F(CopyDestructionTest, ErasureCountsAHostWithTwoMembersOnlyIfBothAnswer) {
  list_members({"host0", "host1", "host2", "host2"});
  EXPECT_EQ(check_erasure({4}), absl::StatusCode::kFailedPrecondition);
  EXPECT_EQ(check_erasure({3, 4}), absl::StatusCode::kOk);
  EXPECT_EQ(check_erasure({2}), absl::StatusCode::kOk);
}

TEST_F(CopyDestructionTest, ErasureIgnoresAnExcludedMemberOnceAnotherHasItsWrites) {
  list_members({"host0", "host1", "host2", "host3"}, /*excluded_host=*/"host3");
  EXPECT_EQ(check_erasure({2}, Sequence(9)), absl::StatusCode::kFailedPrecondition);
  EXPECT_EQ(check_erasure({2}, Sequence(10)), absl::StatusCode::kOk);
}

}  // namespace
}  // namespace remora
