#pragma once

#include "placement/control/context.h"
#include "proto/admin.pb.h"

namespace remora::placement {

// Asks the members on hosts that are up what they hold, and computes the volume's status. A member
// that does not answer holds nothing. Concurrent writes, trims and changes of members do not cause
// an undercount. The status describes the record as of a linearizable read during the call.
void inspect_volume(Context context, const std::string& name,
                    ResultCallback<proto::VolumeStatus> done);
// The same, but a clone's `min_durable_copies` includes the blocks that it inherits.
void inspect_layers(Context context, const std::string& name,
                    ResultCallback<proto::VolumeStatus> done);

}  // namespace remora::placement
