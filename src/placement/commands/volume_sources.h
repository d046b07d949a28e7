#pragma once

#include "placement/control/context.h"
#include "proto/backup.pb.h"

namespace remora::placement {

// Returns the volume's current record, with the addresses of the hosts that it names.
void find_volume_sources(Context context, const std::string& name,
                         ResultCallback<proto::VolumeSources> done);

}  // namespace remora::placement
