// Postpones the reload or the stop of a host daemon while it would leave guests without service.
#pragma once

#include "daemon/daemon.h"
#include "daemon/device_probe.h"
#include "frontend/exporter/socket_exporter.h"

namespace remora {

// Returns if the daemon must exit, or after a SIGHUP for which every check has passed.
void run_until_stop_or_reload(Daemon& daemon, DeviceProbe& probe, const NodeConfig& config,
                              const std::filesystem::path& config_path);
// While guests are connected, extends the supervisor's timeout and, after a termination signal,
// waits for hung devices.
void begin_stop(Daemon& daemon, DeviceProbe& probe, const SocketExporter& exporter);

}  // namespace remora
