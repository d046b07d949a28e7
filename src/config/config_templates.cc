#include "config/config_templates.h"

#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include "base/status_macros.h"
#include "config/addresses.h"
#include "metadata/domain_names.h"

namespace remora {
namespace {

namespace fs = std::filesystem;

void add_etcd_settings(ConfigWriter& writer, const ClusterConfig& cluster) {
  writer.add_strings("etcd_endpoints", cluster.etcd_endpoints);
  add_tls_files(writer, "etcd_", cluster.etcd_tls);
}

std::string get_peer_url(const std::string& address) {
  return "https://" + get_etcd_peer_address(address);
}

}  // namespace

void add_tls_files(ConfigWriter& writer, const std::string& key_prefix, const TlsFiles& tls) {
  writer.add_path(key_prefix + "ca_file", tls.ca_path);
  writer.add_path(key_prefix + "certificate_file", tls.certificate_path);
  writer.add_path(key_prefix + "key_file", tls.key_path);
}

std::string get_etcd_peer_address(const std::string& client_address) {
  return replace_address_port(client_address, get_address_port(client_address) + 1);
}

ConfigWriter make_cluster_config(const ClusterDirectory& directory, const ClusterConfig& cluster) {
  ConfigWriter writer(directory.get_directory() / kClusterConfigName, directory.get_directory());
  writer.add_strings("placement_endpoints", cluster.placement_endpoints);
  add_etcd_settings(writer, cluster);
  return writer;
}

ConfigWriter make_client_config(const ClusterDirectory& directory, const fs::path& path,
                                const ClusterConfig& cluster, const std::string& certificate_name,
                                const fs::path& socket_path) {
  ConfigWriter writer(path, directory.get_directory());
  writer.add_strings("placement_endpoints", cluster.placement_endpoints);
  writer.add_path("socket", socket_path);
  add_tls_files(writer, "", directory.get_tls_files(certificate_name));
  return writer;
}

ConfigWriter make_node_config(const ClusterDirectory& directory, const fs::path& path,
                              const ClusterConfig& cluster, const HostSettings& host) {
  ConfigWriter writer(path, directory.get_directory());
  writer.add_string("name", host.name);
  writer.add_string("domain", metadata::normalize_domain(host.domain));
  if (!host.zone.empty()) writer.add_string("zone", metadata::normalize_domain(host.zone));
  writer.add_string("listen_address", host.listen_address);
  if (host.data_directories.size() == 1) {
    writer.add_path("data_directory", host.data_directories.front());
  } else {
    writer.add_paths("data_directory", host.data_directories);
  }
  writer.add_size("capacity", host.capacity_bytes);
  writer.add_boolean("thin", host.is_thin);
  writer.add_path("socket_directory", host.socket_directory);
  if (!host.reserved_cores.empty())
    writer.add_string("reserved_cores", format_cores(host.reserved_cores));
  add_etcd_settings(writer, cluster);
  add_tls_files(writer, "", directory.get_tls_files(host.name));
  return writer;
}

ConfigWriter make_placement_config(const ClusterDirectory& directory, const fs::path& path,
                                   const ClusterConfig& cluster,
                                   const std::string& listen_address) {
  ConfigWriter writer(path, directory.get_directory());
  writer.add_string("listen_address", listen_address);
  add_etcd_settings(writer, cluster);
  add_tls_files(writer, "", directory.get_tls_files(kPlacementName));
  return writer;
}

// etcd 3.4 has no key for ETCD_PEER_CERT_ALLOWED_CN in its own configuration format. Without it,
// every certificate of the cluster could act as a member.
absl::StatusOr<std::string> format_etcd_environment(const ClusterDirectory& directory,
                                                    const ClusterConfig& cluster,
                                                    const std::string& address,
                                                    const fs::path& data_directory) {
  for (const std::string path : {directory.get_directory(), data_directory}) {
    if (path.find_first_of("'\n") == std::string::npos) continue;
    return absl::InvalidArgumentError("etcd's paths may contain no quote or newline: " + path);
  }
  REMORA_ASSIGN_OR_RETURN(const std::string cluster_name, directory.read_cluster_name());
  std::vector<std::string> members;
  members.reserve(cluster.etcd_endpoints.size());
  for (const std::string& endpoint : cluster.etcd_endpoints) {
    members.push_back(endpoint + "=" + get_peer_url(endpoint));
  }
  const TlsFiles tls = directory.get_tls_files(kEtcdName);
  return fmt::format(
      R"(ETCD_NAME='{address}'
ETCD_DATA_DIR='{data_directory}'
ETCD_LISTEN_CLIENT_URLS='https://{address}'
ETCD_ADVERTISE_CLIENT_URLS='https://{address}'
ETCD_LISTEN_PEER_URLS='{peer_url}'
ETCD_INITIAL_ADVERTISE_PEER_URLS='{peer_url}'
ETCD_INITIAL_CLUSTER='{members}'
ETCD_INITIAL_CLUSTER_TOKEN='{cluster_name}'
ETCD_CLIENT_CERT_AUTH=true
ETCD_TRUSTED_CA_FILE='{authority}'
ETCD_CERT_FILE='{certificate}'
ETCD_KEY_FILE='{key}'
ETCD_PEER_CLIENT_CERT_AUTH=true
ETCD_PEER_CERT_ALLOWED_CN={name}
ETCD_PEER_TRUSTED_CA_FILE='{authority}'
ETCD_PEER_CERT_FILE='{certificate}'
ETCD_PEER_KEY_FILE='{key}'
ETCD_AUTO_COMPACTION_MODE=periodic
ETCD_AUTO_COMPACTION_RETENTION=5m
ETCD_QUOTA_BACKEND_BYTES=8589934592
ETCD_SNAPSHOT_COUNT=10000
ETCD_EXPERIMENTAL_WATCH_PROGRESS_NOTIFY_INTERVAL=30s
ETCD_ENABLE_GRPC_GATEWAY=false
ETCD_LOGGER=zap
ETCD_LOG_LEVEL=warn
)",
      fmt::arg("address", address), fmt::arg("data_directory", data_directory.string()),
      fmt::arg("peer_url", get_peer_url(address)), fmt::arg("members", absl::StrJoin(members, ",")),
      fmt::arg("cluster_name", cluster_name), fmt::arg("name", kEtcdName),
      fmt::arg("authority", tls.ca_path), fmt::arg("certificate", tls.certificate_path),
      fmt::arg("key", tls.key_path));
}

}  // namespace remora
