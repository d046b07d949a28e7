#pragma once

#include "placement/commands/owner_removal.h"
#include "placement/commands/ownership_table.h"
#include "placement/control/reconciler.h"
#include "proto/attachments.pb.h"

namespace remora::placement {

// Attach and detach. The hosts check and execute them. `done` may run inside the call.
class AttachmentCommands {
 public:
  using DetachCallback = ResultCallback<proto::DetachVolumeResponse>;

  AttachmentCommands(Context context, Reconciler& reconciler)
      : context_(context), reconciler_(reconciler) {}

  void attach_volume(const proto::AttachVolumeRequest& request, const CommandLimits& limits,
                     AttachmentCallback done);
  // Succeeds if no guest is attached.
  void detach_volume(const proto::DetachVolumeRequest& request, const CommandLimits& limits,
                     DetachCallback done);
  void list_attachments(const proto::NamedVolumeRequest& request,
                        ResultCallback<proto::VolumeAttachments> done);

 private:
  void attach_on_host(const VersionedVolume& volume, const proto::AttachVolumeRequest& request,
                      CommandDeadline deadline, AttachmentCallback done);
  void detach_with_retries(const proto::DetachVolumeRequest& request,
                           const proto::VolumeRecord& record, OwnershipAction action,
                           CommandDeadline deadline, DetachCallback done);
  void attempt_detach(const proto::VolumeRecord& record, OwnershipAction action,
                      CommandDeadline deadline, DetachCallback done);
  void fence_owner(const proto::VolumeRecord& record, CommandDeadline deadline,
                   DetachCallback done);

  Context context_;
  Reconciler& reconciler_;
  Lifetime lifetime_;
};

}  // namespace remora::placement
