#pragma once

#include "placement/context.h"
#include "placement/reconciler.h"

namespace remora::placement {

// Returns a status without its copies and drains. The work grows with the hosts, not the volumes.
proto::ClusterStatus summarize_cluster(Context context, const Reconciler& reconciler);

}  // namespace remora::placement
