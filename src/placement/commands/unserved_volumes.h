// The checks that keep `volume salvage` and `volume delete --force` away from a volume in use.
#pragma once

#include "placement/control/context.h"
#include "proto/backup.pb.h"

namespace remora::placement {

// Fails with kFailedPrecondition unless no guest can commit a write: either the record shows that
// the last one has been detached or fenced, or fewer than three hosts could still accept its
// writes. A host or store that has been unreachable ever since `salvage_time` counts as lost.
void check_unserved(Context context, const proto::VolumeRecord& record,
                    std::optional<Instant> salvage_time, StatusCallback done);

// Fails like check_unserved(). A salvage changes nothing, so it assumes that silent hosts are lost.
void find_salvage_sources(Context context, const std::string& name,
                          ResultCallback<proto::VolumeSources> done);

}  // namespace remora::placement
