#include "placement/commands/attachment_commands.h"

#include "base/parallel.h"
#include "placement/commands/attachment_listing.h"
#include "placement/commands/source_fence.h"
#include "placement/planning/planner.h"
#include "placement/state/continuation.h"

namespace remora::placement {
namespace {

// A takeover waits for unreachable members and for the previous owner's lease.
constexpr Duration kAttachTimeout = 30s;
constexpr Duration kDetachRetryDelay = 100ms;
constexpr Duration kFenceProbeTimeout = 500ms;

void call_detach(Context context, const proto::VolumeRecord& record, CommandDeadline deadline,
                 Duration timeout, AttachmentCommands::DetachCallback done) {
  const std::string& host = record.attachment().host();
  auto request = bind_request(context, host, proto::HostDetachRequest(), record, deadline);
  request.set_attachment_id(record.attachment().id());
  context.monitor.call_host(host, rpc::kHostDetach, request, timeout,
                            on_success(std::move(done), [](const proto::Empty&, auto done) {
                              done(proto::DetachVolumeResponse());
                            }));
}

proto::DetachVolumeResponse make_kept_response(bool is_attachment_kept) {
  proto::DetachVolumeResponse response;
  response.set_is_attachment_kept(is_attachment_kept);
  return response;
}

// `done` receives true if a member shows that the owner has released to its prepared destination.
// An abort's destination cannot be made to take over, so its release does not count.
void find_prepared_release(Context context, proto::VolumeRecord record, Callback<void(bool)> done) {
  if (!record.has_successor() || record.successor().is_abort() || record.is_forced())
    return done(false);
  // A silent host would use up the command's time.
  auto& members = *record.mutable_members();
  const auto may_be_silent = [&](const proto::Member& member) {
    return member.host() == record.attachment().host() ||
           !context.hosts.get_host(member.host()).is_up;
  };
  members.erase(std::remove_if(members.begin(), members.end(), may_be_silent), members.end());
  find_member_report(
      context, record,
      [epoch = record.opened_epoch(),
       id = record.successor().attachment().id()](const proto::ReplicaReport& report) {
        return report.release().epoch() == epoch && report.release().successor_id() == id;
      },
      std::move(done));
}

// A destination that has lost its unrecorded epoch takes over only for a write or a command.
void finish_switchover(Context context, const proto::VolumeRecord& record, CommandDeadline deadline,
                       AttachmentCommands::DetachCallback done) {
  proto::HostMigrationRequest request;
  *request.mutable_source_deadline() =
      context.monitor.convert_deadline(record.attachment().host(), deadline);
  request_ownership(context, record.successor().attachment().host(), rpc::kHostSwitchOver, request,
                    record, deadline, kHandoverTimeout,
                    on_success(std::move(done), [](const proto::AttachmentInfo&, auto done) {
                      done(make_kept_response(true));
                    }));
}

}  // namespace

void end_internal_attachment(Context context, const proto::VolumeRecord& record,
                             Callback<void()> done) {
  const proto::Attachment& attachment = record.attachment();
  if (!attachment.is_internal() || !context.hosts.get_host(attachment.host()).is_up) return done();
  call_detach(context, record, CommandDeadline(context.loop), kOptionalCallTimeout,
              [done = std::move(done)](const auto& /*result*/) mutable { done(); });
}

void AttachmentCommands::attach_volume(const proto::AttachVolumeRequest& request,
                                       const CommandLimits& limits, AttachmentCallback done) {
  auto attach = [this, request, deadline = limits.deadline](const VersionedVolume& volume,
                                                            AttachmentCallback done) {
    attach_on_host(volume, request, deadline, std::move(done));
  };
  auto read_volume = [this, request, limits, attach](const HostView* /*host*/,
                                                     AttachmentCallback done) {
    read_permitted_volume(context_, request.name(), limits, on_success(std::move(done), attach));
  };
  context_.monitor.refresh_host(request.host(), on_success(std::move(done), read_volume));
}

// Ending an internal attachment first only saves the takeover's wait for its lease.
void AttachmentCommands::attach_on_host(const VersionedVolume& volume,
                                        const proto::AttachVolumeRequest& request,
                                        CommandDeadline deadline, AttachmentCallback done) {
  const HostView& host = context_.hosts.get_host(request.host());
  if (absl::Status status = check_attach(request, host, volume.record); !status.ok()) {
    return done(status);
  }
  const VolumeId id(volume.record.id());
  proto::HostAttachRequest attach;
  attach.set_transfer_id(request.transfer_id());
  attach.set_is_forced(request.is_forced());
  if (request.has_vm()) *attach.mutable_vm() = request.vm();
  done = context_.arrivals.track_until_done(host.name, request.name(), deadline, std::move(done));
  done = reread_before(context_, id, reconciler_.suspend_until_done(id, std::move(done)));
  end_internal_attachment(context_, volume.record,
                          [this, attach, deadline, host = request.host(), record = volume.record,
                           done = std::move(done)]() mutable {
                            request_ownership(context_, host, rpc::kHostAttach, attach, record,
                                              deadline, kAttachTimeout, std::move(done));
                          });
}

void AttachmentCommands::detach_volume(const proto::DetachVolumeRequest& request,
                                       const CommandLimits& limits, DetachCallback done) {
  auto detach = [this, request, deadline = limits.deadline](const VersionedVolume& volume,
                                                            DetachCallback done) {
    const auto action = choose_detach_action(request, volume.record,
                                             context_.catalog.get_destination(volume.record));
    if (!action.ok()) return done(action.status());
    if (*action == OwnershipAction::kNone)
      return done(make_kept_response(has_guest(volume.record)));
    if (*action == OwnershipAction::kCancelPreparation)
      return fence_destination(volume.record, deadline, std::move(done));
    if (request.is_forced() && request.host() == volume.record.attachment().host())
      return fence_unless_switched(volume.record, *action, deadline, std::move(done));
    detach_with_retries(volume.record, *action, deadline, std::move(done));
  };
  if (request.is_forced() && !request.host().empty()) {
    done = on_success(
        std::move(done),
        [this, request, limits](const proto::DetachVolumeResponse& response, DetachCallback done) {
          response.is_attachment_kept() ? fence_predecessor(request, limits, std::move(done))
                                        : done(response);
        });
  }
  read_permitted_volume(context_, request.name(), limits, on_success(std::move(done), detach));
}

// A destination serves before it is recorded, and the fence of its source must not end its epoch.
void AttachmentCommands::fence_unless_switched(const proto::VolumeRecord& record,
                                               OwnershipAction action, CommandDeadline deadline,
                                               DetachCallback done) {
  const std::string destination = context_.catalog.get_destination(record);
  if (destination == record.attachment().host() || !context_.hosts.get_host(destination).is_up)
    return detach_with_retries(record, action, deadline, std::move(done));
  auto check_destination = [=, this, done = std::move(done)](bool has_release) mutable {
    context_.monitor.call_host(
        destination, rpc::kGetHostReport, {}, kOptionalCallTimeout,
        [=, this, done = std::move(done)](const absl::StatusOr<proto::HostReport>& report) mutable {
          const auto has_later_epoch = [&](const proto::OwnedVolumeReport& owned) {
            return owned.volume_id() == record.id() && owned.epoch() > record.opened_epoch();
          };
          if (!report.ok()) return done(report.status());
          if (std::ranges::none_of(report->owned_volumes(), has_later_epoch)) {
            return has_release ? finish_switchover(context_, record, deadline, std::move(done))
                               : detach_with_retries(record, action, deadline, std::move(done));
          }
          done(absl::AbortedError(
              fmt::format("volume '{}' has switched over to host '{}', which has "
                          "not recorded that yet; repeat the command",
                          record.name(), destination)));
        });
  };
  find_prepared_release(context_, record, std::move(check_destination));
}

void AttachmentCommands::fence_predecessor(const proto::DetachVolumeRequest& request,
                                           const CommandLimits& limits, DetachCallback done) {
  auto fence = [this, host = request.host(), deadline = limits.deadline](
                   const VersionedVolume& volume, DetachCallback done) {
    const proto::VolumeRecord& record = volume.record;
    if (has_guest(record) && record.attachment().host() == host) {
      return done(absl::AbortedError(
          fmt::format("host '{}' became the owner during the command; repeat it", host)));
    }
    if (!has_guest(record) || record.predecessor().attachment().host() != host)
      return done(make_kept_response(true));
    fence_source(context_, record, deadline,
                 on_success(std::move(done), [](const proto::Empty&, DetachCallback done) {
                   done(make_kept_response(true));
                 }));
  };
  read_current_volume(context_, request.name(), on_success(std::move(done), fence));
}

// Only the source knows whether its prepared destination has switched over.
void AttachmentCommands::fence_destination(const proto::VolumeRecord& record,
                                           CommandDeadline deadline, DetachCallback done) {
  auto fence = [this, record, deadline](const VersionedVolume& volume, DetachCallback done) {
    const proto::VolumeRecord& current = volume.record;
    const uint64_t successor_id = record.successor().attachment().id();
    if (current.attachment().id() != successor_id &&
        (current.epoch() != record.epoch() ||
         current.successor().attachment().id() != successor_id)) {
      return done(absl::AbortedError(fmt::format(
          "the migration of volume '{}' changed during the command; repeat it", record.name())));
    }
    detach_with_retries(current, OwnershipAction::kReleaseOrFence, deadline, std::move(done));
  };
  const std::string& source = record.attachment().host();
  // The source also aborts a request that has expired, as any from before its restart has.
  auto read_unless_expired = [this, id = VolumeId(record.id()), fence,
                              expiry = context_.monitor.convert_deadline(source, deadline)](
                                 const proto::HostReport& report, DetachCallback done) {
    if (report.time().boot_count() != expiry.boot_count() ||
        report.time().clock_ns() >= expiry.clock_ns()) {
      return done(absl::AbortedError(
          "the migration's source has restarted or answered late; repeat the command"));
    }
    context_.catalog.read_volume(id, on_success(std::move(done), fence));
  };
  call_cancel(
      context_, record, deadline,
      [this, source, read_unless_expired, done = std::move(done)](const auto& result) mutable {
        if (result.ok()) return done(make_kept_response(true));
        if (!absl::IsAborted(result.status())) return done(result.status());
        context_.monitor.call_host(source, rpc::kGetHostReport, {}, kOptionalCallTimeout,
                                   on_success(std::move(done), read_unless_expired));
      });
}

// The client cannot repeat the command, because it might end a later attachment.
void AttachmentCommands::detach_with_retries(const proto::VolumeRecord& record,
                                             OwnershipAction action, CommandDeadline deadline,
                                             DetachCallback done) {
  auto handle_result = [=, this, done = std::move(done)](
                           absl::StatusOr<proto::DetachVolumeResponse> result) mutable {
    if (result.ok()) return done(std::move(result));
    auto retry = [=, this,
                  done = std::move(done)](const absl::StatusOr<VersionedVolume>& volume) mutable {
      if (volume.ok() && is_detached_from_guests(volume->record))
        return done(proto::DetachVolumeResponse());
      if (!volume.ok() || !deadline.check().ok()) return done(result);
      if (volume->record.attachment().id() != record.attachment().id()) return done(result);
      detach_with_retries(volume->record, action, deadline, std::move(done));
    };
    context_.loop.start_timer(
        context_.loop.get_time() + kDetachRetryDelay,
        lifetime_.guard([this, name = record.name(), retry = std::move(retry)]() mutable {
          read_current_volume(context_, name, std::move(retry));
        }));
  };
  attempt_detach(record, action, deadline,
                 reread_before<proto::DetachVolumeResponse>(context_, VolumeId(record.id()),
                                                            std::move(handle_result)));
}

void AttachmentCommands::attempt_detach(const proto::VolumeRecord& record, OwnershipAction action,
                                        CommandDeadline deadline, DetachCallback done) {
  if (action == OwnershipAction::kRelease)
    return call_detach(context_, record, deadline, kHandoverTimeout, std::move(done));
  call_detach(context_, record, deadline, kOptionalCallTimeout,
              [this, record, deadline, done = std::move(done)](const auto& result) mutable {
                if (result.ok()) return done(result);
                fence_owner(record, deadline, std::move(done));
              });
}

// The call makes each host read the record, which shows whether it can reach etcd.
void AttachmentCommands::fence_owner(const proto::VolumeRecord& record, CommandDeadline deadline,
                                     DetachCallback done) {
  const auto failure_counts = std::make_shared<AttemptCounts>();
  proto::VolumeRequest request;
  request.set_volume_id(record.id());
  const auto probe_host = [&](const proto::Member& member, const auto& finish) {
    const std::string& host = member.host();
    if (host == record.attachment().host() || !context_.hosts.get_host(host).is_up) return finish();
    context_.monitor.call_host(host, rpc::kAwaitSwitchover, request, kFenceProbeTimeout,
                               [failure_counts, host, finish](const auto& result) {
                                 if (!result.ok()) ++(*failure_counts)[host];
                                 finish();
                               });
  };
  run_in_parallel(record.members(), probe_host, [=, this, done = std::move(done)]() mutable {
    fence_from_host(choose_internal_owner(record, context_.hosts, *failure_counts), record,
                    deadline, std::move(done));
  });
}

// The guest is detached once the forced attachment is open. If that attachment does not end here,
// the reconciler ends it.
void AttachmentCommands::fence_from_host(const HostView* host, const proto::VolumeRecord& record,
                                         CommandDeadline deadline, DetachCallback done) {
  if (host == nullptr) {
    return done(absl::FailedPreconditionError(
        fmt::format("cannot fence host '{}': no other member of volume '{}' is up",
                    record.attachment().host(), record.name())));
  }
  const VolumeId id(record.id());
  auto detach = [this](const VersionedVolume& volume, DetachCallback done) {
    end_internal_attachment(context_, volume.record, [done = std::move(done)]() mutable {
      done(proto::DetachVolumeResponse());
    });
  };
  auto read_volume = [this, id, detach](const proto::AttachmentInfo& /*info*/,
                                        DetachCallback done) {
    context_.catalog.read_volume(id, on_success(std::move(done), detach));
  };
  proto::HostAttachRequest request;
  request.set_is_forced(true);
  request.set_is_internal(true);
  request_ownership(context_, host->name, rpc::kHostAttach, request, record, deadline,
                    kAttachTimeout,
                    on_success(reconciler_.suspend_until_done(id, std::move(done)), read_volume));
}

void AttachmentCommands::list_attachments(const proto::NamedVolumeRequest& request,
                                          ResultCallback<proto::VolumeAttachments> done) {
  auto describe = [this](const VersionedVolume& volume,
                         ResultCallback<proto::VolumeAttachments> done) {
    describe_attachments(context_, volume.record, std::move(done));
  };
  read_current_volume(context_, request.name(), on_success(std::move(done), describe));
}

}  // namespace remora::placement
