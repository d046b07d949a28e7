// The configuration files of clients and daemons. docs/configuration.md lists their keys.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <string>
#include <vector>

#include "metadata/names.h"
#include "node/node.h"
#include "placement/placement_service.h"
#include "reactor/certificates.h"
#include "store/store_options.h"

namespace remora::cli {

// The file in a cluster directory that clients read.
inline constexpr const char* kClientConfigName = "client.toml";
// The file with a ClusterConfig.
inline constexpr const char* kClusterConfigName = "cluster.toml";
// The store's disk, in each data directory. The daemon holds an flock() on it.
inline constexpr const char* kStoreLogName = "log";
using metadata::kPlacementName;

struct ClientConfig {
  std::vector<std::string> placement_endpoints;
  std::string socket_path;  // Of a daemon that relays this client's commands, or empty.
  TlsFiles tls;
};

struct DaemonConfig {
  std::vector<std::string> etcd_endpoints;
  TlsFiles etcd_tls;  // As `tls`, unless etcd has an authority of its own.
  TlsFiles tls;
  std::vector<std::string> relayed_client_paths;
  std::string log_level = "info";
  std::string http_address;
};

struct DeviceConfig {
  std::string directory;
  uint64_t capacity_bytes = 0;
};

struct NodeConfig {
  DaemonConfig daemon;
  NodeOptions node;
  StoreOptions store;
  std::vector<DeviceConfig> devices;
  std::string socket_directory;
};

struct PlacementConfig {
  DaemonConfig daemon;
  PlacementOptions placement;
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
absl::StatusOr<NodeConfig> load_node_config(const std::filesystem::path& path);
absl::StatusOr<PlacementConfig> load_placement_config(const std::filesystem::path& path);

absl::Status validate_domain(const std::string& domain);
absl::Status validate_capacity(uint64_t capacity_bytes);
// Fails if the path of an attachment's socket in `directory` would not fit in a sockaddr_un.
absl::Status validate_socket_directory(const std::string& directory);

}  // namespace remora::cli
