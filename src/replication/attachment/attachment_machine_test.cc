#include "replication/attachment/attachment_machine.h"

#include <absl/strings/str_join.h>
#include <gtest/gtest.h>

#include <array>

namespace remora {
namespace {

using namespace attachment_effect;  // NOLINT(google-build-using-namespace)
using namespace attachment_event;   // NOLINT(google-build-using-namespace)
using enum AttachmentTimeout;
using OwnerStatus = AttachmentObservation::OwnerStatus;

// Returns an empty string for an effect that the scenarios do not check.
std::string describe_effect(const Effect& effect) {
  constexpr std::array kStateNames{"Resolving",         "Preparing", "Prepared", "Switching",
                                   "SwitchingDirectly", "Owning",    "Ended"};
  if (const auto* entry = std::get_if<EnterState>(&effect))
    return kStateNames.at(static_cast<size_t>(entry->state));
  if (std::holds_alternative<StartTimer>(effect)) return "start_timer";
  if (std::holds_alternative<RequestRecord>(effect)) return "request_record";
  if (std::holds_alternative<SendPreparation>(effect)) return "send_preparation";
  if (std::holds_alternative<ForwardReads>(effect)) return "forward_reads";
  if (std::holds_alternative<SendRelease>(effect)) return "send_release";
  if (std::holds_alternative<DiscardRelease>(effect)) return "discard_release";
  if (std::holds_alternative<StartTakeover>(effect)) return "start_takeover";
  if (std::holds_alternative<OpenReservedEpoch>(effect)) return "open_epoch";
  if (std::holds_alternative<CloseQueue>(effect)) return "close_queue";
  return "";
}

// Attachment 1 owns epoch 4, and prepares a migration to attachment 2.
class AttachmentMachineTest : public testing::Test {
 protected:
  struct Step {
    AttachmentEvent event;
    std::string expected_effects;
    std::optional<OwnerStatus> owner = std::nullopt;
  };

  AttachmentMachineTest() {
    source.set_id(1);
    destination.set_id(2);
    attached.record.set_epoch(4);
    attached.record.set_opened_epoch(4);
    *attached.record.mutable_attachment() = source;
    prepared = attached;
    *prepared.record.mutable_successor() = make_direct_successor(attached.record, destination, 1);
    migrated = prepared;
    record_handover(migrated.record, Sequence(9));
    command.set_volume_id(7);
  }

  void run_steps(const std::vector<Step>& steps) {
    for (int step_index = 0; const Step& step : steps) {
      SCOPED_TRACE(step_index++);
      std::vector<std::string> names;
      for (const Effect& effect : machine->handle_event(step.event, {now, step.owner}))
        names.push_back(describe_effect(effect));
      std::erase(names, "");
      ASSERT_EQ(absl::StrJoin(names, " "), step.expected_effects);
    }
  }

  void create_machine(const proto::Attachment& identity) {
    machine = std::make_unique<AttachmentMachine>(identity, attached.record, /*boot_count=*/1);
  }

  void prepare_destination() {
    create_machine(destination);
    run_steps({{PreparationCommand{attached.record, command, {}}, "Preparing send_preparation"},
               {PreparationAnswered{preparation}, "Prepared request_record forward_reads"}});
  }

  void pause_source() {
    create_machine(source);
    run_steps({{RecordRead{attached}, "Owning start_takeover"},
               {ServingStarted{}, "", serving},
               {GuestEvent::kStarted, "", serving},
               {GuestEvent::kPaused, "", serving}});
  }

