#pragma once

#include "io/event_loop.h"
#include "proto/statistics.pb.h"

namespace remora {

// Returns the unsorted loads of the volumes in `after`, which was taken `interval` after `before`.
proto::VolumeRanking compute_volume_loads(const proto::HostStatistics& before,
                                          const proto::HostStatistics& after, Duration interval);

}  // namespace remora
