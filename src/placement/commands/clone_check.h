#pragma once

#include "placement/control/context.h"

namespace remora::placement {

// Fails if a volume may still need `snapshot`. etcd has `record`, in which the snapshot's deletion
// has begun, so no clone can be added.
void check_has_no_clones(Context context, const Lifetime& lifetime,
                         const proto::VolumeRecord& record, const proto::Snapshot& snapshot,
                         StatusCallback done);

}  // namespace remora::placement
