// Decides whether the sources of a recovery belong to one cluster. Performs no I/O.
#pragma once

#include "recovery/rebuild.h"

namespace remora::recovery {

// Returns the cluster ids that the sources have recorded, which may be none. Two sources are
// related if they share the id of a cluster, a store or a volume, all of which are random. Fails
// with kFailedPrecondition if `backup`, or a store with a cluster id, is unrelated to the others.
absl::StatusOr<proto::ClusterIdentity> find_cluster_identity(const Snapshot& etcd,
                                                             const Snapshot& backup,
                                                             const Inventories& inventories);

}  // namespace remora::recovery
