#include "placement/commands/attachment_commands.h"

#include "placement/commands/attachment_listing.h"
#include "placement/planning/planner.h"
#include "placement/state/continuation.h"

namespace remora::placement {
namespace {

// A takeover waits for unreachable members and for the previous owner's lease.
constexpr Duration kAttachTimeout = 30s;
constexpr Duration kHandoverTimeout = 15s;
// For calls whose failure the command can tolerate.
constexpr Duration kOptionalCallTimeout = 1s;
constexpr Duration kDetachRetryDelay = 100ms;

// Makes a request to `host` valid only until `deadline`, and only while the volume has the owner
// and the successor of `record`.
template <class Request>
Request bind_request(Context context, const std::string& host, Request request,
                     const proto::VolumeRecord& record, CommandDeadline deadline) {
  request.set_volume_id(record.id());
  *request.mutable_observed_ownership() = metadata::make_ownership(record);
  *request.mutable_deadline() = context.monitor.convert_deadline(host, deadline);
  return request;
}

void call_detach(Context context, const proto::VolumeRecord& record, CommandDeadline deadline,
                 Duration timeout, ResultCallback<proto::Empty> done) {
  const std::string& host = record.attachment().host();
  auto request = bind_request(context, host, proto::HostDetachRequest(), record, deadline);
  request.set_attachment_id(record.attachment().id());
  context.monitor.call_host(host, rpc::kHostDetach, request, timeout, std::move(done));
}

proto::VolumeRequest make_volume_request(const proto::VolumeRecord& record) {
  proto::VolumeRequest request;
  request.set_volume_id(record.id());
  return request;
}

// The client repeats an unavailable command, which is then decided from the new record.
template <class Request>
void request_ownership(Context context, const std::string& host,
                       const rpc::Method<Request, proto::AttachmentInfo>& method, Request request,
                       const proto::VolumeRecord& observed_record, CommandDeadline deadline,
                       Duration timeout, ResultCallback<proto::AttachmentInfo> done) {
  context.monitor.call_host(
      host, method, bind_request(context, host, std::move(request), observed_record, deadline),
      timeout, [done = std::move(done)](auto result) mutable {
        if (!absl::IsAborted(result.status())) return done(std::move(result));
        done(absl::UnavailableError(result.status().message()));
      });
}

// Until an internal attachment has opened its epoch, the guest that it displaces can write.
bool is_detached(const proto::VolumeRecord& record) {
  const bool is_takeover_running =
      record.has_attachment() && record.opened_epoch() < record.epoch();
  return !has_guest(record) && !is_takeover_running;
}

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

absl::Status make_not_attached_error(const proto::VolumeRecord& record) {
  return absl::FailedPreconditionError(fmt::format("volume '{}' is not attached", record.name()));
}

absl::Status check_no_running_vm(const proto::VolumeRecord& record) {
  const proto::Attachment& attachment = record.attachment();
  if (!attachment.has_vm()) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "volume '{}' is in use by the libvirt domain '{}' on host '{}'; stop or migrate the domain, "
      "or use --force if it no longer runs there",
      record.name(), attachment.vm().name(), attachment.host()));
}

absl::Status check_switchover(const proto::MigrateVolumeRequest& request,
                              const proto::VolumeRecord& record) {
  if (request.is_forced() || record.attachment().host() == request.host()) return absl::OkStatus();
  return check_no_running_vm(record);
}

bool has_guest_on(const proto::VolumeRecord& record, const std::string& host) {
  return (has_guest(record) && record.attachment().host() == host) ||
         record.successor().attachment().host() == host;
}

// A guest that arrived on such a host could be stopped by its reboot. Until the grant, a host may
// still complete a migration, or take back an aborted one.
absl::Status check_maintenance(const HostView& host, const proto::VolumeRecord& record,
                               bool is_abort) {
  if (host.maintenance == proto::MAINTENANCE_STATE_NONE || has_guest_on(record, host.name) ||
      (is_abort && !host.has_grant())) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(fmt::format(
      "host '{0}' is in maintenance; end it with `remora host maintenance {0} --end`", host.name));
}

}  // namespace

