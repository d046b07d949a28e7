#include "placement/commands/ownership_table.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

namespace remora::placement {
namespace {

using enum OwnershipAction;
using enum OwnershipCommand;
using testing::HasSubstr;

template <class Message = proto::VolumeRecord>
Message parse_message(const std::string& text) {
  Message message;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &message)) << text;
  return message;
}

// An action, or a part of the error message.
using Outcome = std::variant<OwnershipAction, std::string>;

void expect_outcome(const absl::StatusOr<OwnershipAction>& actual, const Outcome& expected) {
  if (const auto* message = std::get_if<std::string>(&expected)) {
    EXPECT_THAT(actual.status().ToString(), HasSubstr(*message));
  } else {
    EXPECT_EQ(actual, absl::StatusOr<OwnershipAction>(std::get<OwnershipAction>(expected)));
  }
}

TEST(OwnershipTableTest, ChoosesAnActionForEachStateAndCommand) {
  const std::string no_guest = "is not attached";
  const std::map<std::string, std::vector<Outcome>> cases{
      {"", {kNone, kNone, no_guest, no_guest, no_guest}},
      {"attachment {is_internal: true}", {kNone, kNone, no_guest, no_guest, no_guest}},
      {"attachment {is_internal: true} epoch: 1",
       {kRelease, kReleaseOrFence, no_guest, no_guest, no_guest}},
      {"attachment {}",
       {kRelease, kReleaseOrFence, kPrepareDestination, kSwitchOver, "no migration to abort"}},
      {"attachment {} predecessor {} successor {}",
       {kRelease, kReleaseOrFence, kPrepareDestination, kSwitchOver, kCancelPreparation}},
      {"attachment {} predecessor {} successor {is_abort: true}",
       {kRelease, kReleaseOrFence, kPrepareDestination, kSwitchOver, kReturnToSource}}};
  for (const auto& [record, outcomes] : cases) {
    SCOPED_TRACE(record);
    for (const OwnershipCommand command : {kDetach, kForcedDetach, kPrepare, kMigrate, kAbort}) {
      expect_outcome(choose_action(command, parse_message(record)),
                     outcomes.at(static_cast<size_t>(command)));
    }
  }
}

TEST(OwnershipTableTest, DetachEndsOnlyTheNamedAttachmentAndNoRunningVm) {
  const auto record = parse_message("attachment {host: 'a' vm {name: 'web'}}");
  const std::map<std::string, Outcome> cases{{"", "in use by the libvirt domain 'web'"},
                                             {"host: 'a' ignores_vm: true", kRelease},
                                             {"is_forced: true", kReleaseOrFence},
                                             {"is_forced: true host: 'b'", kNone},
                                             {"is_forced: true transfer_id: 7", kNone}};
  for (const auto& [request, expected] : cases) {
    SCOPED_TRACE(request);
    expect_outcome(choose_detach_action(parse_message<proto::DetachVolumeRequest>(request), record),
                   expected);
  }
}

TEST(OwnershipTableTest, RequestWithAnAttachmentIdAffectsNoOtherAttachment) {
  const auto record =
      parse_message("attachment {id: 1 host: 'a'} successor {attachment {id: 3 host: 'b'}}");
  const auto choose_detach = [&](const std::string& text) {
    return choose_detach_action(parse_message<proto::DetachVolumeRequest>(text), record);
  };
  expect_outcome(choose_detach("host: 'a' attachment_id: 1"), kRelease);
  expect_outcome(choose_detach("host: 'a' attachment_id: 5"), kNone);
  auto switchover = parse_message<proto::MigrateVolumeRequest>("host: 'b' attachment_id: 3");
  EXPECT_TRUE(check_switchover(switchover, record).ok());
  switchover.set_attachment_id(5);
  EXPECT_TRUE(absl::IsFailedPrecondition(check_switchover(switchover, record)));
}

TEST(OwnershipTableTest, ResumedAbortAffectsOnlyTheMigrationThatItObserved) {
  const std::string observed = "attachment {id: 1} successor {attachment {id: 2}}";
  const std::map<std::string, Outcome> cases{
      {"", "is not attached"},
      {"attachment {id: 1}", kNone},
      {observed, "has not recorded it yet"},
      {observed + " epoch: 2", kCancelPreparation},
      {"attachment {id: 1} successor {attachment {id: 3}}", "was prepared during the command"},
      {"attachment {id: 2} predecessor {}", kReturnToSource},
      {"attachment {id: 2} successor {attachment {id: 2}}", "no migration to abort"},
      {"attachment {id: 3} predecessor {}", "became the owner"}};
  for (const auto& [current, expected] : cases) {
    SCOPED_TRACE(current);
    expect_outcome(choose_resumed_abort_action(parse_message(observed), parse_message(current)),
                   expected);
  }
}

TEST(OwnershipTableTest, HostInMaintenanceReceivesNoNewGuest) {
  HostView host;
  host.name = "b";
  host.maintenance = proto::MAINTENANCE_STATE_REQUESTED;
  const auto record = parse_message("attachment {host: 'a'}");
  EXPECT_FALSE(check_attach({}, host, record).ok());
  EXPECT_TRUE(check_maintenance(host, record, /*is_abort=*/true).ok());
  host.maintenance = proto::MAINTENANCE_STATE_GRANTED;
  EXPECT_FALSE(check_maintenance(host, record, /*is_abort=*/true).ok());
  EXPECT_TRUE(check_attach({}, host, parse_message("attachment {host: 'b'}")).ok());
}

TEST(OwnershipTableTest, AttachRefusesANamesakeAndAnUnfinishedImport) {
  const auto check_request = [](const std::string& text) {
    return check_attach(parse_message<proto::AttachVolumeRequest>(text), {},
                        parse_message("id: 1 is_importing: true"));
  };
  EXPECT_TRUE(absl::IsFailedPrecondition(check_request("")));
  EXPECT_TRUE(absl::IsNotFound(check_request("transfer_id: 7 volume_id: 2")));
  EXPECT_TRUE(check_request("transfer_id: 7 volume_id: 1").ok());
}

TEST(UnprovenRecordTest, DetachDoesNotSucceedForLackOfAnAttachment) {
  proto::VolumeRecord record;
  record.mutable_missing_proof()->add_awaited_hosts("host0");
  EXPECT_TRUE(absl::IsFailedPrecondition(choose_detach_action({}, record, "").status()));
}

}  // namespace
}  // namespace remora::placement
