// Creation of a dev cluster's certificates and configuration files.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "dev/dev_cluster.h"

namespace remora::dev {

// An absent value selects the default for a new cluster, and the stored value for an existing one.
struct DevOptions {
  std::optional<int> node_count;
  std::optional<int> zone_count;
  std::optional<int> device_count;
  std::optional<int> io_thread_count;
  std::optional<CoreSet> reserved_cores;  // Of all hosts.
  std::optional<uint64_t> capacity_bytes;
  bool is_preallocated = false;
  std::optional<uint64_t> copy_bytes_per_second;
  std::optional<Duration> replacement_delay;
  std::optional<double> max_overcommit;
  std::optional<Duration> scrub_period;
  // "NAME=IP:PORT". Other processes get fixed ports on a random address in 127.0.0.0/8, which lets
  // clusters start at once, and restart, without competing for ports.
  std::vector<std::string> addresses;
};

// `directory` exists and must be empty. Invalid options leave it so. Paths in the files are
// relative, so the directory can be moved or copied to other machines.
absl::StatusOr<DevCluster> create_dev_cluster(const std::filesystem::path& directory,
                                              const DevOptions& options);

// Fails if one of `options` differs from the cluster's configuration.
absl::Status check_dev_options(const DevCluster& cluster, const DevOptions& options);

}  // namespace remora::dev
