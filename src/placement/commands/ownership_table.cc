#include "placement/commands/ownership_table.h"

#include <array>
#include <variant>

#include "base/status_macros.h"
#include "metadata/unproven_records.h"
#include "metadata/volume_records.h"
#include "metadata/volume_settings.h"
#include "placement/planning/volume_layout.h"

namespace remora::placement {
namespace {

using enum OwnershipAction;

enum class DecisionRow : uint8_t {
  kDetached,  // No guest can write. There may be an internal attachment.
  kFencing,   // An internal attachment does not serve yet, so a displaced guest may.
  kAttached,
  kPrepared,
  kMigrated,
};

DecisionRow get_decision_row(const proto::VolumeRecord& record) {
  switch (get_ownership_state(record)) {
    case OwnershipState::kDetached:
      return DecisionRow::kDetached;
    case OwnershipState::kInternalTakeover:
      return DecisionRow::kFencing;
    case OwnershipState::kInternalOwner:
      return record.unfenced_hosts().empty() ? DecisionRow::kDetached : DecisionRow::kFencing;
    case OwnershipState::kGuestTakeover:
    case OwnershipState::kGuestOwner:
    case OwnershipState::kDeputyTakeover:
    case OwnershipState::kDeputyOwner:
      break;
  }
  switch (get_migration_state(record)) {
    case MigrationState::kPrepared:
      return DecisionRow::kPrepared;
    case MigrationState::kMigrated:
      return DecisionRow::kMigrated;
    case MigrationState::kNone:
      break;
  }
  return DecisionRow::kAttached;
}

using Decision = std::variant<OwnershipAction, const char*>;  // An action, or why there is none.
constexpr const char* kNoGuest = "is not attached";
constexpr const char* kNoMigration = "has no migration to abort";

// clang-format off
constexpr std::array<std::array<Decision, 5>, 5> kDecisions{{
  // kDetach kForcedDetach    kPrepare             kMigrate     kAbort
  {kNone,    kNone,           kNoGuest,            kNoGuest,    kNoGuest},            // kDetached
  {kRelease, kReleaseOrFence, kNoGuest,            kNoGuest,    kNoGuest},            // kFencing
  {kRelease, kReleaseOrFence, kPrepareDestination, kSwitchOver, kNoMigration},        // kAttached
  {kRelease, kReleaseOrFence, kPrepareDestination, kSwitchOver, kCancelPreparation},  // kPrepared
  {kRelease, kReleaseOrFence, kPrepareDestination, kSwitchOver, kReturnToSource},     // kMigrated
}};
// clang-format on

absl::Status check_no_running_vm(const proto::VolumeRecord& record) {
  const proto::Attachment& attachment = record.attachment();
  if (!attachment.has_vm()) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "volume '{}' is in use by the libvirt domain '{}' on host '{}'; stop or migrate the domain, "
      "or use --force if it no longer runs there",
      record.name(), attachment.vm().name(), attachment.host()));
}

// `host` may use the volume, although the record names another host's guest.
absl::StatusOr<OwnershipAction> choose_fence_beside_guest(const proto::VolumeRecord& record,
                                                          const std::string& host) {
  if (has_running_takeover(record) || std::ranges::count(record.unfenced_hosts(), host) != 0) {
    return make_unfenced_error(record, host);
  }
  return record.successor().attachment().host() == host ? kCancelPreparation : kReleaseOrFence;
}

}  // namespace

absl::Status make_unfenced_error(const proto::VolumeRecord& record, const std::string& host) {
  return absl::FailedPreconditionError(fmt::format(
      "host '{}' may use volume '{}' until host '{}' has taken it over; repeat the command then",
      host, record.name(), metadata::get_owner(record).host()));
}

bool is_detached_from_guests(const proto::VolumeRecord& record) {
  return get_decision_row(record) == DecisionRow::kDetached;
}

absl::StatusOr<OwnershipAction> choose_action(OwnershipCommand command,
                                              const proto::VolumeRecord& record) {
  const auto& row = kDecisions.at(static_cast<size_t>(get_decision_row(record)));
  const Decision& decision = row.at(static_cast<size_t>(command));
  if (const auto* action = std::get_if<OwnershipAction>(&decision)) return *action;
  return absl::FailedPreconditionError(
      fmt::format("volume '{}' {}", record.name(), std::get<const char*>(decision)));
}