void read_settled_volume(Context context, const std::string& name,
                         ResultCallback<VersionedVolume> done) {
  auto await_switchover = [context](VersionedVolume volume, ResultCallback<VersionedVolume> done) {
    // The watch may have overtaken the read, and ended the note of a direct handover.
    const VersionedVolume* cached = context.catalog.find_volume(VolumeId(volume.record.id()));
    if (cached != nullptr && cached->revision > volume.revision) volume = *cached;
    const std::string host = context.catalog.get_destination(volume.record);
    if (!context.hosts.get_host(host).is_up) return done(std::move(volume));
    context.monitor.call_host(
        host, rpc::kAwaitSwitchover, make_volume_request(volume.record), kOptionalCallTimeout,
        [context, id = VolumeId(volume.record.id()), done = std::move(done)](const auto&) mutable {
          context.catalog.read_volume(id, std::move(done));
        });
  };
  context.catalog.read_volume(name, on_success(std::move(done), await_switchover));
}

absl::Status check_volume_id(const proto::VolumeRecord& record, uint64_t expected_id) {
  if (expected_id == 0 || expected_id == record.id()) return absl::OkStatus();
  return absl::NotFoundError(
      fmt::format("volume '{}' was deleted, and another volume has its name", record.name()));
}

void end_internal_attachment(Context context, const proto::VolumeRecord& record,
                             Callback<void()> done) {
  const proto::Attachment& attachment = record.attachment();
  if (!attachment.is_internal() || !context.hosts.get_host(attachment.host()).is_up) return done();
  call_detach(context, record, CommandDeadline(context.loop), kOptionalCallTimeout,
              [done = std::move(done)](const auto& /*result*/) mutable { done(); });
}

template <class Response>
ResultCallback<Response> AttachmentCommands::reread_before(VolumeId volume,
                                                           ResultCallback<Response> done) {
  return [this, volume, done = std::move(done)](absl::StatusOr<Response> result) mutable {
    context_.catalog.read_volume(volume, [result = std::move(result), done = std::move(done)](
                                             const auto&) mutable { done(std::move(result)); });
  };
}

void AttachmentCommands::attach_volume(const proto::AttachVolumeRequest& request,
                                       AttachmentCallback done) {
  auto attach = [this, request, deadline = CommandDeadline(context_.loop)](
                    const VersionedVolume& volume, AttachmentCallback done) {
    attach_on_host(volume, request, deadline, std::move(done));
  };
  auto read_volume = [this, request, attach](const HostView* /*host*/, AttachmentCallback done) {
    read_settled_volume(context_, request.name(), on_success(std::move(done), attach));
  };
  context_.monitor.refresh_host(request.host(), on_success(std::move(done), read_volume));
}

// Ending an internal attachment first only saves the takeover's wait for its lease.
void AttachmentCommands::attach_on_host(const VersionedVolume& volume,
                                        const proto::AttachVolumeRequest& request,
                                        CommandDeadline deadline, AttachmentCallback done) {
  const HostView& host = context_.hosts.get_host(request.host());
  absl::Status status = check_volume_id(volume.record, request.volume_id());
  status.Update(check_maintenance(host, volume.record, false));
  if (!status.ok()) return done(status);
  if (volume.record.is_importing() && request.transfer_id() == 0) {
    return done(
        absl::FailedPreconditionError(fmt::format("the import of volume '{}' has not finished; if "
                                                  "it was killed, detach and delete the volume",
                                                  request.name())));
  }
  const VolumeId id(volume.record.id());
  proto::HostAttachRequest attach;
  attach.set_transfer_id(request.transfer_id());
  attach.set_is_forced(request.is_forced());
  if (request.has_vm()) *attach.mutable_vm() = request.vm();
  done = reread_before(id, reconciler_.suspend_until_done(id, std::move(done)));
  end_internal_attachment(context_, volume.record,
                          [this, attach, deadline, host = request.host(), record = volume.record,
                           done = std::move(done)]() mutable {
                            request_ownership(context_, host, rpc::kHostAttach, attach, record,
                                              deadline, kAttachTimeout, std::move(done));
                          });
}

