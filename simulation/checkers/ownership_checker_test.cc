#include "simulation/checkers/ownership_checker.h"

#include <gmock/gmock.h>

namespace remora::sim {
namespace {

using ::testing::HasSubstr;

constexpr AttachmentId kSource(10);
constexpr AttachmentId kDestination(11);
constexpr AttachmentId kClaimant(12);

proto::VolumeRecord make_record(AttachmentId id, uint64_t epoch, uint64_t opened_epoch) {
  proto::VolumeRecord record;
  record.mutable_attachment()->set_id(id.value());
  record.mutable_attachment()->set_host("host0");
  record.set_epoch(epoch);
  record.set_opened_epoch(opened_epoch);
  record.set_is_forced(opened_epoch < epoch);
  return record;
}

// kSource owns epoch 1, and a migration and a forced attach are pending.
class OwnershipCheckerTest : public ::testing::Test {
 protected:
  OwnershipCheckerTest() {
    spdlog::set_level(spdlog::level::off);
    checker.observe_command(OwnershipCommand::kForcedAttach, "host0");
    checker.observe_command(OwnershipCommand::kMigrate, "host0");
    store_record(make_record(kSource, 1, 1));
  }

  void store_record(const proto::VolumeRecord& next) {
    checker.handle_record_change(std::exchange(record, next), /*is_rebuilt=*/false);
  }
  void rebuild_record(const proto::VolumeRecord& next) {
    checker.handle_record_change(std::exchange(record, next), /*is_rebuilt=*/true);
  }
  void observe_release(AttachmentId successor_id) {
    checker.observe_release(
        {.epoch = Epoch(1), .kind = RecordKind::kRelease, .successor_id = successor_id});
  }
  void complete_unrecorded_handover() {
    proto::Successor successor;
    *successor.mutable_attachment() = make_record(kDestination, 2, 2).attachment();
    successor.set_reserved_epoch(2);
    checker.observe_direct_successor(successor);
    checker.confirm_owner(kDestination);
  }

  Environment environment{1};
  proto::VolumeRecord record;
  OwnershipChecker checker{environment, record};
};

TEST_F(OwnershipCheckerTest, AcceptsTheSuccessorOfARelease) {
  observe_release(kDestination);
  store_record(make_record(kDestination, 2, 2));
  EXPECT_EQ(environment.violation, "");
}

TEST_F(OwnershipCheckerTest, RejectsASuccessorThatTheReleaseDoesNotName) {
  observe_release(AttachmentId());
  store_record(make_record(kDestination, 2, 2));
  EXPECT_THAT(environment.violation, HasSubstr("attachment changed without a command"));
}

TEST_F(OwnershipCheckerTest, AcceptsFailuresOfARestoredAttachmentOnlyUntilItWrites) {
  store_record(make_record(kClaimant, 3, 1));
  checker.handle_end(kSource);
  rebuild_record(make_record(kSource, 1, 1));
  checker.handle_end(kSource);
  checker.handle_success(kSource, true, checker.is_fenced(kSource, true));
  EXPECT_EQ(environment.violation, "");
  checker.handle_end(kSource);
  EXPECT_THAT(environment.violation, HasSubstr("guest failed while attached"));
}

TEST_F(OwnershipCheckerTest, RecoveryPermitsNoReadAfterAConfirmedTakeover) {
  store_record(make_record(kClaimant, 3, 1));
  checker.handle_end(kSource);
  store_record(make_record(kClaimant, 3, 3));
  checker.confirm_owner(kClaimant);
  rebuild_record(make_record(kSource, 1, 1));
  EXPECT_TRUE(checker.is_fenced(kSource, /*is_write=*/false));
}

TEST_F(OwnershipCheckerTest, AcceptsAFailureOfADirectSuccessorWhoseDisplacingClaimIsLost) {
  complete_unrecorded_handover();
  store_record(make_record(kClaimant, 3, 1));
  rebuild_record(make_record(kDestination, 2, 2));
  checker.handle_end(kDestination);
  EXPECT_EQ(environment.violation, "");
}

TEST_F(OwnershipCheckerTest, RejectsAFailureOfADirectSuccessorThatOpenedAnEpochAfterTheClaim) {
  complete_unrecorded_handover();
  store_record(make_record(kClaimant, 3, 1));
  rebuild_record(make_record(kDestination, 5, 5));
  checker.handle_end(kDestination);
  EXPECT_THAT(environment.violation, HasSubstr("guest failed while attached"));
}

}  // namespace
}  // namespace remora::sim
