#include "replication/record/ownership_state.h"

#include <gtest/gtest.h>

#include "replication/record/record_changes.h"

namespace remora {
namespace {

using enum OwnershipState;

proto::Attachment make_attachment(uint64_t id, bool is_internal) {
  proto::Attachment attachment;
  attachment.set_id(id);
  attachment.set_host(fmt::format("host{}", id));
  attachment.set_is_internal(is_internal);
  return attachment;
}

TEST(OwnershipStateTest, FollowsEachClaimAndItsTakeover) {
  struct Step {
    ClaimKind claim;
    bool is_internal;
    OwnershipState claimed_state;
    OwnershipState opened_state;
    bool has_guest;
  };
  proto::VolumeRecord record;
  EXPECT_EQ(get_ownership_state(record), kDetached);
  EXPECT_FALSE(has_guest(record) || has_running_takeover(record) || has_open_epoch(record));
  uint64_t id = 0;
  for (const Step& step : {Step{ClaimKind::kAttach, true, kInternalTakeover, kInternalOwner, false},
                           Step{ClaimKind::kAttach, false, kGuestTakeover, kGuestOwner, true},
                           Step{ClaimKind::kDeputy, true, kDeputyTakeover, kDeputyOwner, true}}) {
    ASSERT_TRUE(claim_epoch(record, make_attachment(++id, step.is_internal), step.claim).ok());
    EXPECT_EQ(get_ownership_state(record), step.claimed_state);
    EXPECT_EQ(has_guest(record), step.has_guest);
    EXPECT_TRUE(has_running_takeover(record) && !has_open_epoch(record));
    record_takeover(record, Sequence(), {});
    EXPECT_EQ(get_ownership_state(record), step.opened_state);
    EXPECT_EQ(has_guest(record), step.has_guest);
    EXPECT_TRUE(!has_running_takeover(record) && has_open_epoch(record));
  }
  record_detach(record, Sequence(1), /*needs_repair=*/false);
  EXPECT_EQ(get_ownership_state(record), kDetached);
}

TEST(OwnershipStateTest, FollowsMigrationAndItsAbort) {
  proto::VolumeRecord record;
  ASSERT_TRUE(claim_epoch(record, make_attachment(1, false), ClaimKind::kAttach).ok());
  record_takeover(record, Sequence(), {});
  EXPECT_EQ(get_migration_state(record), MigrationState::kNone);

  proto::Successor successor = make_direct_successor(record, make_attachment(2, false), 1);
  ASSERT_TRUE(record_preparation(record, successor, nullptr).ok());
  EXPECT_EQ(get_migration_state(record), MigrationState::kPrepared);
  record_handover(record, Sequence(1));
  EXPECT_EQ(get_migration_state(record), MigrationState::kMigrated);

  successor = make_direct_successor(record, make_attachment(1, false), 1);
  successor.set_is_abort(true);
  ASSERT_TRUE(record_preparation(record, successor, nullptr).ok());
  EXPECT_EQ(get_migration_state(record), MigrationState::kMigrated);
  record_handover(record, Sequence(2));
  EXPECT_EQ(get_migration_state(record), MigrationState::kNone);
}

}  // namespace
}  // namespace remora
