#include "replication/attachment/attachment_state.h"

#include <gtest/gtest.h>

#include "replication/record/record_changes.h"

namespace remora {
namespace {

using enum AttachmentState;
using enum RecordReaction;

// `source` owns epoch 4.
class AttachmentStateTest : public testing::Test {
 protected:
  AttachmentStateTest() {
    source.set_id(1);
    destination.set_id(2);
    other.set_id(3);
    record.set_epoch(4);
    record.set_opened_epoch(4);
    *record.mutable_attachment() = source;
  }

  RecordReaction choose_for(const proto::Attachment& attachment) const {
    return choose_reaction(AttachmentId(attachment.id()), facts, record);
  }

  proto::Attachment source;
  proto::Attachment destination;
  proto::Attachment other;
  proto::VolumeRecord record;
  AttachmentFacts facts;
};

TEST_F(AttachmentStateTest, SwitchoverNeedsAPreparationOrANewAttachment) {
  for (const auto from :
       {kResolving, kPreparing, kPrepared, kSwitching, kSwitchingDirectly, kOwning, kEnded}) {
    EXPECT_EQ(is_transition_allowed(from, kPrepared), from == kPreparing);
    EXPECT_EQ(is_transition_allowed(from, kSwitching), from == kPrepared);
    EXPECT_EQ(is_transition_allowed(from, kSwitchingDirectly), from == kResolving);
    EXPECT_TRUE(is_transition_allowed(from, kEnded));
  }
}

TEST_F(AttachmentStateTest, RecordedAttachmentClaimsUnlessItHasReleasedThatEpoch) {
  EXPECT_EQ(choose_for(source), kClaim);
  EXPECT_EQ(choose_for(other), kEnd);
  facts.released_epoch = Epoch(4);
  EXPECT_EQ(choose_for(source), kNone);
}

TEST_F(AttachmentStateTest, SuccessorRenewsOrClaimsButYieldsToForce) {
  *record.mutable_successor() = make_direct_successor(record, destination, 1);
  EXPECT_EQ(choose_for(destination), kRenewPreparation);
  facts.may_claim = true;
  EXPECT_EQ(choose_for(destination), kClaim);
  ASSERT_TRUE(claim_epoch(record, other, ClaimKind::kForcedAttach).ok());
  EXPECT_EQ(choose_for(destination), kAwaitForcedTakeover);
  facts.state = kPrepared;
  EXPECT_EQ(choose_for(destination), kNone);
}

TEST_F(AttachmentStateTest, SourceReclaimsFromADirectSuccessorThatStaysUnrecorded) {
  facts.last_handover = make_direct_successor(record, destination, 1);
  facts.released_epoch = Epoch(4);
  EXPECT_EQ(choose_for(source), kAwaitSuccessor);
  facts.is_successor_overdue = true;
  EXPECT_EQ(choose_for(source), kClaim);
  ASSERT_TRUE(claim_epoch(record, source, ClaimKind::kRecovery).ok());
  EXPECT_GT(record.epoch(), facts.last_handover.reserved_epoch());
  EXPECT_EQ(choose_for(destination), kAwaitSuccessor);
  facts.may_claim = true;
  EXPECT_EQ(choose_for(destination), kRecordSuccessor);
  ASSERT_TRUE(claim_epoch(record, other, ClaimKind::kForcedAttach).ok());
  EXPECT_EQ(choose_for(destination), kEnd);
}

TEST_F(AttachmentStateTest, PredecessorAbortsOnlyForAResumedGuest) {
  *record.mutable_successor() = make_direct_successor(record, destination, 1);
  record_handover(record, Sequence(9));
  EXPECT_EQ(choose_for(source), kEnd);
  facts.is_return_requested = true;
  EXPECT_EQ(choose_for(source), kAbortMigration);
}

TEST_F(AttachmentStateTest, DeputyEndsWhenTheGuestsAttachmentClaims) {
  ASSERT_TRUE(claim_epoch(record, other, ClaimKind::kDeputy).ok());
  EXPECT_EQ(choose_for(other), kClaim);
  EXPECT_EQ(choose_for(source), kClaim);
  ASSERT_TRUE(claim_epoch(record, source, ClaimKind::kRecovery).ok());
  EXPECT_EQ(choose_for(other), kEnd);
  EXPECT_FALSE(claim_epoch(record, other, ClaimKind::kRecovery).ok());
}

}  // namespace
}  // namespace remora
