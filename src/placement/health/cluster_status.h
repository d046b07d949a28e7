#pragma once

#include "placement/control/context.h"
#include "placement/control/reconciler.h"

namespace remora::placement {

// Returns a status without its copies and drains. `etcd_status` is the result of an EtcdProbe. The
// work grows with the hosts, and with the volumes of those that have a grant.
proto::ClusterStatus summarize_cluster(Context context, const Reconciler& reconciler,
                                       const absl::Status& etcd_status);

bool has_attached_snapshot(Context context, const std::string& host);

// Appends `drain` with its condition. `permits_reboot` marks the host as safe without a grant.
void add_drain(proto::ClusterStatus& status, const proto::DrainStatus& drain, bool permits_reboot);

}  // namespace remora::placement
