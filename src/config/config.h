// The configuration files of clients and of the set-up. docs/configuration.md lists their keys.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <string>
#include <vector>

#include "config/config_file.h"
#include "metadata/names.h"
#include "tls/certificates.h"

namespace remora {

// The file in a cluster directory that clients read.
inline constexpr const char* kClientConfigName = "client.toml";
// The file with a ClusterConfig.
inline constexpr const char* kClusterConfigName = "cluster.toml";
using metadata::kPlacementName;

struct ClientConfig {
  std::vector<std::string> placement_endpoints;
  std::string socket_path;  // Of a daemon that relays this client's commands, or empty.
  TlsFiles tls;
};

// What every machine needs to reach the cluster. The set-up commands keep it in cluster.toml.
struct ClusterConfig {
  std::vector<std::string> placement_endpoints;
  std::vector<std::string> etcd_endpoints;
  TlsFiles etcd_tls;  // An empty path selects the cluster's own file.

  // Whether etcd was set up by others, who keep control of it.
  bool has_external_etcd() const { return !etcd_tls.ca_path.empty(); }
  // Takes the certificate and key of `tls` as absolute paths, if it has them. Fails if they are
  // missing.
  absl::Status set_etcd_certificate(const TlsFiles& tls);
};

// Paths in the results are absolute. Errors name the file, the line and the expected form.
absl::StatusOr<ClientConfig> load_client_config(const std::filesystem::path& path);
absl::StatusOr<ClientConfig> load_relayed_client_config(const std::filesystem::path& path);
absl::StatusOr<ClusterConfig> load_cluster_config(const std::filesystem::path& path);

// The keys that the daemons' files have too.
void read_tls_files(ConfigFile& file, TlsFiles& tls);
void read_etcd_tls_files(ConfigFile& file, TlsFiles& tls);

}  // namespace remora
