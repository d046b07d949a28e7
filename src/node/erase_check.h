// Decides whether the other copies of a store's volumes allow erasing it.
#pragma once

#include <map>
#include <vector>

#include "replication/protocol/host_context.h"

namespace remora {

// What a volume must have on other hosts. See check_member_may_be_erased().
struct Redundancy {
  int full_copy_count = 0;
  bool must_be_unlisted = false;  // No number of copies suffices.
};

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
