#pragma once

#include "placement/commands/read_limiter.h"
#include "placement/control/context.h"
#include "proto/admin.pb.h"

namespace remora::placement {

// Has every full member read and check its data, and compares their versions and checksums. No data
// crosses the network, and the guest may keep writing. A member that cannot be read is a problem,
// unless it was removed meanwhile.
void verify_copies(Context context, ReadLimiter& limiter, proto::VolumeRecord record,
                   ResultCallback<proto::VerifyVolumeResponse> done);

}  // namespace remora::placement
