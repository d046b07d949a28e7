#include "backup/stream_rules.h"

#include "base/status_macros.h"
#include "metadata/snapshots.h"

namespace remora::backup {

absl::StatusOr<SendPlan> plan_send(const proto::VolumeRecord& record,
                                   const std::string& snapshot_name, const std::string& base_name) {
  REMORA_ASSIGN_OR_RETURN(const auto snapshot,
                          metadata::get_usable_snapshot(record, snapshot_name));
  proto::Snapshot base;
  if (!base_name.empty()) {
    REMORA_ASSIGN_OR_RETURN(base, metadata::get_snapshot(record, base_name));
  }
  if (base.id() == snapshot.id() || base.sequence() > snapshot.sequence() ||
      base.size_bytes() > snapshot.size_bytes()) {
    return absl::InvalidArgumentError(
        fmt::format("snapshot '{}' is not older than '{}'", base_name, snapshot_name));
  }
  return SendPlan{{snapshot_name, snapshot.size_bytes(), snapshot.content_id(), base.content_id()},
                  Sequence(base.sequence())};
}

bool is_stream_received(const proto::VolumeRecord& record, const StreamHeader& header) {
  const auto snapshot = metadata::get_usable_snapshot(record, header.snapshot_name);
  return snapshot.ok() && snapshot->content_id() == header.content_id &&
         (record.is_importing() || check_is_unmodified(record, *snapshot).ok());
}

absl::StatusOr<proto::Snapshot> find_stream_base(const proto::VolumeRecord& record,
                                                 const StreamHeader& header) {
  REMORA_RETURN_IF_ERROR(metadata::check_snapshot_addition(record, header.snapshot_name));
  const auto base =
      std::ranges::find(record.snapshots(), header.base_content_id, &proto::Snapshot::content_id);
  if (base == record.snapshots().end()) {
    return absl::FailedPreconditionError(
        fmt::format("volume '{}' lacks the stream's base, the snapshot with content_id={:016x}; "
                    "receive that first",
                    record.name(), header.base_content_id));
  }
  if (record.size_bytes() > header.size_bytes) {
    return absl::FailedPreconditionError(
        fmt::format("volume '{}' has {} bytes and cannot shrink to the stream's {} bytes",
                    record.name(), record.size_bytes(), header.size_bytes));
  }
  return metadata::get_usable_snapshot(record, base->name());
}

absl::Status check_is_unmodified(const proto::VolumeRecord& record, const proto::Snapshot& base) {
  if (!record.is_importing() &&
      record.last_write_sequence() <= metadata::get_last_matching_sequence(record, base))
    return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("volume '{}' has been modified since the stream's base; `volume rollback {}` "
                  "discards those changes",
                  record.name(), metadata::format_snapshot_name(record.name(), base.name())));
}

}  // namespace remora::backup
