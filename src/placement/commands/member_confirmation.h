// Makes the owners' reports current before a grant. An owner reports a silent member as complete
// until its heartbeat times out.
#pragma once

#include <set>

#include "placement/control/context.h"

namespace remora::placement {

// Sends kConfirmMembers for each attached volume with a member on `host`. `done` receives the
// volumes for which it succeeded, and may run inside the call.
void confirm_members(Context context, const HostView& host,
                     Callback<void(std::set<VolumeId>)> done);

// Adds each such volume that `confirmed_volumes` lacks. If there is one, the host is not ready.
void add_unconfirmed_volumes(Context context, const HostView& host,
                             const std::set<VolumeId>& confirmed_volumes,
                             proto::HostReadiness& readiness);

}  // namespace remora::placement
