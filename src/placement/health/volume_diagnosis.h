// Explains a volume's latency and the rate of its copies. Performs no I/O.
#pragma once

#include "placement/control/context.h"
#include "placement/health/volume_health.h"

namespace remora::placement {

// `status` has the members of `record`, in its order. `activity` is the owner's, or empty.
void diagnose_members(const proto::VolumeRecord& record, const Inspections& inspections,
                      const proto::AttachmentStatistics& activity, proto::VolumeStatus& status);

// Returns a reason if the guest's host has no copy and no room for one, or an empty string.
std::string describe_missing_local_copy(Context context, const proto::VolumeRecord& record);

}  // namespace remora::placement
