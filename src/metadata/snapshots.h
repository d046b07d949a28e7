// The snapshots in a volume's record. Performs no I/O.
#pragma once

#include <absl/status/statusor.h>

#include <string>

#include "proto/records.pb.h"
#include "proto/snapshots.pb.h"

namespace remora::metadata {

// Of one volume. Bounds its record, which every swap and label repeats.
inline constexpr int kMaxSnapshotCount = 128;
// Of all volumes. Bounds the records in etcd, which a recovery writes a second time.
inline constexpr int kMaxClusterSnapshotCount = 1 << 20;
// Of one `snapshot create`. Bounds its etcd transaction.
inline constexpr int kMaxSnapshotGroupSize = 32;

// Returns "volume@snapshot".
std::string format_snapshot_name(const std::string& volume_name, const std::string& snapshot_name);
absl::StatusOr<proto::SnapshotName> parse_snapshot_name(const std::string& text);
absl::Status make_unknown_snapshot_error(const std::string& volume_name,
                                         const std::string& snapshot_name);

// These return null if the record does not list the snapshot.
const proto::Snapshot* find_snapshot(const proto::VolumeRecord& record, uint64_t id);
proto::Snapshot* find_mutable_snapshot(proto::VolumeRecord& record, uint64_t id);
// Fails with kNotFound.
absl::StatusOr<proto::Snapshot> get_snapshot(const proto::VolumeRecord& record,
                                             const std::string& name);
// Also fails if the record is unproven, or the snapshot's deletion has begun.
absl::StatusOr<proto::Snapshot> get_usable_snapshot(const proto::VolumeRecord& record,
                                                    const std::string& name);

// Ignores `attached_hosts`, which a recovery may lose, and `missing_dependents_digest`.
bool has_same_snapshots(const proto::VolumeRecord& first, const proto::VolumeRecord& second);

// Returns the data of one copy once the guest has overwritten every block after every snapshot.
uint64_t compute_reserved_bytes(const proto::VolumeRecord& record);
// Returns the last sequence at which the volume is known to have had the content of `snapshot`.
uint64_t get_last_matching_sequence(const proto::VolumeRecord& record,
                                    const proto::Snapshot& snapshot);

absl::Status check_snapshot_is_detached(const proto::VolumeRecord& record,
                                        const proto::Snapshot& snapshot);
// Fails if `name` is in use, or the volume has kMaxSnapshotCount snapshots.
absl::Status check_snapshot_addition(const proto::VolumeRecord& record, const std::string& name);
// Fails if the sum exceeds kMaxClusterSnapshotCount.
absl::Status check_cluster_snapshot_count(int current_count, int added_count);
// `snapshot` has the sequence of a cut in `epoch`. Fails with kAborted if that cut has expired.
absl::Status add_snapshot(proto::VolumeRecord& record, const proto::Snapshot& snapshot,
                          uint64_t epoch);
// `commit_point` is one that a member has reported, or zero.
void remove_snapshot(proto::VolumeRecord& record, uint64_t id, uint64_t commit_point);
// Deletes the unlisted cuts below `committed_sequence`, which can itself still be cut.
void decide_snapshots_below(proto::VolumeRecord& record, uint64_t committed_sequence);

}  // namespace remora::metadata
