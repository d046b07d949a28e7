#include "replication/record/record_changes.h"

#include <gmock/gmock.h>

namespace remora {
namespace {

proto::Attachment make_attachment(uint64_t id) {
  proto::Attachment attachment;
  attachment.set_id(id);
  attachment.set_host(fmt::format("host{}", id));
  return attachment;
}

proto::Member make_member(uint64_t replica_id, uint64_t store_id, proto::Role role) {
  proto::Member member;
  member.set_replica_id(replica_id);
  member.set_store_id(store_id);
  member.set_host("host");
  member.set_role(role);
  return member;
}

// Attachment 1 owns epoch 4, and has prepared a handover to attachment 2 in epoch 5.
class RecordChangesTest : public testing::Test {
 protected:
  RecordChangesTest() {
    record.set_epoch(4);
    record.set_opened_epoch(4);
    *record.mutable_attachment() = make_attachment(1);
    proto::Successor successor;
    *successor.mutable_attachment() = make_attachment(2);
    *successor.mutable_source() = make_attachment(1);
    EXPECT_TRUE(record_preparation(record, successor, nullptr).ok());
  }

  absl::Status claim_as(uint64_t id, ClaimKind kind) {
    return claim_epoch(record, make_attachment(id), kind);
  }

  proto::VolumeRecord record;
  const Release release{Epoch(4), Sequence(9), AttachmentId(2)};
};

TEST_F(RecordChangesTest, InternalReleasesAreCountedUntilAnyOtherSequence) {
  const auto attach_and_detach = [&](bool is_internal, uint64_t release_sequence) {
    record.mutable_attachment()->set_is_internal(is_internal);
    record_detach(record, Sequence(release_sequence), /*needs_repair=*/false);
    return record.internal_release_count();
  };
  record.Clear();
  EXPECT_EQ(attach_and_detach(true, 1), 1);
  EXPECT_EQ(attach_and_detach(true, 2), 2);
  EXPECT_EQ(attach_and_detach(true, 4), 2);
  EXPECT_EQ(attach_and_detach(true, 5), 2);
  record.Clear();
  EXPECT_EQ(attach_and_detach(false, 1), 0);
  EXPECT_EQ(attach_and_detach(true, 2), 0);
}

TEST_F(RecordChangesTest, HandoverToAnAttachmentWithoutAVmKeepsTheLastOne) {
  record.mutable_attachment()->mutable_vm()->set_uuid("uuid");
  record_handover(record, release.sequence);
  record_detach(record, release.sequence + 1, /*needs_repair=*/false);
  EXPECT_EQ(record.last_vm().uuid(), "uuid");
}

TEST_F(RecordChangesTest, ReleaseWithoutAWriteKeepsTheLastWriter) {
  record_handover(record, release.sequence);
  proto::VolumeRecord written_record = record;
  record_detach(record, release.sequence + 1, /*needs_repair=*/false);
  EXPECT_EQ(record.last_writer_id(), 1);
  EXPECT_EQ(Sequence(record.last_write_sequence()), release.sequence - 1);
  record_detach(written_record, release.sequence + 2, /*needs_repair=*/false);
  EXPECT_EQ(written_record.last_writer_id(), 2);
  EXPECT_EQ(Sequence(written_record.last_write_sequence()), release.sequence + 1);
}

TEST_F(RecordChangesTest, CopiesOfAnInternalAttachmentAreNoWrites) {
  record_detach(record, release.sequence, /*needs_repair=*/false);
  proto::Attachment internal = make_attachment(3);
  internal.set_is_internal(true);
  ASSERT_TRUE(claim_epoch(record, internal, ClaimKind::kAttach).ok());
  proto::VolumeRecord unknown_writes = record;
  record_takeover(unknown_writes, Sequence(100), {});
  EXPECT_EQ(unknown_writes.last_write_sequence(), 100);
  record_takeover(record, release.sequence, release);

  proto::VolumeRecord detached = record;
  record_detach(detached, Sequence(100), /*needs_repair=*/false);
  proto::VolumeRecord restarted = record;
  ASSERT_TRUE(claim_epoch(restarted, internal, ClaimKind::kRecovery).ok());
  record_takeover(restarted, Sequence(100), {});
  ASSERT_TRUE(claim_as(4, ClaimKind::kAttach).ok());
  record_takeover(record, Sequence(100), {});
  for (const proto::VolumeRecord* changed : {&detached, &restarted, &record}) {
    EXPECT_EQ(changed->last_writer_id(), 1);
    EXPECT_EQ(Sequence(changed->last_write_sequence()), release.sequence - 1);
  }
  record_detach(record, Sequence(102), /*needs_repair=*/false);
  EXPECT_EQ(record.last_writer_id(), 4);
}

TEST_F(RecordChangesTest, TakeoverRecordsTheLastWriter) {
  const auto get_writer_id = [&](uint64_t claimant_id, ClaimKind kind, Sequence end,
                                 const Release& found_release) {
    proto::VolumeRecord changed = record;
    EXPECT_TRUE(claim_epoch(changed, make_attachment(claimant_id), kind).ok());
    record_takeover(changed, end, found_release);
    return changed.last_writer_id();
  };
  EXPECT_EQ(get_writer_id(2, ClaimKind::kRecovery, Sequence(8), {}), 1);
  EXPECT_EQ(get_writer_id(2, ClaimKind::kRecovery, release.sequence, release), 1);
  EXPECT_EQ(get_writer_id(1, ClaimKind::kRecovery, release.sequence + 1, release), 2);
  EXPECT_EQ(get_writer_id(3, ClaimKind::kForcedAttach, Sequence(8), {}), 1);
  record.clear_successor();
  EXPECT_EQ(get_writer_id(3, ClaimKind::kForcedAttach, Sequence(8), {}), 1);
  record.set_last_end(8);
  EXPECT_EQ(get_writer_id(3, ClaimKind::kForcedAttach, release.sequence, release), 0);
}

TEST_F(RecordChangesTest, ReleasedLeaseCountsOnlyUntilTheNextClaim) {
  EXPECT_TRUE(can_epoch_hold_lease(record));
  record.set_leaseless_epoch(4);
  EXPECT_FALSE(can_epoch_hold_lease(record));
  ASSERT_TRUE(claim_as(1, ClaimKind::kRecovery).ok());
  EXPECT_TRUE(can_epoch_hold_lease(record));
}

TEST_F(RecordChangesTest, ClaimSkipsTheReservedEpochAndKeepsTheSuccessor) {
  ASSERT_TRUE(claim_as(1, ClaimKind::kRecovery).ok());
  EXPECT_EQ(record.epoch(), 6);
  EXPECT_EQ(record.opened_epoch(), 4);
  EXPECT_EQ(record.successor().reserved_epoch(), 5);
}

TEST_F(RecordChangesTest, OnlyAForcedClaimTakesTheVolumeFromAGuest) {
  EXPECT_THAT(claim_as(3, ClaimKind::kAttach).ToString(), testing::HasSubstr("host1"));
  EXPECT_FALSE(claim_as(3, ClaimKind::kRecovery).ok());
  EXPECT_TRUE(claim_as(3, ClaimKind::kForcedAttach).ok());
  EXPECT_FALSE(claim_as(2, ClaimKind::kRecovery).ok());
}

TEST_F(RecordChangesTest, RestartedSourcePassesAReleasedVolumeToItsSuccessor) {
  ASSERT_TRUE(claim_as(1, ClaimKind::kRecovery).ok());
  record_takeover(record, Sequence(12), release);
  EXPECT_EQ(record.attachment().id(), 2);
  EXPECT_EQ(record.predecessor().attachment().id(), 1);
  EXPECT_EQ(record.predecessor().release_sequence(), 9);
  EXPECT_EQ(record.ends_size(), 2);
}

TEST_F(RecordChangesTest, ForcedTakeoverIgnoresTheReleaseEvenAfterARestart) {
  ASSERT_TRUE(claim_as(3, ClaimKind::kForcedAttach).ok());
  ASSERT_TRUE(claim_as(3, ClaimKind::kRecovery).ok());
  record_takeover(record, Sequence(12), release);
  EXPECT_EQ(record.attachment().id(), 3);
  EXPECT_FALSE(record.is_forced());
}

TEST_F(RecordChangesTest, DetachedAttachmentIsNotRevived) {
  ASSERT_TRUE(claim_as(1, ClaimKind::kRecovery).ok());
  record_takeover(record, Sequence(9), {Epoch(4), Sequence(9), AttachmentId()});
  EXPECT_FALSE(record.has_attachment());
}

TEST_F(RecordChangesTest, AddingToAListedStorePromotesItsSpareAndNeverDemotes) {
  ASSERT_TRUE(add_member(record, make_member(1, 100, proto::ROLE_SPARE)).ok());
  ASSERT_TRUE(add_member(record, make_member(2, 100, proto::ROLE_INCOMING)).ok());
  ASSERT_TRUE(add_member(record, make_member(3, 100, proto::ROLE_SPARE)).ok());
  ASSERT_EQ(record.members_size(), 1);
  EXPECT_EQ(record.members(0).replica_id(), 1);
  EXPECT_EQ(record.members(0).role(), proto::ROLE_INCOMING);
  EXPECT_FALSE(add_member(record, make_member(4, 101, proto::ROLE_FULL)).ok());
}

}  // namespace
}  // namespace remora
