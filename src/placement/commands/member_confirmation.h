// Collects current evidence before a grant. An owner reports a silent member as complete until its
// heartbeat times out, and an idle member answers heartbeats although its device hangs.
#pragma once

#include <set>

#include "placement/control/context.h"

namespace remora::placement {

struct Confirmations {
  std::set<VolumeId> volumes;
  std::set<StoreId> stores;
};

// Sends kConfirmMembers for each attached volume with a member on `host`, and kProbeDevice to each
// store of another host that shares a volume with it. `done` receives those that succeeded, and may
// run inside the call.
void confirm_members(Context context, const HostView& host, Callback<void(Confirmations)> done);

// Adds each such volume that `confirmed_volumes` lacks. If there is one, the host is not ready.
void add_unconfirmed_volumes(Context context, const HostView& host,
                             const std::set<VolumeId>& confirmed_volumes,
                             proto::HostReadiness& readiness);

}  // namespace remora::placement
