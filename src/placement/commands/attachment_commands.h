#pragma once

#include <string>

#include "placement/control/context.h"
#include "placement/control/reconciler.h"
#include "proto/admin.pb.h"
#include "proto/attachments.pb.h"

namespace remora::placement {

// Reads a volume's record for a command. A destination answers a migration before it updates the
// record, so if the record has a successor, this first waits for any switchover that has begun.
void read_settled_volume(Context context, const std::string& name,
                         ResultCallback<VersionedVolume> done);

// Fails with kNotFound unless `expected_id` is zero or the id in `record`.
absl::Status check_volume_id(const proto::VolumeRecord& record, uint64_t expected_id);

// Asks the host of an internal attachment to end it, and calls `done` whatever the outcome. Does
// nothing unless `record` has an internal attachment on a host that is up.
void end_internal_attachment(Context context, const proto::VolumeRecord& record,
                             Callback<void()> done);

// The commands that change a volume's owner. The hosts check and execute them. `done` may run
// inside the call.
class AttachmentCommands {
 public:
  using AttachmentCallback = ResultCallback<proto::AttachmentInfo>;
  using EmptyCallback = ResultCallback<proto::Empty>;

  AttachmentCommands(Context context, Reconciler& reconciler)
      : context_(context), reconciler_(reconciler) {}

  void attach_volume(const proto::AttachVolumeRequest& request, AttachmentCallback done);
  // Succeeds if no guest is attached.
  void detach_volume(const proto::DetachVolumeRequest& request, EmptyCallback done);
  void prepare_migration(const proto::MigrateVolumeRequest& request, AttachmentCallback done);
  // Runs inside the guest's pause, so it reads etcd only if the caches contradict the request or
  // the destination refuses it.
  void migrate_volume(const proto::MigrateVolumeRequest& request, AttachmentCallback done);
  void abort_migration(const proto::NamedVolumeRequest& request, EmptyCallback done);
  void list_attachments(const proto::NamedVolumeRequest& request,
                        ResultCallback<proto::VolumeAttachments> done);

 private:
  using MigrationMethod = rpc::Method<proto::HostMigrationRequest, proto::AttachmentInfo>;

  void attach_on_host(const VersionedVolume& volume, const proto::AttachVolumeRequest& request,
                      CommandDeadline deadline, AttachmentCallback done);
  void detach_with_retries(const proto::VolumeRecord& record, bool is_forced,
                           CommandDeadline deadline, EmptyCallback done);
  void attempt_detach(const proto::VolumeRecord& record, bool is_forced, CommandDeadline deadline,
                      EmptyCallback done);
  void fence_owner(const proto::VolumeRecord& record, CommandDeadline deadline, EmptyCallback done);
  void migrate_from_cache(const MigrationMethod& method, const proto::MigrateVolumeRequest& request,
                          AttachmentCallback done);
  void migrate_with_record(const MigrationMethod& method,
                           const proto::MigrateVolumeRequest& request, proto::VolumeRecord record,
                           CommandDeadline deadline, AttachmentCallback done);
  void read_and_migrate(const MigrationMethod& method, const proto::MigrateVolumeRequest& request,
                        CommandDeadline deadline, AttachmentCallback done);
  void call_destination(const MigrationMethod& method, const proto::VolumeRecord& record,
                        const std::string& host, bool is_abort, CommandDeadline deadline,
                        AttachmentCallback done);
  void cancel_preparation(const proto::VolumeRecord& record, CommandDeadline deadline,
                          EmptyCallback done);
  // The owner has refused to cancel the preparation in `observed`.
  void resume_abort(const proto::VolumeRecord& observed, const proto::VolumeRecord& current,
                    CommandDeadline deadline, EmptyCallback done);
  void return_to_source(const proto::VolumeRecord& record, CommandDeadline deadline,
                        EmptyCallback done);
  // Returns a callback that brings the cached record up to date, then calls `done`.
  template <class Response>
  ResultCallback<Response> reread_before(VolumeId volume, ResultCallback<Response> done);

  Context context_;
  Reconciler& reconciler_;
  Lifetime lifetime_;
};

}  // namespace remora::placement
