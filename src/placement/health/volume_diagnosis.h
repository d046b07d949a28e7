// Explains a volume's latency and the rate of its copies. Performs no I/O.
#pragma once

#include "placement/health/volume_health.h"

namespace remora::placement {

// `status` has the members of `record`, in its order. `activity` is the owner's, or empty.
void diagnose_members(const proto::VolumeRecord& record, const Inspections& inspections,
                      const proto::AttachmentStatistics& activity, proto::VolumeStatus& status);

}  // namespace remora::placement
