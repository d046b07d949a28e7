// The state that a cluster must reach once faults and commands stop.
#pragma once

#include <string>

#include "simulation/cluster/cluster.h"

namespace remora::sim {

// Returns the first unmet condition, or an empty string:
// - every host that is not lost is ready, and no guest has a pending request;
// - no takeover or internal attachment remains, and a guest's attachment has its export;
// - every volume has three complete and undamaged full members, one of them on its owner's host
//   unless that host is draining, at most one spare, and no other member on a draining or lost
//   host;
// - every stored replica is listed in a record, and no tombstone is left for a live host.
std::string describe_divergence(Cluster& cluster);

// True if full members on three running hosts hold every committed write.
bool has_three_complete_copies(Cluster& cluster, const MonitoredVolume& volume);

// Reads the windows of every full member from its store, and checks the data like a guest's read.
// Returns false if a block was damaged, which the cluster then has to repair.
bool check_stored_data(Cluster& cluster);

bool is_draining(Cluster& cluster, const std::string& host);
proto::MaintenanceRecord read_maintenance_record(Cluster& cluster);

}  // namespace remora::sim
