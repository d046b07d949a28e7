#pragma once

#include <map>
#include <memory>

#include "placement/commands/read_limiter.h"
#include "placement/commands/slice_reader.h"
#include "placement/control/context.h"
#include "placement/state/command_deadline.h"
#include "proto/admin.pb.h"

namespace remora::placement {

// For each volume, a flag that cancels its running verification.
using RunningVerifications = std::map<VolumeId, std::weak_ptr<bool>>;

// Has every full member read and check its data, and compares their versions and checksums. No data
// crosses the network, and the guest may keep writing. A member that cannot be read is a problem,
// unless it was removed meanwhile. Cancels an earlier verification of the volume, whose caller may
// have gone; that one fails with kAborted. Also ends once the client of `deadline` disconnects.
void verify_copies(Context context, ReadLimiter& limiter, SliceReader& reader,
                   RunningVerifications& running, const VersionedVolume& volume,
                   CommandDeadline deadline, ResultCallback<proto::VerifyVolumeResponse> done);

}  // namespace remora::placement
