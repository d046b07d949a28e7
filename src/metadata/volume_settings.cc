#include "metadata/volume_settings.h"

#include "base/status_macros.h"
#include "metadata/clones.h"
#include "metadata/labels.h"
#include "metadata/snapshots.h"

namespace remora::metadata {
namespace {

absl::Status validate_limit(const char* unit, uint64_t value, uint64_t min, uint64_t max) {
  if (value == 0 || (value >= min && value <= max)) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "invalid limit of {} {}: expected {} to {}, or 0 for no limit", value, unit, min, max));
}

}  // namespace

absl::Status validate_volume_size(uint64_t size_bytes) {
  if (size_bytes != 0 && size_bytes % kSectorBytes == 0 && size_bytes <= kMaxVolumeBytes) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(fmt::format(
      "invalid volume size of {} bytes: expected a multiple of {} from {} bytes to {} GiB",
      size_bytes, kSectorBytes, kSectorBytes, kMaxVolumeBytes / kGiB));
}

absl::Status validate_io_limits(const proto::IoLimits& limits) {
  REMORA_RETURN_IF_ERROR(validate_limit("IOPS", limits.iops(), kMinIops, kMaxIops));
  return validate_limit("bytes per second", limits.bytes_per_second(), kMinBytesPerSecond,
                        kMaxBytesPerSecond);
}

absl::Status check_content_is_complete(const proto::VolumeRecord& record) {
  if (!record.is_importing()) return absl::OkStatus();
  if (record.rollback_snapshot_id() != 0) {
    return absl::FailedPreconditionError(
        fmt::format("the rollback of volume '{}' has not finished; if it was killed, detach the "
                    "volume and repeat it",
                    record.name()));
  }
  return absl::FailedPreconditionError(fmt::format(
      "the import, restore or receive of volume '{}' has not finished; if it was killed, detach "
      "the volume and repeat it{}",
      record.name(),
      record.snapshots().empty() ? ". An import to a new volume needs `volume delete` first" : ""));
}

absl::Status apply_update(proto::VolumeRecord& record, const proto::VolumeUpdate& update) {
  const uint64_t size_bytes = update.has_size_bytes() ? update.size_bytes() : record.size_bytes();
  REMORA_RETURN_IF_ERROR(validate_volume_size(size_bytes));
  if (size_bytes < record.size_bytes()) {
    return absl::FailedPreconditionError(
        fmt::format("volume '{}' has {} bytes and cannot shrink to {} bytes", record.name(),
                    record.size_bytes(), size_bytes));
  }
  const bool starts_restore = update.restore_transfer_id() != 0;
  if (starts_restore && update.restore_transfer_id() != record.attachment().transfer_id()) {
    return absl::FailedPreconditionError(
        fmt::format("volume '{}' is no longer attached for this import or restore", record.name()));
  }
  if (update.rollback_snapshot_id() != 0) {
    const proto::Snapshot* snapshot = find_snapshot(record, update.rollback_snapshot_id());
    if (!starts_restore || snapshot == nullptr || snapshot->deletion_id() != 0) {
      return absl::FailedPreconditionError(
          fmt::format("volume '{}' no longer has the snapshot of this rollback", record.name()));
    }
  }
  proto::IoLimits limits = record.limits();
  if (update.has_iops()) limits.set_iops(update.iops());
  if (update.has_bytes_per_second()) limits.set_bytes_per_second(update.bytes_per_second());
  REMORA_RETURN_IF_ERROR(validate_io_limits(limits));
  REMORA_ASSIGN_OR_RETURN(Labels labels, change_labels(record.labels(), update.added_labels(),
                                                       update.removed_label_keys()));

  *record.mutable_labels() = std::move(labels);
  record.set_size_bytes(size_bytes);
  if (update.has_spreads_over_zones()) record.set_spreads_over_zones(update.spreads_over_zones());
  if (update.starts_flatten() && !get_ancestors(record).empty())
    record.mutable_lineage()->set_is_flattening(true);
  if (update.has_iops() || update.has_bytes_per_second()) *record.mutable_limits() = limits;
  if (update.has_stream_id()) record.set_stream_id(update.stream_id());
  if (update.has_reserved_copy_bytes())
    record.set_reserved_copy_bytes(update.reserved_copy_bytes());
  if (starts_restore || update.finishes_import()) {
    record.set_is_importing(!update.finishes_import());
    record.set_rollback_snapshot_id(update.finishes_import() ? 0 : update.rollback_snapshot_id());
  }
  if (update.finishes_import() && update.rollback_snapshot_id() != 0) {
    record.set_last_rollback_snapshot_id(update.rollback_snapshot_id());
    record.set_last_rollback_sequence(update.rollback_sequence());
  }
  return absl::OkStatus();
}

bool is_versioned_update(const proto::VolumeUpdate& update) {
  return update.has_iops() || update.has_bytes_per_second() || !update.added_labels().empty() ||
         !update.removed_label_keys().empty() || update.has_spreads_over_zones();
}

absl::Status apply_update_request(proto::VolumeRecord& record,
                                  const proto::HostUpdateRequest& request) {
  if (request.has_max_reserved_bytes() && request.update().size_bytes() > record.size_bytes() &&
      compute_reserved_bytes(record) + (request.update().size_bytes() - record.size_bytes()) >
          request.max_reserved_bytes()) {
    return absl::AbortedError(
        fmt::format("volume '{}' got a snapshot during the command", record.name()));
  }
  if (!is_versioned_update(request.update())) return apply_update(record, request.update());
  if (request.has_observed_limits_version() &&
      request.observed_limits_version() != record.limits_version()) {
    return absl::AbortedError(fmt::format(
        "the limits or labels of volume '{}' changed during the command", record.name()));
  }
  REMORA_RETURN_IF_ERROR(apply_update(record, request.update()));
  record.set_limits_version(record.limits_version() + 1);
  return absl::OkStatus();
}

}  // namespace remora::metadata
