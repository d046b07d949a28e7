#pragma once

#include "placement/commands/ownership_calls.h"
#include "placement/commands/ownership_table.h"

namespace remora::placement {

// A migration's preparation, switchover and abort. The hosts check and execute them. `done` may run
// inside the call.
class MigrationCommands {
 public:
  explicit MigrationCommands(Context context) : context_(context) {}

  void prepare_migration(const proto::MigrateVolumeRequest& request, const CommandLimits& limits,
                         AttachmentCallback done);
  // Runs inside the guest's pause, so it reads etcd only if the caches contradict the request or
  // the destination refuses it.
  void migrate_volume(const proto::MigrateVolumeRequest& request, const CommandLimits& limits,
                      AttachmentCallback done);
  void abort_migration(const proto::NamedVolumeRequest& request, const CommandLimits& limits,
                       EmptyCallback done);

 private:
  enum class Attempt : uint8_t { kFirst, kRetry };

  void migrate_from_cache(OwnershipCommand command, const proto::MigrateVolumeRequest& request,
                          const CommandLimits& limits, AttachmentCallback done);
  void read_and_migrate(OwnershipCommand command, const proto::MigrateVolumeRequest& request,
                        const CommandLimits& limits, Attempt attempt, AttachmentCallback done);
  void migrate_with_record(OwnershipCommand command, const proto::MigrateVolumeRequest& request,
                           proto::VolumeRecord record, const CommandLimits& limits, Attempt attempt,
                           AttachmentCallback done);
  void call_destination(OwnershipAction action, const proto::VolumeRecord& record,
                        const std::string& host, CommandDeadline deadline, Attempt attempt,
                        AttachmentCallback done);
  void run_abort_action(const absl::StatusOr<OwnershipAction>& action,
                        const proto::VolumeRecord& record, CommandDeadline deadline,
                        EmptyCallback done);
  void cancel_preparation(const proto::VolumeRecord& record, CommandDeadline deadline,
                          EmptyCallback done);

  Context context_;
};

}  // namespace remora::placement