void AttachmentCommands::detach_volume(const proto::DetachVolumeRequest& request,
                                       EmptyCallback done) {
  auto detach = [this, request, deadline = CommandDeadline(context_.loop)](
                    const VersionedVolume& volume, EmptyCallback done) {
    const proto::VolumeRecord& record = volume.record;
    if (request.transfer_id() != 0 && request.transfer_id() != record.attachment().transfer_id()) {
      return done(proto::Empty());
    }
    if (!request.host().empty() && record.attachment().host() != request.host()) {
      return done(proto::Empty());
    }
    if (is_detached(record)) return done(proto::Empty());
    if (!request.is_forced() && !request.ignores_vm()) {
      if (absl::Status status = check_no_running_vm(record); !status.ok()) return done(status);
    }
    detach_with_retries(record, request.is_forced(), deadline, std::move(done));
  };
  read_settled_volume(context_, request.name(), on_success(std::move(done), detach));
}

// The client cannot repeat the command, because it might end a later attachment.
void AttachmentCommands::detach_with_retries(const proto::VolumeRecord& record, bool is_forced,
                                             CommandDeadline deadline, EmptyCallback done) {
  auto handle_result = [=, this,
                        done = std::move(done)](absl::StatusOr<proto::Empty> result) mutable {
    if (result.ok()) return done(std::move(result));
    auto retry = [=, this,
                  done = std::move(done)](const absl::StatusOr<VersionedVolume>& volume) mutable {
      if (volume.ok() && is_detached(volume->record)) return done(proto::Empty());
      if (!volume.ok() || !deadline.check().ok()) return done(result);
      if (volume->record.attachment().id() != record.attachment().id()) return done(result);
      detach_with_retries(volume->record, is_forced, deadline, std::move(done));
    };
    context_.loop.start_timer(
        context_.loop.get_time() + kDetachRetryDelay,
        lifetime_.guard([this, name = record.name(), retry = std::move(retry)]() mutable {
          read_settled_volume(context_, name, std::move(retry));
        }));
  };
  attempt_detach(record, is_forced, deadline,
                 reread_before<proto::Empty>(VolumeId(record.id()), std::move(handle_result)));
}

void AttachmentCommands::attempt_detach(const proto::VolumeRecord& record, bool is_forced,
                                        CommandDeadline deadline, EmptyCallback done) {
  if (!is_forced) return call_detach(context_, record, deadline, kHandoverTimeout, std::move(done));
  call_detach(context_, record, deadline, kOptionalCallTimeout,
              [this, record, deadline, done = std::move(done)](const auto& result) mutable {
                if (result.ok()) return done(result);
                fence_owner(record, deadline, std::move(done));
              });
}

// The guest is detached once the forced attachment is open. If that attachment does not end here,
// the reconciler ends it.
void AttachmentCommands::fence_owner(const proto::VolumeRecord& record, CommandDeadline deadline,
                                     EmptyCallback done) {
  const HostView* host = choose_internal_owner(record, context_.hosts);
  if (host == nullptr) {
    return done(absl::FailedPreconditionError(
        fmt::format("cannot fence host '{}': no other member of volume '{}' is up",
                    record.attachment().host(), record.name())));
  }
  const VolumeId id(record.id());
  auto detach = [this](const VersionedVolume& volume, EmptyCallback done) {
    end_internal_attachment(context_, volume.record,
                            [done = std::move(done)]() mutable { done(proto::Empty()); });
  };
  auto read_volume = [this, id, detach](const proto::AttachmentInfo& /*info*/, EmptyCallback done) {
    context_.catalog.read_volume(id, on_success(std::move(done), detach));
  };
  proto::HostAttachRequest request;
  request.set_is_forced(true);
  request.set_is_internal(true);
  request_ownership(context_, host->name, rpc::kHostAttach, request, record, deadline,
                    kAttachTimeout,
                    on_success(reconciler_.suspend_until_done(id, std::move(done)), read_volume));
}

void AttachmentCommands::prepare_migration(const proto::MigrateVolumeRequest& request,
                                           AttachmentCallback done) {
  migrate_from_cache(rpc::kHostPrepareMigration, request, std::move(done));
}

void AttachmentCommands::migrate_volume(const proto::MigrateVolumeRequest& request,
                                        AttachmentCallback done) {
  migrate_from_cache(rpc::kHostCommitMigration, request, std::move(done));
}

