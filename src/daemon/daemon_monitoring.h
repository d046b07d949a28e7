#pragma once

#include <memory>

#include "config/daemon_config.h"
#include "monitoring/monitoring_server.h"

namespace remora {

// A daemon's HTTP server. If its start fails, this logs the cause and retries: guests' I/O must not
// depend on monitoring, and a killed daemon may still hold the port.
class DaemonMonitoring {
 public:
  using ContentFactory = Callback<std::unique_ptr<monitoring::Content>()>;

  // `config` outlives this object.
  DaemonMonitoring(Reactor& reactor, const DaemonConfig& config, ContentFactory create_content);

 private:
  void start_server();

  Reactor& reactor_;
  const DaemonConfig& config_;
  ContentFactory create_content_;
  std::unique_ptr<monitoring::MonitoringServer> server_;
  absl::Status logged_failure_;
  Timer retry_timer_{reactor_};
};

}  // namespace remora
