#pragma once

#include <memory>

#include "config/daemon_config.h"
#include "monitoring/monitoring_server.h"

namespace remora {

// Starts a daemon's HTTP server. If that fails, logs the cause and returns null: guests' I/O must
// not depend on monitoring, and Prometheus notices the missing target.
std::unique_ptr<monitoring::MonitoringServer> start_monitoring(
    Reactor& reactor, const DaemonConfig& config, std::unique_ptr<monitoring::Content> content);

}  // namespace remora