// The destination refuses a request from a stale record, so etcd is read only after a failure.
void AttachmentCommands::migrate_from_cache(const MigrationMethod& method,
                                            const proto::MigrateVolumeRequest& request,
                                            AttachmentCallback done) {
  const CommandDeadline deadline(context_.loop);
  const VersionedVolume* cached = context_.catalog.find_volume(request.name());
  const proto::VolumeRecord& record =
      cached != nullptr ? cached->record : proto::VolumeRecord::default_instance();
  const std::string& destination = context_.catalog.get_destination(record);
  const bool is_plausible = has_guest(record) && context_.monitor.is_registered(request.host()) &&
                            (destination.empty() ? record.attachment().host() != request.host()
                                                 : destination == request.host());
  // A preparation chooses a store from the host's report, and waits for a running switchover.
  const bool needs_refresh =
      method.id == rpc::kHostPrepareMigration.id &&
      (!destination.empty() || !context_.hosts.get_host(request.host()).is_up);
  if (!is_plausible || needs_refresh)
    return read_and_migrate(method, request, deadline, std::move(done));
  migrate_with_record(
      method, request, record, deadline,
      [this, method, request, deadline, done = std::move(done)](auto result) mutable {
        if (result.ok() || absl::IsDeadlineExceeded(result.status())) {
          return done(std::move(result));
        }
        read_and_migrate(method, request, deadline, std::move(done));
      });
}

void AttachmentCommands::read_and_migrate(const MigrationMethod& method,
                                          const proto::MigrateVolumeRequest& request,
                                          CommandDeadline deadline, AttachmentCallback done) {
  auto migrate = [this, method, request, deadline](const VersionedVolume& volume,
                                                   AttachmentCallback done) {
    if (!has_guest(volume.record)) return done(make_not_attached_error(volume.record));
    migrate_with_record(method, request, volume.record, deadline, std::move(done));
  };
  auto read_volume = [this, request, migrate](const HostView* /*host*/, AttachmentCallback done) {
    read_settled_volume(context_, request.name(), on_success(std::move(done), migrate));
  };
  context_.monitor.refresh_host(request.host(), on_success(std::move(done), read_volume));
}

void AttachmentCommands::migrate_with_record(const MigrationMethod& method,
                                             const proto::MigrateVolumeRequest& request,
                                             proto::VolumeRecord record, CommandDeadline deadline,
                                             AttachmentCallback done) {
  if (method.id == rpc::kHostCommitMigration.id) {
    if (absl::Status status = check_switchover(request, record); !status.ok()) return done(status);
  } else if (request.has_vm()) {
    *record.mutable_attachment()->mutable_vm() = request.vm();
  }
  call_destination(method, record, request.host(), false, deadline, std::move(done));
}

void AttachmentCommands::call_destination(const MigrationMethod& method,
                                          const proto::VolumeRecord& record,
                                          const std::string& host, bool is_abort,
                                          CommandDeadline deadline, AttachmentCallback done) {
  const HostView& view = context_.hosts.get_host(host);
  if (absl::Status status = check_maintenance(view, record, is_abort); !status.ok()) {
    return done(status);
  }
  proto::HostMigrationRequest request;
  *request.mutable_source_deadline() =
      context_.monitor.convert_deadline(record.attachment().host(), deadline);
  // A switchover leaves the new replica to the planner, which keeps its creation out of the pause.
  if (method.id == rpc::kHostPrepareMigration.id) {
    if (record.attachment().has_vm()) *request.mutable_vm() = record.attachment().vm();
    const VolumeLayout layout = context_.make_layout(record);
    if (const StoreView* store = choose_copy_store(layout, view, kAdmissionPercent)) {
      request.set_adds_replica(true);
      request.set_store_id(store->id.value());
      done = reserve_until_done(context_.hosts, host, store->id, layout.get_copy_bytes(),
                                std::move(done));
    }
    // The planner's reservation and migrate_volume() find the preparation in the cache.
    done = reread_before(VolumeId(record.id()), std::move(done));
  }
  if (method.id == rpc::kHostCommitMigration.id && !is_abort && !has_guest_on(record, host)) {
    *request.mutable_record() = record;
    done = [&catalog = context_.catalog, record, host,
            done = std::move(done)](auto result) mutable {
      if (result.ok()) catalog.add_direct_handover(record, host);
      done(std::move(result));
    };
  }
  request.set_is_abort(is_abort);
  request_ownership(context_, host, method, request, record, deadline, kHandoverTimeout,
                    std::move(done));
}

