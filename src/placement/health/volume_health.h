// Computes a volume's durability and locality from what its replicas report. Performs no I/O.
#pragma once

#include <absl/status/statusor.h>

#include <map>

#include "base/types.h"
#include "proto/admin.pb.h"
#include "proto/peer.pb.h"

namespace remora::placement {

// The answers of the reachable members. A replica that is not yet created has a default answer.
using Inspections = std::map<ReplicaId, proto::InspectReplicaResponse>;

// Returns the highest sequence that the record or any member knows to be committed.
Sequence find_commit_point(const proto::VolumeRecord& record, const Inspections& inspections);

// Omits what only the members or other records know.
proto::SnapshotStatus describe_snapshot(const proto::VolumeRecord& record,
                                        const proto::Snapshot& snapshot);

// Counts copies of the sequences [1, commit_point]. In each chunk that is not damaged, a member
// holds its coverage and its tail. The work grows with the number of runs of chunks, not with the
// volume's size. Leaves `wait_reason` empty. Fails if an answer is malformed. With `is_snapshot`,
// `commit_point` is a snapshot's sequence, so later writes on silent members do not matter.
absl::StatusOr<proto::VolumeStatus> compute_volume_status(const proto::VolumeRecord& record,
                                                          const Inspections& inspections,
                                                          Sequence commit_point,
                                                          bool is_snapshot = false);

}  // namespace remora::placement
