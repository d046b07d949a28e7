#include "metadata/snapshots.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "base/status_macros.h"
#include "metadata/names.h"
#include "metadata/unproven_records.h"

namespace remora::metadata {

std::string format_snapshot_name(const std::string& volume_name, const std::string& snapshot_name) {
  return volume_name + "@" + snapshot_name;
}

absl::StatusOr<proto::SnapshotName> parse_snapshot_name(const std::string& text) {
  const size_t separator_index = text.find('@');
  if (separator_index == std::string::npos)
    return absl::InvalidArgumentError("invalid snapshot: expected VOLUME@NAME");
  REMORA_RETURN_IF_ERROR(validate_volume_name(text.substr(0, separator_index)));
  REMORA_RETURN_IF_ERROR(validate_snapshot_name(text.substr(separator_index + 1)));
  proto::SnapshotName name;
  name.set_volume(text.substr(0, separator_index));
  name.set_name(text.substr(separator_index + 1));
  return name;
}

absl::Status make_unknown_snapshot_error(const std::string& volume_name,
                                         const std::string& snapshot_name) {
  return absl::NotFoundError(fmt::format("snapshot '{}' does not exist",
                                         format_snapshot_name(volume_name, snapshot_name)));
}

const proto::Snapshot* find_snapshot(const proto::VolumeRecord& record, uint64_t id) {
  const auto snapshot = std::ranges::find(record.snapshots(), id, &proto::Snapshot::id);
  return snapshot == record.snapshots().end() ? nullptr : &*snapshot;
}

proto::Snapshot* find_mutable_snapshot(proto::VolumeRecord& record, uint64_t id) {
  auto& snapshots = *record.mutable_snapshots();
  const auto snapshot = std::ranges::find(snapshots, id, &proto::Snapshot::id);
  return snapshot == snapshots.end() ? nullptr : &*snapshot;
}

absl::StatusOr<proto::Snapshot> get_snapshot(const proto::VolumeRecord& record,
                                             const std::string& name) {
  for (const proto::Snapshot& snapshot : record.snapshots()) {
    if (snapshot.name() == name) return snapshot;
  }
  return make_unknown_snapshot_error(record.name(), name);
}

absl::StatusOr<proto::Snapshot> get_usable_snapshot(const proto::VolumeRecord& record,
                                                    const std::string& name) {
  REMORA_RETURN_IF_ERROR(check_record_is_proven(record));
  absl::StatusOr<proto::Snapshot> snapshot = get_snapshot(record, name);
  if (!snapshot.ok() || snapshot->deletion_id() == 0) return snapshot;
  return absl::FailedPreconditionError(
      fmt::format("snapshot '{}' is being deleted; if `snapshot delete` has failed, repeat it",
                  format_snapshot_name(record.name(), name)));
}

bool has_same_snapshots(const proto::VolumeRecord& first, const proto::VolumeRecord& second) {
  const auto get_state = [](const proto::Snapshot& snapshot) {
    return std::tuple(snapshot.id(), snapshot.deletion_id(), snapshot.dependents_digest());
  };
  return first.snapshots_version() == second.snapshots_version() &&
         std::ranges::equal(first.snapshots(), second.snapshots(), {}, get_state, get_state);
}

uint64_t compute_reserved_bytes(const proto::VolumeRecord& record) {
  uint64_t reserved_bytes = record.size_bytes();
  for (const proto::Snapshot& snapshot : record.snapshots())
    reserved_bytes += snapshot.size_bytes();
  return reserved_bytes;
}

uint64_t get_last_matching_sequence(const proto::VolumeRecord& record,
                                    const proto::Snapshot& snapshot) {
  return record.last_rollback_snapshot_id() == snapshot.id() ? record.last_rollback_sequence()
                                                             : snapshot.sequence();
}

absl::Status check_snapshot_is_detached(const proto::VolumeRecord& record,
                                        const proto::Snapshot& snapshot) {
  if (snapshot.attached_hosts().empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "snapshot '{}' is attached to host '{}'; detach it first",
      format_snapshot_name(record.name(), snapshot.name()), snapshot.attached_hosts(0)));
}

absl::Status check_snapshot_addition(const proto::VolumeRecord& record, const std::string& name) {
  if (get_snapshot(record, name).ok()) {
    return absl::AlreadyExistsError(
        fmt::format("snapshot '{}' already exists", format_snapshot_name(record.name(), name)));
  }
  if (record.snapshots_size() < kMaxSnapshotCount) return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format(
      "volume '{}' has reached its limit of {} snapshots", record.name(), kMaxSnapshotCount));
}

absl::Status check_cluster_snapshot_count(int current_count, int added_count) {
  if (current_count + added_count <= kMaxClusterSnapshotCount) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      fmt::format("the cluster has {} snapshots, and its limit is {}; delete some", current_count,
                  kMaxClusterSnapshotCount));
}

absl::Status add_snapshot(proto::VolumeRecord& record, const proto::Snapshot& snapshot,
                          uint64_t epoch) {
  REMORA_RETURN_IF_ERROR(check_snapshot_addition(record, snapshot.name()));
  // The records of a later epoch may lack the stamp.
  if (record.epoch() != epoch) {
    return absl::AbortedError(fmt::format("the owner of volume '{}' has changed", record.name()));
  }
  if (snapshot.sequence() < record.snapshot_stamp() ||
      snapshot.sequence() < record.lineage().flattened_sequence() ||
      (record.snapshots_decided_through() != 0 &&
       snapshot.sequence() <= record.snapshots_decided_through())) {
    return absl::AbortedError(fmt::format("volume '{}' no longer retains sequence={}",
                                          record.name(), snapshot.sequence()));
  }
  *record.add_snapshots() = snapshot;
  record.set_snapshot_stamp(snapshot.sequence());
  decide_snapshots_below(record, snapshot.sequence());
  return absl::OkStatus();
}

void remove_snapshot(proto::VolumeRecord& record, uint64_t id, uint64_t commit_point) {
  auto& snapshots = *record.mutable_snapshots();
  const auto snapshot = std::ranges::find(snapshots, id, &proto::Snapshot::id);
  if (snapshot == snapshots.end()) return;
  // Later cuts may belong to a creation in progress.
  decide_snapshots_below(record, std::min(commit_point, snapshot->sequence() + 1));
  snapshots.erase(snapshot);
  decide_snapshots_below(record, record.last_end());
}

void decide_snapshots_below(proto::VolumeRecord& record, uint64_t committed_sequence) {
  if (committed_sequence > record.snapshots_decided_through())
    record.set_snapshots_decided_through(committed_sequence - 1);
}

}  // namespace remora::metadata
