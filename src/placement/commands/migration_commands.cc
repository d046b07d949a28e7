#include "placement/commands/migration_commands.h"

#include "placement/commands/attachment_listing.h"
#include "placement/planning/planner.h"
#include "placement/state/continuation.h"

namespace remora::placement {
namespace {

using enum OwnershipAction;

// Covers the source's wait for its successor, and its takeover.
constexpr Duration kOutcomeTimeout = 4s;

// Reserves `byte_count` in `store` until the returned callback runs. That callback calls `done`.
ResultCallback<proto::AttachmentInfo> reserve_until_done(
    HostTable& hosts, const std::string& host, StoreId store, uint64_t byte_count,
    ResultCallback<proto::AttachmentInfo> done) {
  hosts.update_host(host, [&](HostView& view) { view.preparing_bytes[store] += byte_count; });
  return [&hosts, host, store, byte_count, done = std::move(done)](auto result) mutable {
    hosts.update_host(host, [&](HostView& view) { view.preparing_bytes[store] -= byte_count; });
    done(std::move(result));
  };
}

// The destination may have accepted the volume before its call failed. So a failure is reported
// only once the source knows the outcome, and the record shows it.
ResultCallback<proto::AttachmentInfo> await_direct_outcome(
    Context context, const proto::VolumeRecord& record, const std::string& host,
    ResultCallback<proto::AttachmentInfo> done) {
  return [=, done = std::move(done)](absl::StatusOr<proto::AttachmentInfo> result) mutable {
    if (result.ok()) {
      context.catalog.add_direct_handover(VolumeId(record.id()), record.epoch(), host);
      return done(std::move(result));
    }
    proto::VolumeRequest request;
    request.set_volume_id(record.id());
    context.monitor.call_host(
        record.attachment().host(), rpc::kAwaitSwitchover, request, kOutcomeTimeout,
        [=, status = result.status(), done = std::move(done)](const auto& outcome) mutable {
          if (outcome.ok()) return done(status);
          done(set_message(status,
                           fmt::format("{}; volume '{}' may be on host '{}' or '{}', and `volume "
                                       "show` names both until that "
                                       "is decided",
                                       std::string(status.message()), record.name(),
                                       record.attachment().host(), host)));
        });
  };
}

}  // namespace

void MigrationCommands::prepare_migration(const proto::MigrateVolumeRequest& request,
                                          const CommandLimits& limits, AttachmentCallback done) {
  migrate_from_cache(OwnershipCommand::kPrepare, request, limits, std::move(done));
}

void MigrationCommands::migrate_volume(const proto::MigrateVolumeRequest& request,
                                       const CommandLimits& limits, AttachmentCallback done) {
  migrate_from_cache(OwnershipCommand::kMigrate, request, limits, std::move(done));
}

// The destination refuses a request from a stale record, so etcd is read only after a failure.
void MigrationCommands::migrate_from_cache(OwnershipCommand command,
                                           const proto::MigrateVolumeRequest& request,
                                           const CommandLimits& limits, AttachmentCallback done) {
  const VersionedVolume* cached = context_.catalog.find_volume(request.name());
  const proto::VolumeRecord& record =
      cached != nullptr ? cached->record : proto::VolumeRecord::default_instance();
  const std::string& destination = context_.catalog.get_destination(record);
  // A preparation for another host may have been abandoned. If not, the source refuses.
  const bool has_direct_successor = destination != record.successor().attachment().host();
  const bool is_plausible =
      has_guest(record) && context_.monitor.is_registered(request.host()) &&
      (destination == request.host() ||
       (!has_direct_successor && record.attachment().host() != request.host()));
  // A preparation chooses a store from the host's report, and waits for a running switchover.
  const bool needs_refresh =
      command == OwnershipCommand::kPrepare &&
      (!destination.empty() || !context_.hosts.get_host(request.host()).is_up);
  if (!is_plausible || needs_refresh)
    return read_and_migrate(command, request, limits, Attempt::kFirst, std::move(done));
  migrate_with_record(
      command, request, record, limits, Attempt::kFirst,
      [this, command, request, limits, done = std::move(done)](auto result) mutable {
        if (result.ok() || absl::IsDeadlineExceeded(result.status())) {
          return done(std::move(result));
        }
        // The destination may act on the first request until the deadline, whatever the second
        // gets.
        auto keep_outcome = [is_unknown = rpc::has_unknown_outcome(result.status()),
                             done = report_unknown_outcome(std::move(done))](
                                absl::StatusOr<proto::AttachmentInfo> retried) mutable {
          if (is_unknown && !retried.ok())
            retried = set_outcome(retried.status(), ErrorOutcome::kUnknown);
          done(std::move(retried));
        };
        read_and_migrate(command, request, limits, Attempt::kRetry, std::move(keep_outcome));
      });
}

void MigrationCommands::read_and_migrate(OwnershipCommand command,
                                         const proto::MigrateVolumeRequest& request,
                                         const CommandLimits& limits, Attempt attempt,
                                         AttachmentCallback done) {
  auto migrate = [this, command, request, limits, attempt](const VersionedVolume& volume,
                                                           AttachmentCallback done) {
    migrate_with_record(command, request, volume.record, limits, attempt, std::move(done));
  };
  auto read_volume = [this, request, migrate](const HostView* /*host*/, AttachmentCallback done) {
    read_current_volume(context_, request.name(), on_success(std::move(done), migrate));
  };
  context_.monitor.refresh_host(request.host(), on_success(std::move(done), read_volume));
}

void MigrationCommands::migrate_with_record(OwnershipCommand command,
                                            const proto::MigrateVolumeRequest& request,
                                            proto::VolumeRecord record, const CommandLimits& limits,
                                            Attempt attempt, AttachmentCallback done) {
  if (absl::Status status = limits.check_permission(record); !status.ok()) return done(status);
  const auto action = choose_action(command, record);
  if (!action.ok()) return done(action.status());
  if (*action == kSwitchOver) {
    if (absl::Status status = check_switchover(request, record); !status.ok()) return done(status);
  } else if (request.has_vm()) {
    *record.mutable_attachment()->mutable_vm() = request.vm();
  } else if (record.attachment().has_vm()) {
    record.mutable_attachment()->mutable_vm()->clear_is_incoming();  // The destination inherits it.
  }
  auto call = [this, action = *action, attempt, record, host = request.host(),
               deadline = limits.deadline,
               done = std::move(done)](const absl::Status& status) mutable {
    status.ok() ? call_destination(action, record, host, deadline, attempt, std::move(done))
                : done(status);
  };
  if (*action != kPrepareDestination || has_guest_on(record, request.host()))
    return call(absl::OkStatus());
  check_destination_has_no_domain(context_, record, std::move(call));
}

void MigrationCommands::call_destination(OwnershipAction action, const proto::VolumeRecord& record,
                                         const std::string& host, CommandDeadline deadline,
                                         Attempt attempt, AttachmentCallback done) {
  const bool is_abort = action == kReturnToSource;
  const HostView& view = context_.hosts.get_host(host);
  if (absl::Status status = check_maintenance(view, record, is_abort); !status.ok()) {
    return done(status);
  }
  done = context_.arrivals.track_until_done(host, record.name(), deadline, std::move(done));
  proto::HostMigrationRequest request;
  *request.mutable_source_deadline() =
      context_.monitor.convert_deadline(record.attachment().host(), deadline);
  // A switchover leaves the new replica to the planner, which keeps its creation out of the pause.
  if (action == kPrepareDestination) {
    if (record.attachment().has_vm()) *request.mutable_vm() = record.attachment().vm();
    const VolumeLayout layout = context_.make_layout(record);
    const StoreView* store = choose_copy_store(layout, view, kAdmissionPercent);
    // The destination would promote its listed member, whichever store the request names.
    const MemberView* listed = layout.find_member_on(view);
    if (store != nullptr && (listed == nullptr || view.find_store(*listed->entry) == store)) {
      request.set_adds_replica(true);
      request.set_store_id(store->id.value());
      done = reserve_until_done(context_.hosts, host, store->id, layout.get_copy_bytes(),
                                std::move(done));
    }
    // The planner's reservation and migrate_volume() find the preparation in the cache.
    done = reread_before(context_, VolumeId(record.id()), std::move(done));
  }
  if (action == kSwitchOver && !has_guest_on(record, host)) {
    *request.mutable_record() = record;
    done = await_direct_outcome(context_, record, host, std::move(done));
  }
  request.set_is_abort(is_abort);
  if (is_abort) request.set_predecessor_id(record.predecessor().attachment().id());
  const auto& method =
      action == kPrepareDestination ? rpc::kHostPrepareMigration : rpc::kHostSwitchOver;
  // A switchover's pause does not include etcd. A destination that has to claim the volume from a
  // failed source refuses the first attempt.
  const bool needs_token =
      action != kSwitchOver ||
      (attempt == Attempt::kRetry && record.successor().attachment().host() == host);
  request_ownership(context_, host, method, request, record, deadline,
                    needs_token ? TokenUse::kRequired : TokenUse::kOmitted, kHandoverTimeout,
                    std::move(done));
}

void MigrationCommands::abort_migration(const proto::NamedVolumeRequest& request,
                                        const CommandLimits& limits, EmptyCallback done) {
  auto abort = [this, id = request.attachment_id(), deadline = limits.deadline](
                   const VersionedVolume& volume, EmptyCallback done) {
    if (!matches_attachment_id(volume.record, id)) return done(proto::Empty());
    // The record then describes an earlier migration than the one to abort.
    if (context_.catalog.get_destination(volume.record) !=
        volume.record.successor().attachment().host()) {
      return done(make_unrecorded_switchover_error(volume.record));
    }
    check_abort_affects_no_domain(context_, volume.record,
                                  [this, record = volume.record, deadline,
                                   done = std::move(done)](const absl::Status& status) mutable {
                                    if (!status.ok()) return done(status);
                                    run_abort_action(
                                        choose_action(OwnershipCommand::kAbort, record), record,
                                        deadline, std::move(done));
                                  });
  };
  read_permitted_volume(context_, request.name(), limits, on_success(std::move(done), abort));
}

void MigrationCommands::run_abort_action(const absl::StatusOr<OwnershipAction>& action,
                                         const proto::VolumeRecord& record,
                                         CommandDeadline deadline, EmptyCallback done) {
  if (!action.ok()) return done(action.status());
  if (*action == kNone) return done(proto::Empty());
  if (*action == kCancelPreparation) return cancel_preparation(record, deadline, std::move(done));
  call_destination(*action, record, record.predecessor().attachment().host(), deadline,
                   Attempt::kFirst,
                   on_success(std::move(done), [](const proto::AttachmentInfo& /*info*/,
                                                  EmptyCallback done) { done(proto::Empty()); }));
}

void MigrationCommands::cancel_preparation(const proto::VolumeRecord& record,
                                           CommandDeadline deadline, EmptyCallback done) {
  auto resume = [this, record, deadline](const VersionedVolume& volume, EmptyCallback done) {
    if (absl::Status status = deadline.check(); !status.ok()) return done(status);
    run_abort_action(choose_resumed_abort_action(record, volume.record), volume.record, deadline,
                     std::move(done));
  };
  call_cancel(context_, record, deadline,
              [this, name = record.name(), resume, done = std::move(done)](auto result) mutable {
                if (!absl::IsAborted(result.status())) return done(std::move(result));
                read_current_volume(context_, name, on_success(std::move(done), resume));
              });
}

}  // namespace remora::placement
