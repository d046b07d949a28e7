// The configuration files that the set-up commands and dev clusters create.
#pragma once

#include <filesystem>
#include <string>

#include "base/core_set.h"
#include "config/cluster_directory.h"
#include "config/config.h"
#include "config/config_writer.h"

namespace remora {

struct HostSettings {
  std::string name;
  std::string domain;
  std::string zone;  // Optional.
  std::string listen_address;
  std::vector<std::filesystem::path> data_directories;
  uint64_t capacity_bytes = 0;  // Of each.
  bool is_thin = false;
  std::filesystem::path socket_directory;
  CoreSet reserved_cores;
};

void add_tls_files(ConfigWriter& writer, const std::string& key_prefix, const TlsFiles& tls);

// Each returns the content of the file at `path`, which uses the certificates in `directory`. The
// caller may add optional keys. `socket_path` may be empty.
ConfigWriter make_client_config(const ClusterDirectory& directory,
                                const std::filesystem::path& path, const ClusterConfig& cluster,
                                const std::string& certificate_name,
                                const std::filesystem::path& socket_path);
ConfigWriter make_node_config(const ClusterDirectory& directory, const std::filesystem::path& path,
                              const ClusterConfig& cluster, const HostSettings& host);
ConfigWriter make_placement_config(const ClusterDirectory& directory,
                                   const std::filesystem::path& path, const ClusterConfig& cluster,
                                   const std::string& listen_address);

// The content of cluster.toml in `directory`.
ConfigWriter make_cluster_config(const ClusterDirectory& directory, const ClusterConfig& cluster);

// Returns `client_address` with the next port.
std::string get_etcd_peer_address(const std::string& client_address);

// The environment of the etcd member that serves clients on `address`, and its peers on the next
// port, without the CRL. Both systemd and a shell can read it.
absl::StatusOr<std::string> format_etcd_environment(const ClusterDirectory& directory,
                                                    const ClusterConfig& cluster,
                                                    const std::string& address,
                                                    const std::filesystem::path& data_directory);

}  // namespace remora
