// The configuration files of the daemons. docs/configuration.md lists their keys.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <string>
#include <vector>

#include "base/core_set.h"
#include "config/config.h"
#include "node/node.h"
#include "placement/placement_service.h"
#include "store/format/store_options.h"

namespace remora {

// The store's disk, in each data directory. The daemon holds an flock() on it.
inline constexpr const char* kStoreLogName = "log";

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
  std::string fault_path = {};  // For inject_disk_faults(). Empty in production.
};

struct NodeConfig {
  DaemonConfig daemon;
  NodeOptions node;
  StoreOptions store;
  std::vector<DeviceConfig> devices;
  std::string socket_directory;
  int io_thread_count = 0;
  CoreSet reserved_cores;  // Empty, or one for each I/O thread.
};

inline constexpr int kMaxIoThreadCount = 64;
// Returns a thread for each device and four for volumes, within 1 / `share_count` of the cores.
int choose_io_thread_count(int device_count, int share_count);

struct PlacementConfig {
  DaemonConfig daemon;
  PlacementOptions placement;
};

// Paths in the results are absolute. Errors name the file, the line and the expected form.
absl::StatusOr<NodeConfig> load_node_config(const std::filesystem::path& path);
absl::StatusOr<PlacementConfig> load_placement_config(const std::filesystem::path& path);

absl::Status validate_reserved_cores(const CoreSet& cores);
absl::Status validate_capacity(uint64_t capacity_bytes);
// Fails if `directory` has no store yet, and too little free space for one and its block map.
absl::Status check_store_fits(const std::filesystem::path& directory, uint64_t capacity_bytes);
// Fails if a process has one of the data files open, and does not exit within 2 s.
absl::Status check_host_is_stopped(const NodeConfig& config);
// Fails if the path of an attachment's socket in `directory` would not fit in a sockaddr_un.
absl::Status validate_socket_directory(const std::string& directory);

}  // namespace remora
