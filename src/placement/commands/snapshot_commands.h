#pragma once

#include <set>

#include "placement/commands/ownership_calls.h"
#include "placement/commands/snapshot_queue.h"
#include "proto/snapshots.pb.h"

namespace remora::placement {

// The `snapshot` commands and `volume rollback`. `done` may run inside the call.
class SnapshotCommands {
 public:
  using ListCallback = ResultCallback<proto::SnapshotList>;
  using ProgressCallback = ResultCallback<proto::RollbackProgress>;

  explicit SnapshotCommands(Context context) : context_(context) {}

  void create_snapshots(const proto::CreateSnapshotsRequest& request, const CommandLimits& limits,
                        ListCallback done);
  void list_snapshots(const proto::ListSnapshotsRequest& request, ListCallback done);
  void delete_snapshot(const proto::SnapshotRequest& request, const CommandLimits& limits,
                       EmptyCallback done);
  void attach_snapshot(const proto::SnapshotRequest& request, const CommandLimits& limits,
                       AttachmentCallback done);
  // Also succeeds while the host is down.
  void detach_snapshot(const proto::SnapshotRequest& request, const CommandLimits& limits,
                       EmptyCallback done);
  // The volume is attached for the request's transfer.
  void roll_back_volume(const proto::SnapshotRequest& request, const CommandLimits& limits,
                        ProgressCallback done);

 private:
  // A rollback whose snapshot the owner is still verifying, so that the record does not name it
  // yet.
  struct PendingRollback {
    uint64_t volume_id;
    uint64_t transfer_id;
    uint64_t snapshot_id;
    auto operator<=>(const PendingRollback&) const = default;
  };

  // Is idempotent, and edits only the record's snapshots.
  using Change = std::function<absl::Status(proto::VolumeRecord&)>;
  using VolumeCallback = ResultCallback<VersionedVolume>;

  // Calls start(done) once the queue admits a command that swaps each record `swap_count` times.
  template <class Result, class Function>
  void enqueue_command(std::set<std::string> volumes, int swap_count, ResultCallback<Result> done,
                       Function start);
  // Swaps until etcd has a record that `change` leaves unchanged, and returns that one.
  void change_record(const std::string& name, const CommandLimits& limits, const Change& change,
                     VolumeCallback done);
  // Returns a callback that calls `done` once three hosts have stored the record.
  VolumeCallback confirm_before(VolumeCallback done);
  void start_deletion(const proto::SnapshotRequest& request, const CommandLimits& limits,
                      EmptyCallback done);
  void remove_snapshot(const VersionedVolume& volume, const proto::Snapshot& snapshot,
                       uint64_t commit_point, const CommandLimits& limits, EmptyCallback done);
  void update_export(const proto::SnapshotRequest& request, const VersionedVolume& volume,
                     AttachmentCallback done);
  void poll_rollback(const proto::VolumeUpdate& update, const std::string& host,
                     bool discards_first, const CommandLimits& limits, ProgressCallback done);

  Context context_;
  SnapshotQueue queue_{context_.loop};
  std::set<PendingRollback> pending_rollbacks_;  // Each poll of the command adds its entry again.
  Lifetime lifetime_;
};

}  // namespace remora::placement
