// Decides, from the leader's caches, whether a host may go down and whether it has caught up.
#pragma once

#include <set>

#include "placement/control/context.h"

namespace remora::placement {

// Lists the volumes that would have fewer than two current full copies or fewer than three members
// online, if `host` and all hosts with a grant were down. Unless `confirmed_stores` is null, only
// members in those stores count.
proto::HostReadiness check_downtime(Context context, const HostView& host,
                                    bool allows_attached_volumes,
                                    const std::set<StoreId>* confirmed_stores = nullptr);

// Adds the volumes that a command may be moving to `host`. If there is one, the host is not ready.
void add_arriving_volumes(Context context, const HostView& host, proto::HostReadiness& readiness);

// Lists the volumes whose full member on `host` lacks writes. A host that is down is not ready.
proto::HostReadiness check_catch_up(Context context, const HostView& host);

}  // namespace remora::placement
