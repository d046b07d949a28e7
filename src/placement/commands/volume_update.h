#pragma once

#include "placement/commands/command_limits.h"
#include "placement/control/context.h"
#include "proto/volumes.pb.h"

namespace remora::placement {

// Applies `update` through the volume's owner, or by a swap of its own if there is none. After a
// success, the exports of the owner and of a reachable destination have the new settings.
// `lifetime` ends with `context`.
void update_volume(Context context, const Lifetime& lifetime, const proto::VolumeUpdate& update,
                   const CommandLimits& limits, ResultCallback<proto::VolumeSummary> done);

}  // namespace remora::placement
