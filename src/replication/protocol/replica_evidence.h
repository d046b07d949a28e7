// Asks members for the evidence that the rules in record/copy_destruction.h need.
#pragma once

#include <optional>

#include "replication/protocol/host_context.h"
#include "replication/record/copy_destruction.h"

namespace remora {

// Yields nothing if the member gives no valid answer. `done` never runs inside the call.
void inspect_replica(rpc::Channel& channel, VolumeId volume_id, const proto::Member& member,
                     Callback<void(std::optional<ReplicaEvidence>)> done);

// Inspects all members of `record` at once. `done` runs once: as soon as `is_sufficient` holds, or
// when every member has answered or failed. It runs inside the call if there is no member.
void collect_replica_evidence(const HostContext& host, const proto::VolumeRecord& record,
                              Callback<bool(EvidenceSpan)> is_sufficient,
                              Callback<void(EvidenceSpan)> done);

}  // namespace remora
