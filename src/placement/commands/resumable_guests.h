#pragma once

#include "placement/control/context.h"
#include "proto/maintenance.pb.h"

namespace remora::placement {

// Lists the volumes that have migrated from `host`, and that a guest which is still there can take
// back, because their owner is not known to have written. `done` may run inside the call.
void check_resumable_guests(Context context, const HostView& host,
                            Callback<void(const proto::HostReadiness&)> done);

}  // namespace remora::placement
