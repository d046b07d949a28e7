// Lists volumes from the leader's caches, without a request to etcd or to a host.
#pragma once

#include "placement/context.h"
#include "proto/volumes.pb.h"

namespace remora::placement {

proto::VolumeSummary summarize_volume(Context context, const proto::VolumeRecord& record);
// Returns one page.
proto::ListVolumesResponse list_volumes(Context context, const proto::ListVolumesRequest& request);

}  // namespace remora::placement
