#include "daemon/daemon_monitoring.h"

#include <spdlog/spdlog.h>

#include "config/addresses.h"

namespace remora {
namespace {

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

std::unique_ptr<monitoring::MonitoringServer> start_monitoring(
    Reactor& reactor, const DaemonConfig& config, std::unique_ptr<monitoring::Content> content) {
  const std::string& address = config.http_address;
  auto server = monitoring::MonitoringServer::start(
      reactor,
      {get_address_host(address), get_address_port(address), list_certificate_paths(config)},
      std::move(content));
  if (!server.ok()) {
    spdlog::error("running without metrics: cannot serve HTTP on http_address={}: {}", address,
                  std::string(server.status().message()));
    return nullptr;
  }
  spdlog::info("serving HTTP on {}", replace_address_port(address, (*server)->get_port()));
  return *std::move(server);
}

}  // namespace remora
