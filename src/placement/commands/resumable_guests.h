#pragma once

#include "placement/control/context.h"
#include "proto/maintenance.pb.h"

namespace remora::placement {

// Lists the volumes that have migrated from `host`, and that a guest which is still there can take
// back, because their owner is not known to have written. `done` may run inside the call.
void check_resumable_guests(Context context, const HostView& host,
                            Callback<void(const proto::HostReadiness&)> done);

// The same for the guests that need no command to take the volume back: vhost-user guests and
// libvirt domains. Asks no other host unless `host` has one, and no host while it is down.
void check_self_resuming_guests(Context context, const HostView& host,
                                Callback<void(const proto::HostReadiness&)> done);

}  // namespace remora::placement
