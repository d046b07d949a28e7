#include "daemon/daemon_monitoring.h"

#include <spdlog/spdlog.h>

#include "config/addresses.h"

namespace remora {
namespace {

constexpr Duration kStartRetryDelay = 1s;

std::set<std::string> list_certificate_paths(const DaemonConfig& config) {
  std::set<std::string> paths{config.tls.ca_path, config.tls.certificate_path,
                              config.etcd_tls.ca_path, config.etcd_tls.certificate_path};
  for (const std::string& path : config.relayed_client_paths) {
    if (const auto client = load_client_config(path); client.ok())
      paths.insert(client->tls.certificate_path);
  }
  return paths;
}

}  // namespace

DaemonMonitoring::DaemonMonitoring(Reactor& reactor, const DaemonConfig& config,
                                   ContentFactory create_content)
    : reactor_(reactor), config_(config), create_content_(std::move(create_content)) {
  start_server();
}

void DaemonMonitoring::start_server() {
  const std::string& address = config_.http_address;
  auto server = monitoring::MonitoringServer::start(
      reactor_,
      {get_address_host(address), get_address_port(address), list_certificate_paths(config_)},
      create_content_());
  if (!server.ok()) {
    if (std::exchange(logged_failure_, server.status()) != server.status()) {
      spdlog::error("running without metrics: cannot serve HTTP on http_address={}: {}", address,
                    std::string(server.status().message()));
    }
    return retry_timer_.start(kStartRetryDelay, [this] { start_server(); });
  }
  server_ = *std::move(server);
  spdlog::info("serving HTTP on {}", replace_address_port(address, server_->get_port()));
}

}  // namespace remora
