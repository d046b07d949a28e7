#include "transfer/volume_rollback.h"

#include <fmt/core.h>

#include "metadata/snapshots.h"
#include "os/interrupt.h"
#include "os/progress_bar.h"
#include "transfer/volume_transfer.h"

namespace remora {
namespace {

absl::Status check_rollback(const proto::VolumeStatus& volume, const std::string& snapshot_name) {
  if (std::ranges::count(volume.snapshots(), snapshot_name, &proto::SnapshotStatus::name) == 0)
    return metadata::make_unknown_snapshot_error(volume.name(), snapshot_name);
  if (volume.owner().empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("volume '{}' is attached to host '{}'; detach it before a rollback",
                  volume.name(), volume.owner()));
}

// Tries each host with a copy, because one in maintenance refuses the attachment.
absl::Status attach_for_rollback(PlacementClient& client, const proto::VolumeStatus& volume,
                                 uint64_t transfer_id) {
  absl::Status status = absl::FailedPreconditionError(
      fmt::format("no host with a copy of volume '{}' is reachable", volume.name()));
  for (const auto& member : volume.members()) {
    if (member.role() != proto::ROLE_FULL || !member.is_reachable()) continue;
    proto::AttachVolumeRequest request;
    request.set_name(volume.name());
    request.set_host(member.host());
    request.set_volume_id(volume.volume_id());
    request.set_transfer_id(transfer_id);
    status = client.call_without_late_resend(rpc::kAttachVolume, request).status();
    if (!absl::IsFailedPrecondition(status)) break;
  }
  return status;
}

absl::StatusOr<uint64_t> run_rollback(PlacementClient& client, const proto::SnapshotName& snapshot,
                                      uint64_t transfer_id) {
  proto::SnapshotRequest request;
  request.set_name(snapshot.volume());
  request.set_snapshot(snapshot.name());
  request.set_transfer_id(transfer_id);
  ProgressBar bar("Rolling back");
  while (true) {
    const auto progress = client.call_idempotent(rpc::kRollBackVolume, request);
    REMORA_RETURN_IF_ERROR(progress.status());
    if (progress->is_finished()) return progress->rewritten_bytes();
    request.set_is_repeated(true);
    if (is_interrupted()) return absl::CancelledError("interrupted; repeat the command");
    bar.set_fraction(static_cast<double>(progress->scanned_bytes()) /
                     static_cast<double>(progress->size_bytes()));
  }
}

absl::StatusOr<uint64_t> attach_and_roll_back(PlacementClient& client,
                                              const proto::SnapshotName& snapshot,
                                              bool requires_import) {
  REMORA_ASSIGN_OR_RETURN(const auto volume, get_volume_status(client, snapshot.volume()));
  REMORA_RETURN_IF_ERROR(check_rollback(volume, snapshot.name()));
  defer_termination_signals();
  const uint64_t transfer_id = client.draw_id();
  const auto rewritten_bytes = [&]() -> absl::StatusOr<uint64_t> {
    REMORA_RETURN_IF_ERROR(attach_for_rollback(client, volume, transfer_id));
    // The attachment keeps that state from changing.
    REMORA_ASSIGN_OR_RETURN(const auto attached, get_volume_status(client, volume.name()));
    if (requires_import && !attached.is_importing())
      return absl::AbortedError(
          fmt::format("another command has changed volume '{}'", volume.name()));
    return run_rollback(client, snapshot, transfer_id);
  }();
  // The attachment may exist even if the attach has failed.
  proto::DetachVolumeRequest detach;
  detach.set_name(volume.name());
  detach.set_transfer_id(transfer_id);
  const absl::Status detach_status = client.call_idempotent(rpc::kDetachVolume, detach).status();
  return rewritten_bytes.ok() && !detach_status.ok() ? detach_status : rewritten_bytes;
}

}  // namespace

absl::StatusOr<uint64_t> roll_back_to_snapshot(PlacementClient& client,
                                               const proto::SnapshotName& snapshot) {
  return attach_and_roll_back(client, snapshot, /*requires_import=*/false);
}

absl::Status roll_back_import(PlacementClient& client, const proto::SnapshotName& snapshot) {
  return attach_and_roll_back(client, snapshot, /*requires_import=*/true).status();
}

}  // namespace remora
