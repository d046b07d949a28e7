#pragma once

#include "monitoring/metric_set.h"
#include "proto/maintenance.pb.h"

namespace remora::monitoring {

// Adds the placement leader's metrics, which docs/monitoring.md lists. No series names a volume.
void add_cluster_metrics(MetricSet& metrics, const proto::ClusterStatus& cluster);

}  // namespace remora::monitoring
