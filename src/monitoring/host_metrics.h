#pragma once

#include "monitoring/metric_set.h"

namespace remora::monitoring {

// Adds a host's metrics, which docs/monitoring.md lists. Only the host's series are histograms: a
// volume adds ten series, and only on its owner.
void add_host_metrics(MetricSet& metrics, const proto::HostStatistics& host);

}  // namespace remora::monitoring
