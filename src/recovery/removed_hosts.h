// Finds the hosts that `host remove` has removed since a backup. Performs no I/O.
#pragma once

#include "recovery/rebuild.h"

namespace remora::recovery {

// Returns the hosts of `backup` that no other source names, and that are missing from a running
// daemon's list which is of the same generation and newer than their registration.
std::set<std::string> find_removed_hosts(const Snapshot& etcd, const Snapshot& backup,
                                         const Inventories& inventories);

}  // namespace remora::recovery
