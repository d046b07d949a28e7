#pragma once

#include "placement/commands/ownership_calls.h"

namespace remora::placement {

// Succeeds once the predecessor of `record` cannot take the volume back by an abort.
void fence_predecessor(Context context, const proto::VolumeRecord& record, CommandDeadline deadline,
                       EmptyCallback done);

}  // namespace remora::placement
