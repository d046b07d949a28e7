// Starting and stopping the processes of a dev cluster.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "dev/dev_cluster.h"

namespace remora::dev {

// By process name: what a daemon has left for its successor, as in systemd's descriptor store.
using StoredDescriptors = std::map<std::string, SharedDescriptor>;

// Excludes other commands that start or wipe these processes, until the result is destroyed.
absl::StatusOr<std::vector<FileDescriptor>> lock_processes(const DevCluster& cluster,
                                                           std::vector<std::string> names);

// The processes are stopped, and locked by the caller. Returns once each has reported readiness.
absl::Status start_processes(const DevCluster& cluster, const std::vector<std::string>& names,
                             StoredDescriptors stored = {});

// Terminates those that are running or paused.
absl::StatusOr<StoredDescriptors> stop_processes(const DevCluster& cluster,
                                                 const std::vector<std::string>& names);

// Stops every process, and deletes the external socket directory.
absl::Status stop_all_processes(const DevCluster& cluster);

// Waits until the placement service answers, and reports each host among `names` as up.
absl::Status wait_until_hosts_are_up(const DevCluster& cluster,
                                     const std::vector<std::string>& names, Duration timeout);

}  // namespace remora::dev
