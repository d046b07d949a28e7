// Collects the records and the evidence with which record/copy_destruction.h decides whether a
// store may be erased.
#pragma once

#include <map>
#include <vector>

#include "replication/protocol/host_context.h"
#include "replication/record/copy_destruction.h"

namespace remora {

// Fails with kFailedPrecondition if one of the host's `replicas` is listed by a volume that lacks
// the `required` copies on other hosts, or whose answering members visibly lack a write that its
// record or `commit_points` shows as committed. Any other error comes from etcd. `done` may run
// inside the call. Ends silently with `lifetime`, which `host` outlives.
void check_replicas_are_redundant(const HostContext& host, const Lifetime& lifetime,
                                  std::vector<ReplicaInfo> replicas,
                                  std::map<ReplicaId, Sequence> commit_points, Redundancy required,
                                  StatusCallback done);

// Yields whether a volume lists one of `replicas`. `done` may run inside the call.
void find_listed_replica(KeyValueStore& key_values, std::vector<ReplicaInfo> replicas,
                         ResultCallback<bool> done);

}  // namespace remora