absl::StatusOr<OwnershipAction> choose_detach_action(const proto::DetachVolumeRequest& request,
                                                     const proto::VolumeRecord& record,
                                                     const std::string& destination) {
  // The next recovery may find an attachment that the record lacks.
  REMORA_RETURN_IF_ERROR(metadata::check_record_is_claimable(record, request.is_forced()));
  const proto::Attachment& attachment = record.attachment();
  if (request.transfer_id() != 0 && request.transfer_id() != attachment.transfer_id()) return kNone;
  if (request.attachment_id() != 0 && request.attachment_id() != attachment.id()) return kNone;
  if (!request.host().empty() && request.host() != attachment.host()) {
    if (!request.is_forced() || !may_be_used_on(record, destination, request.host())) return kNone;
    if (has_guest(record)) return choose_fence_beside_guest(record, request.host());
  }
  if (request.is_forced()) return choose_action(OwnershipCommand::kForcedDetach, record);
  REMORA_ASSIGN_OR_RETURN(const auto action, choose_action(OwnershipCommand::kDetach, record));
  if (action != kNone && !request.ignores_vm()) REMORA_RETURN_IF_ERROR(check_no_running_vm(record));
  return action;
}

absl::StatusOr<OwnershipAction> choose_resumed_abort_action(const proto::VolumeRecord& observed,
                                                            const proto::VolumeRecord& current) {
  if (!has_guest(current)) return choose_action(OwnershipCommand::kAbort, current);
  const uint64_t successor_id = observed.successor().attachment().id();
  if (current.has_successor() && current.successor().attachment().id() != successor_id) {
    return absl::AbortedError(
        fmt::format("a migration of volume '{}' to host '{}' was prepared "
                    "during the command, and is not aborted",
                    current.name(), current.successor().attachment().host()));
  }
  if (current.attachment().id() == successor_id) {
    // A successor that takes over stays recorded until its epoch opens.
    proto::VolumeRecord switched = current;
    switched.clear_successor();
    return choose_action(OwnershipCommand::kAbort, switched);
  }
  if (current.attachment().id() != observed.attachment().id()) {
    return absl::AbortedError(
        fmt::format("host '{}' became the owner of volume '{}' during the command",
                    current.attachment().host(), current.name()));
  }
  if (!current.has_successor()) return kNone;
  if (current.epoch() != observed.epoch()) return kCancelPreparation;  // The source has restarted.
  return make_unrecorded_switchover_error(current);
}

absl::Status make_unrecorded_switchover_error(const proto::VolumeRecord& record) {
  return absl::AbortedError(
      fmt::format("the switchover of volume '{}' has begun, and the destination has not "
                  "recorded it yet; repeat the command, or use attach --force if that host is lost",
                  record.name()));
}

bool matches_attachment_id(const proto::VolumeRecord& record, uint64_t attachment_id) {
  return attachment_id == 0 || attachment_id == record.attachment().id() ||
         attachment_id == record.successor().attachment().id();
}

bool has_guest_on(const proto::VolumeRecord& record, const std::string& host) {
  return (has_guest(record) && record.attachment().host() == host) ||
         record.successor().attachment().host() == host;
}

bool may_be_used_on(const proto::VolumeRecord& record, const std::string& destination,
                    const std::string& host) {
  return has_guest_on(record, host) || destination == host ||
         std::ranges::count(record.unfenced_hosts(), host) != 0;
}

absl::Status check_volume_id(const proto::VolumeRecord& record, uint64_t expected_id) {
  if (expected_id == 0 || expected_id == record.id()) return absl::OkStatus();
  return absl::NotFoundError(
      fmt::format("volume '{}' was deleted, and another volume has its name", record.name()));
}

absl::Status check_attach(const proto::AttachVolumeRequest& request, const HostView& host,
                          const proto::VolumeRecord& record) {
  REMORA_RETURN_IF_ERROR(check_volume_id(record, request.volume_id()));
  REMORA_RETURN_IF_ERROR(check_maintenance(host, record, /*is_abort=*/false));
  return request.transfer_id() != 0 ? absl::OkStatus()
                                    : metadata::check_content_is_complete(record);
}

absl::Status check_switchover(const proto::MigrateVolumeRequest& request,
                              const proto::VolumeRecord& record) {
  if ((request.requires_preparation() && !has_guest_on(record, request.host())) ||
      !matches_attachment_id(record, request.attachment_id())) {
    return absl::FailedPreconditionError(
        fmt::format("volume '{}' has no migration to host '{}'", record.name(), request.host()));
  }
  if (request.is_forced() || record.attachment().host() == request.host()) return absl::OkStatus();
  return check_no_running_vm(record);
}

// A guest that arrived on such a host could be stopped by its reboot. Until the grant, a host may
// still complete a migration, or take back an aborted one.
absl::Status check_maintenance(const HostView& host, const proto::VolumeRecord& record,
                               bool is_abort) {
  if (host.is_retiring && !is_abort && !has_guest_on(record, host.name)) {
    return absl::FailedPreconditionError(fmt::format(
        "host '{0}' is being removed; cancel that with `remora host undrain {0}`", host.name));
  }
  if (host.maintenance == proto::MAINTENANCE_STATE_NONE || has_guest_on(record, host.name) ||
      (is_abort && !host.has_grant())) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(fmt::format(
      "host '{0}' is in maintenance; end it with `remora host maintenance {0} --end`", host.name));
}

}  // namespace remora::placement
