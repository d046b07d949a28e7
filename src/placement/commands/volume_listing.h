// Describes volumes from the leader's caches, without a request to etcd or to a host.
#pragma once

#include "placement/control/context.h"
#include "placement/control/reconciler.h"
#include "proto/volumes.pb.h"

namespace remora::placement {

// Omits what add_volume_health() sets.
proto::VolumeSummary summarize_volume(const proto::VolumeRecord& record);
// Sets the online copies, the locality and the condition of the volume that `summary` names.
void add_volume_health(Context context, const Reconciler& reconciler,
                       proto::VolumeSummary& summary);

// Yields to the event loop after a bounded number of volumes. Ends silently with `lifetime`.
void list_volumes(Context context, const Reconciler& reconciler, const Lifetime& lifetime,
                  const proto::ListVolumesRequest& request,
                  ResultCallback<proto::ListVolumesResponse> done);

}  // namespace remora::placement