void AttachmentCommands::abort_migration(const proto::NamedVolumeRequest& request,
                                         EmptyCallback done) {
  auto abort = [this, deadline = CommandDeadline(context_.loop)](const VersionedVolume& volume,
                                                                 EmptyCallback done) {
    const proto::VolumeRecord& record = volume.record;
    if (!has_guest(record)) return done(make_not_attached_error(record));
    if (record.has_successor() && !record.successor().is_abort()) {
      return cancel_preparation(record, deadline, std::move(done));
    }
    return_to_source(record, deadline, std::move(done));
  };
  read_settled_volume(context_, request.name(), on_success(std::move(done), abort));
}

void AttachmentCommands::list_attachments(const proto::NamedVolumeRequest& request,
                                          ResultCallback<proto::VolumeAttachments> done) {
  auto describe = [this](const VersionedVolume& volume,
                         ResultCallback<proto::VolumeAttachments> done) {
    describe_attachments(context_, volume.record, std::move(done));
  };
  read_settled_volume(context_, request.name(), on_success(std::move(done), describe));
}

void AttachmentCommands::cancel_preparation(const proto::VolumeRecord& record,
                                            CommandDeadline deadline, EmptyCallback done) {
  auto resume = [this, record, deadline](const VersionedVolume& volume, EmptyCallback done) {
    resume_abort(record, volume.record, deadline, std::move(done));
  };
  context_.monitor.call_host(
      record.attachment().host(), rpc::kHostCancelMigration,
      bind_request(context_, record.attachment().host(), proto::HostCancelRequest(), record,
                   deadline),
      kHandoverTimeout,
      [this, name = record.name(), resume, done = std::move(done)](auto result) mutable {
        if (!absl::IsAborted(result.status())) return done(std::move(result));
        read_settled_volume(context_, name, on_success(std::move(done), resume));
      });
}

void AttachmentCommands::resume_abort(const proto::VolumeRecord& observed,
                                      const proto::VolumeRecord& current, CommandDeadline deadline,
                                      EmptyCallback done) {
  if (absl::Status status = deadline.check(); !status.ok()) return done(status);
  const uint64_t successor_id = observed.successor().attachment().id();
  if (!has_guest(current)) return done(make_not_attached_error(current));
  if (current.has_successor() && current.successor().attachment().id() != successor_id) {
    return done(
        absl::AbortedError(fmt::format("a migration of volume '{}' to host '{}' was prepared "
                                       "during the command, and is not aborted",
                                       current.name(), current.successor().attachment().host())));
  }
  if (current.attachment().id() == successor_id)
    return return_to_source(current, deadline, std::move(done));
  if (current.attachment().id() != observed.attachment().id()) {
    return done(absl::AbortedError(
        fmt::format("host '{}' became the owner of volume '{}' during the command",
                    current.attachment().host(), current.name())));
  }
  if (!current.has_successor()) return done(proto::Empty());
  // The source has restarted.
  if (current.epoch() != observed.epoch())
    return cancel_preparation(current, deadline, std::move(done));
  done(absl::AbortedError(
      fmt::format("the switchover of volume '{}' has begun, and the destination has not "
                  "recorded it yet; repeat the command, or use attach --force if that host is lost",
                  current.name())));
}

void AttachmentCommands::return_to_source(const proto::VolumeRecord& record,
                                          CommandDeadline deadline, EmptyCallback done) {
  if (!record.has_predecessor()) {
    return done(absl::FailedPreconditionError(
        fmt::format("volume '{}' has no migration to abort", record.name())));
  }
  call_destination(rpc::kHostCommitMigration, record, record.predecessor().attachment().host(),
                   true, deadline,
                   on_success(std::move(done), [](const proto::AttachmentInfo& /*info*/,
                                                  EmptyCallback done) { done(proto::Empty()); }));
}

}  // namespace remora::placement
