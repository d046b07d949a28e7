#include "placement/commands/attachment_commands.h"

#include "placement/commands/attachment_listing.h"
#include "placement/planning/planner.h"
#include "placement/state/continuation.h"

namespace remora::placement {
namespace {

// A takeover waits for unreachable members and for the previous owner's lease.
constexpr Duration kAttachTimeout = 30s;
constexpr Duration kDetachRetryDelay = 100ms;

void call_detach(Context context, const proto::VolumeRecord& record, CommandDeadline deadline,
                 Duration timeout, ResultCallback<proto::Empty> done) {
  const std::string& host = record.attachment().host();
  auto request = bind_request(context, host, proto::HostDetachRequest(), record, deadline);
  request.set_attachment_id(record.attachment().id());
  context.monitor.call_host(host, rpc::kHostDetach, request, timeout, std::move(done));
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
                                       AttachmentCallback done) {
  auto attach = [this, request, deadline = CommandDeadline(context_.loop)](
                    const VersionedVolume& volume, AttachmentCallback done) {
    attach_on_host(volume, request, deadline, std::move(done));
  };
  auto read_volume = [this, request, attach](const HostView* /*host*/, AttachmentCallback done) {
    read_current_volume(context_, request.name(), on_success(std::move(done), attach));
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
  done = reread_before(context_, id, reconciler_.suspend_until_done(id, std::move(done)));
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
    const auto action = choose_detach_action(request, volume.record);
    if (!action.ok()) return done(action.status());
    if (*action == OwnershipAction::kNone) return done(proto::Empty());
    detach_with_retries(volume.record, *action, deadline, std::move(done));
  };
  read_current_volume(context_, request.name(), on_success(std::move(done), detach));
}

// The client cannot repeat the command, because it might end a later attachment.
void AttachmentCommands::detach_with_retries(const proto::VolumeRecord& record,
                                             OwnershipAction action, CommandDeadline deadline,
                                             EmptyCallback done) {
  auto handle_result = [=, this,
                        done = std::move(done)](absl::StatusOr<proto::Empty> result) mutable {
    if (result.ok()) return done(std::move(result));
    auto retry = [=, this,
                  done = std::move(done)](const absl::StatusOr<VersionedVolume>& volume) mutable {
      if (volume.ok() && get_ownership_state(volume->record) == OwnershipState::kDetached)
        return done(proto::Empty());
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
  attempt_detach(
      record, action, deadline,
      reread_before<proto::Empty>(context_, VolumeId(record.id()), std::move(handle_result)));
}

void AttachmentCommands::attempt_detach(const proto::VolumeRecord& record, OwnershipAction action,
                                        CommandDeadline deadline, EmptyCallback done) {
  if (action == OwnershipAction::kRelease)
    return call_detach(context_, record, deadline, kHandoverTimeout, std::move(done));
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

void AttachmentCommands::list_attachments(const proto::NamedVolumeRequest& request,
                                          ResultCallback<proto::VolumeAttachments> done) {
  auto describe = [this](const VersionedVolume& volume,
                         ResultCallback<proto::VolumeAttachments> done) {
    describe_attachments(context_, volume.record, std::move(done));
  };
  read_current_volume(context_, request.name(), on_success(std::move(done), describe));
}

}  // namespace remora::placement
