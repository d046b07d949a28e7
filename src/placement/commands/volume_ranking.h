#pragma once

#include "placement/control/context.h"
#include "proto/statistics.pb.h"

namespace remora::placement {

// Lets the hosts measure their volumes, and returns the highest ones. Ends silently with
// `lifetime`.
void rank_volumes(Context context, const Lifetime& lifetime,
                  const proto::RankVolumesRequest& request,
                  ResultCallback<proto::VolumeRanking> done);

}  // namespace remora::placement
