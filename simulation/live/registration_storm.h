#pragma once

#include "config/daemon_config.h"
#include "reactor/reactor.h"

namespace remora::fleet {

// The host records' share of a restart of all hosts. Each of `host_count` etcd clients has its own
// connection, watches all records as a daemon does, and rewrites its own twice. Returns once every
// client has received the last record of every host.
void run_registration_storm(Reactor& reactor, const DaemonConfig& config, int host_count,
                            bool coalesces_updates);

}  // namespace remora::fleet
