// The directory of a dev cluster, and the processes that it describes. See docs/dev-clusters.md.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/core_set.h"
#include "config/cluster_directory.h"
#include "dev/launched_process.h"

namespace remora::dev {

// Holds no state of the processes, so several commands can use one directory at once.
class DevCluster : public ClusterDirectory {
 public:
  static constexpr const char* kManifestName = "dev.toml";
  // Followed by hex digits.
  static constexpr std::string_view kExternalSocketPrefix = "/tmp/remora-";

  // Fails with kNotFound if `directory` has no manifest.
  static absl::StatusOr<DevCluster> open(const std::filesystem::path& directory);

  // `directory` is canonical.
  DevCluster(std::filesystem::path directory, int node_count, std::string external_socket_directory,
             CoreSet reserved_cores);

  // Holds the Unix sockets if their paths would be too long inside the cluster's directory.
  // Otherwise empty.
  const std::string& get_external_socket_directory() const { return external_socket_directory_; }
  // Those of all hosts. Only the hosts' I/O threads run on them.
  const CoreSet& get_reserved_cores() const { return reserved_cores_; }

  std::vector<std::string> get_host_names() const;
  // etcd, the placement service, then the hosts.
  std::vector<std::string> get_process_names() const;
  absl::Status validate_process_name(const std::string& name) const;

  std::filesystem::path get_config_path(const std::string& name) const;
  std::filesystem::path get_data_directory(const std::string& name) const;
  std::filesystem::path get_log_path(const std::string& name) const;
  // Holds the lock files, and is the working directory of every process.
  std::filesystem::path get_run_directory() const { return get_directory() / "run"; }
  std::filesystem::path get_lock_path(const std::string& name) const;

  // As the configuration files give it now.
  absl::StatusOr<std::string> get_listen_address(const std::string& name) const;
  // Empty for etcd.
  absl::StatusOr<std::string> get_http_address(const std::string& name) const;
  // Returns nothing if the process is stopped.
  absl::StatusOr<std::optional<Process>> find_process(const std::string& name) const;

 private:
  int node_count_;
  std::string external_socket_directory_;
  CoreSet reserved_cores_;
};

bool is_host_name(const std::string& process_name);

}  // namespace remora::dev
