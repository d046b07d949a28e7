// The checks that keep `volume salvage` and `volume delete --force` away from a volume in use.
#pragma once

#include "placement/control/context.h"
#include "proto/backup.pb.h"

namespace remora::placement {

// Fails with kFailedPrecondition if an owner serves the record's guest, or if the owner's host does
// not answer and enough members are available for it to commit writes.
void check_unserved(Context context, const proto::VolumeRecord& record, StatusCallback done);

// Fails like check_unserved().
void find_salvage_sources(Context context, const std::string& name,
                          ResultCallback<proto::VolumeSources> done);

}  // namespace remora::placement