  const OwnerStatus claiming{};
  const OwnerStatus serving{.epoch = Epoch(4), .is_serving = true};
  const absl::StatusOr<proto::PrepareHandoverResponse> preparation{
      proto::PrepareHandoverResponse()};
  const absl::StatusOr<proto::ReleaseResponse> release{proto::ReleaseResponse()};
  const absl::StatusOr<proto::ReleaseResponse> release_timeout{absl::DeadlineExceededError("")};
  const absl::StatusOr<proto::ReleaseResponse> source_unavailable{absl::UnavailableError("")};
  proto::Attachment source;
  proto::Attachment destination;
  metadata::VersionedVolume attached;
  metadata::VersionedVolume prepared;
  metadata::VersionedVolume migrated;
  proto::HostMigrationRequest command;
  Instant now;
  std::unique_ptr<AttachmentMachine> machine;
};

TEST_F(AttachmentMachineTest, ForcedAttachInterruptsAPreparation) {
  create_machine(source);
  run_steps({{PreparationCommand{migrated.record, command, {}}, "Preparing send_preparation"},
             {TakeoverCommand{attached, {ClaimKind::kForcedAttach}, {}}, "Owning start_takeover"}});
}

TEST_F(AttachmentMachineTest, WriteOrStartOrCommandSwitchesOver) {
  for (const AttachmentEvent& trigger : std::vector<AttachmentEvent>{
           GuestWrote{}, GuestEvent::kStarted, HandoverCommand{command, now + 1s}}) {
    prepare_destination();
    run_steps({{RecordRead{prepared}, ""},
               {trigger, "Switching send_release"},
               {trigger, ""},
               {ReleaseAnswered{release}, "Owning open_epoch"}});
  }
}

TEST_F(AttachmentMachineTest, DestinationWithAGuestTakesOverFromASilentSource) {
  prepare_destination();
  run_steps({{GuestWrote{}, "Switching send_release"},
             {ReleaseAnswered{release_timeout}, "Resolving start_timer"},
             {kRecordRetry, "request_record"},
             {RecordRead{prepared}, "Owning start_takeover"},
             {ClientDisconnected{}, "Resolving request_record", claiming},
             {RecordRead{prepared}, "Preparing send_preparation"}});
}

TEST_F(AttachmentMachineTest, ExpiredCommandStartsNoTakeover) {
  prepare_destination();
  run_steps({{HandoverCommand{command, now + 1s}, "Switching send_release"}});
  now += 2s;
  run_steps({{ReleaseAnswered{release_timeout}, "Resolving start_timer"},
             {RecordRead{prepared}, "Preparing send_preparation"}});
}

TEST_F(AttachmentMachineTest, DisconnectionWithdrawsTheReleaseRequest) {
  prepare_destination();
  run_steps({{GuestWrote{}, "Switching send_release"},
             {ClientDisconnected{}, "discard_release"},
             {ReleaseAnswered{source_unavailable}, "start_timer"},
             {kReleaseRetry, "Resolving start_timer"},
             {RecordRead{prepared}, "Preparing send_preparation"}});
}

TEST_F(AttachmentMachineTest, ReleaseIsRepeatedOnlyDuringTheRetryPeriod) {
  prepare_destination();
  run_steps({{GuestWrote{}, "Switching send_release"},
             {ReleaseAnswered{source_unavailable}, "start_timer"},
             {kReleaseRetry, "send_release"}});
  now += 2s;
  run_steps({{ReleaseAnswered{source_unavailable}, "Resolving start_timer"}});
}

TEST_F(AttachmentMachineTest, RestartedDestinationTakesOverIfTheRenewalTimesOut) {
  create_machine(destination);
  run_steps({{RecordRead{prepared}, "Preparing send_preparation"},
             {GuestWrote{}, "start_timer"},
             {GuestWrote{}, ""},
             {kRenewal, "Resolving start_timer"},
             {RecordRead{prepared}, "Owning start_takeover"}});
}

TEST_F(AttachmentMachineTest, ProofOfTheReleasePermitsAClaimWithoutAGuest) {
  prepare_destination();
  run_steps({{SourceReleased{}, "start_timer"},
             {kSourceReleased, "Resolving start_timer"},
             {RecordRead{prepared}, "Owning start_takeover"}});
}

TEST_F(AttachmentMachineTest, FailedDirectHandoverEndsTheAttachment) {
  create_machine(destination);
  run_steps({{DirectHandoverCommand{command}, "SwitchingDirectly send_release"},
             {RecordRead{attached}, ""},
             {ReleaseAnswered{source_unavailable}, "Ended close_queue request_record"},
             {GuestWrote{}, ""}});
}

TEST_F(AttachmentMachineTest, ResumedSourceAbortsButNeverTakesOver) {
  pause_source();
  run_steps({{EpochReleased{prepared.record.successor(), prepared.record},
              "Ended close_queue request_record", serving},
             {GuestEvent::kResumed, "Resolving request_record"},
             {RecordRead{prepared}, ""},
             {RecordRead{migrated}, "Preparing send_preparation"},
             {PreparationAnswered{preparation}, "Prepared request_record Switching send_release"},
             {GuestWrote{}, ""},
             {ReleaseAnswered{release_timeout}, "Resolving start_timer"}});
  *migrated.record.mutable_successor() = machine->get_incoming_handover();
  run_steps({{RecordRead{migrated}, "Preparing send_preparation"}});
}

TEST_F(AttachmentMachineTest, FencedOwnerAbortsOnlyIfItsGuestMayHaveResumedAfterTheTakeover) {
  for (const bool was_current_at_resume : {false, true}) {
    OwnerStatus owner = serving;
    owner.was_current_at_resume = was_current_at_resume;
    pause_source();
    run_steps(
        {{GuestEvent::kResumed, "", owner},
         {RecordRead{prepared}, "", owner},
         {RecordRead{migrated},
          was_current_at_resume ? "Ended close_queue" : "Preparing send_preparation", owner}});
  }
}

TEST_F(AttachmentMachineTest, IgnoresARecordOlderThanItsOwners) {
  pause_source();
  OwnerStatus owner = serving;
  owner.record_revision = attached.revision + 1;
  run_steps({{EpochFailed{absl::UnavailableError("")}, "Resolving start_timer", owner},
             {RecordRead{attached}, ""},
             {VolumeDeleted{}, "Ended close_queue"}});
}

}  // namespace
}  // namespace remora
