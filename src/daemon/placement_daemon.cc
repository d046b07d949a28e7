#include <spdlog/spdlog.h>

#include "base/status_macros.h"
#include "base/thread_creation.h"
#include "daemon/daemon.h"
#include "daemon/daemon_monitoring.h"
#include "daemon/daemons.h"
#include "etcd/etcd_store.h"
#include "monitoring/placement_content.h"
#include "recovery/recovery_resumer.h"

namespace remora {

absl::Status run_placement(const std::filesystem::path& config_path) {
  const ThreadCreationRetryScope retry_scope;
  REMORA_ASSIGN_OR_RETURN(const PlacementConfig config, load_placement_config(config_path));
  REMORA_ASSIGN_OR_RETURN(const auto daemon, Daemon::create(kPlacementName, config.daemon, "main",
                                                            /*is_host=*/false));
  PlacementOptions options = config.placement;
  std::vector<std::unique_ptr<KeyValueStore>> member_clients;
  for (const std::string& endpoint : config.daemon.etcd_endpoints) {
    member_clients.push_back(
        connect_etcd(daemon->get_reactor(), {endpoint}, config.daemon.etcd_tls));
    options.control_plane.etcd_members[endpoint] = member_clients.back().get();
  }
  PlacementService service(daemon->get_reactor(), daemon->get_network(), daemon->get_etcd(),
                           std::move(options));
  const auto monitoring_server =
      std::make_unique<DaemonMonitoring>(daemon->get_reactor(), config.daemon, [&] {
        return monitoring::create_placement_content(daemon->get_reactor(), daemon->get_network(),
                                                    daemon->get_etcd(),
                                                    config.placement.listen_address);
      });
  recovery::RecoveryResumer recovery_resumer(daemon->get_reactor(), daemon->get_network(),
                                             daemon->get_etcd());
  daemon->finish_start(service.start());
  daemon->run_until([&] { return daemon->must_exit(); });
  if (daemon->get_start_status().ok()) spdlog::info("stopping on a signal");
  return daemon->get_start_status();
}

}  // namespace remora
