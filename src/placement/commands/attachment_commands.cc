#include "placement/commands/attachment_commands.h"

#include "placement/commands/attachment_listing.h"
#include "placement/commands/volume_fence.h"
#include "placement/state/continuation.h"

namespace remora::placement {
namespace {

constexpr Duration kDetachRetryDelay = 100ms;

// Programs ask for the sockets of an attachment by repeating the attach, which must work while etcd
// refuses writes.
TokenUse choose_token_use(const proto::AttachVolumeRequest& request,
                          const proto::VolumeRecord& record) {
  const proto::Attachment& attachment = record.attachment();
  const bool is_repetition = !request.is_forced() && has_guest(record) &&
                             attachment.host() == request.host() &&
                             (!request.has_vm() || request.vm().uuid() == attachment.vm().uuid());
  return is_repetition ? TokenUse::kOmitted : TokenUse::kRequired;
}

}  // namespace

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
  end_internal_attachment(
      context_, volume.record,
      [this, attach, deadline, host = request.host(), record = volume.record,
       token_use = choose_token_use(request, volume.record), done = std::move(done)]() mutable {
        request_ownership(context_, host, rpc::kHostAttach, attach, record, deadline, token_use,
                          kAttachTimeout, std::move(done));
      });
}

void AttachmentCommands::detach_volume(const proto::DetachVolumeRequest& request,
                                       const CommandLimits& limits, DetachCallback done) {
  if (request.is_forced() && !request.host().empty())
    return fence_volume(context_, reconciler_, lifetime_, request, limits, std::move(done));
  auto detach = [this, request, deadline = limits.deadline](const VersionedVolume& volume,
                                                            DetachCallback done) {
    const auto action = choose_detach_action(request, volume.record);
    if (!action.ok()) return done(action.status());
    if (*action != OwnershipAction::kNone)
      return detach_with_retries(request, volume.record, *action, deadline, std::move(done));
    proto::DetachVolumeResponse response;
    response.set_is_attachment_kept(has_guest(volume.record));
    done(response);
  };
  read_permitted_volume(context_, request.name(), limits, on_success(std::move(done), detach));
}

// The client cannot repeat the command, because it might end a later attachment.
void AttachmentCommands::detach_with_retries(const proto::DetachVolumeRequest& request,
                                             const proto::VolumeRecord& record,
                                             OwnershipAction action, CommandDeadline deadline,
                                             DetachCallback done) {
  auto handle_result = [=, this, done = std::move(done)](
                           absl::StatusOr<proto::DetachVolumeResponse> result) mutable {
    if (result.ok()) return done(std::move(result));
    auto retry = [=, this,
                  done = std::move(done)](const absl::StatusOr<VersionedVolume>& volume) mutable {
      if (volume.ok() && is_detached_from_guests(volume->record))
        return done(proto::DetachVolumeResponse());
      if (!volume.ok() || !deadline.check().ok()) {
        const std::string reason = reconciler_.get_wait_reason(VolumeId(record.id()));
        const absl::Status& error = result.status();
        return done(
            reason.empty()
                ? error
                : set_message(error, fmt::format("{}; {}", std::string(error.message()), reason)));
      }
      if (volume->record.attachment().id() != record.attachment().id()) return done(result);
      // A libvirt domain may have started on the attachment.
      const absl::Status status = choose_detach_action(request, volume->record).status();
      if (!status.ok() && volume->record.attachment().has_vm()) return done(status);
      detach_with_retries(request, volume->record, action, deadline, std::move(done));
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
  const bool is_forced = action != OwnershipAction::kRelease;
  call_detach(context_, record, deadline, is_forced ? kOptionalCallTimeout : kHandoverTimeout,
              [=, this, done = std::move(done)](const auto& result) mutable {
                if (result.ok()) return done(proto::DetachVolumeResponse());
                is_forced ? fence_owner(record, deadline, std::move(done)) : done(result.status());
              });
}

// The guest is detached once the forced attachment is open. If that attachment does not end here,
// the reconciler ends it.
void AttachmentCommands::fence_owner(const proto::VolumeRecord& record, CommandDeadline deadline,
                                     DetachCallback done) {
  const VolumeId id(record.id());
  auto detach = [this](const VersionedVolume& volume, DetachCallback done) {
    end_internal_attachment(context_, volume.record, [done = std::move(done)]() mutable {
      done(proto::DetachVolumeResponse());
    });
  };
  take_over_internally(
      context_, record, {}, deadline,
      [this, id, detach, done = reconciler_.suspend_until_done(id, std::move(done))](
          const absl::Status& status) mutable {
        if (!status.ok()) return done(status);
        context_.catalog.read_volume(id, on_success(std::move(done), detach));
      });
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
