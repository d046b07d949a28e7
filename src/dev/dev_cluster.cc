#include "dev/dev_cluster.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>

#include "base/status_macros.h"
#include "config/config_file.h"
#include "config/daemon_config.h"

namespace remora::dev {
namespace {

// `dev down` deletes this directory, so it must be one that `dev init` could have chosen.
absl::Status validate_external_socket_directory(const std::string& path) {
  constexpr std::string_view kPrefix = DevCluster::kExternalSocketPrefix;
  if (path.starts_with(kPrefix) && path.size() > kPrefix.size() &&
      std::ranges::all_of(path.substr(kPrefix.size()), absl::ascii_isxdigit)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(fmt::format("expected {} and hex digits", kPrefix));
}

}  // namespace

absl::StatusOr<DevCluster> DevCluster::open(const std::filesystem::path& directory) {
  if (!std::filesystem::exists(directory / kManifestName)) {
    return absl::NotFoundError(fmt::format("{} is not a dev cluster's directory: it has no {}",
                                           directory.string(), kManifestName));
  }
  int node_count = 0;
  std::string external_socket_directory;
  ConfigFile file(directory / kManifestName);
  file.read_count("node_count", ConfigFile::Presence::kRequired, node_count);
  file.read_string("external_socket_directory", ConfigFile::Presence::kOptional,
                   external_socket_directory, validate_external_socket_directory);
  CoreSet reserved_cores;
  file.read_cores("reserved_cores", reserved_cores);
  REMORA_RETURN_IF_ERROR(file.finish());
  return DevCluster(std::filesystem::canonical(directory), node_count, external_socket_directory,
                    reserved_cores);
}

DevCluster::DevCluster(std::filesystem::path directory, int node_count,
                       std::string external_socket_directory, CoreSet reserved_cores)
    : ClusterDirectory(std::move(directory)),
      node_count_(node_count),
      external_socket_directory_(std::move(external_socket_directory)),
      reserved_cores_(std::move(reserved_cores)) {}

std::vector<std::string> DevCluster::get_host_names() const {
  std::vector<std::string> names;
  names.reserve(node_count_);
  for (int index = 0; index < node_count_; ++index) names.push_back(fmt::format("host{}", index));
  return names;
}

std::vector<std::string> DevCluster::get_process_names() const {
  std::vector<std::string> names = get_host_names();
  names.insert(names.begin(), {kEtcdName, kPlacementName});
  return names;
}

absl::Status DevCluster::validate_process_name(const std::string& name) const {
  if (std::ranges::count(get_process_names(), name) != 0) return absl::OkStatus();
  return absl::NotFoundError(
      fmt::format("unknown host or process '{}'; expected {}, {} or host0 to host{}", name,
                  kEtcdName, kPlacementName, node_count_ - 1));
}

std::filesystem::path DevCluster::get_config_path(const std::string& name) const {
  return get_directory() / "config" / (name + (name == kEtcdName ? ".yaml" : ".toml"));
}

std::filesystem::path DevCluster::get_data_directory(const std::string& name) const {
  return get_directory() / "data" / name;
}

std::filesystem::path DevCluster::get_log_path(const std::string& name) const {
  return get_directory() / "logs" / (name + ".log");
}

std::filesystem::path DevCluster::get_lock_path(const std::string& name) const {
  return get_run_directory() / (name + ".lock");
}

absl::StatusOr<std::string> DevCluster::get_listen_address(const std::string& name) const {
  if (is_host_name(name)) {
    REMORA_ASSIGN_OR_RETURN(const NodeConfig config, load_node_config(get_config_path(name)));
    return config.node.listen_address;
  }
  REMORA_ASSIGN_OR_RETURN(const PlacementConfig config,
                          load_placement_config(get_config_path(kPlacementName)));
  return name == kEtcdName ? config.daemon.etcd_endpoints[0] : config.placement.listen_address;
}

absl::StatusOr<std::string> DevCluster::get_http_address(const std::string& name) const {
  if (name == kEtcdName) return "";
  if (is_host_name(name)) {
    REMORA_ASSIGN_OR_RETURN(const NodeConfig config, load_node_config(get_config_path(name)));
    return config.daemon.http_address;
  }
  REMORA_ASSIGN_OR_RETURN(const auto config, load_placement_config(get_config_path(name)));
  return config.daemon.http_address;
}

absl::StatusOr<std::optional<Process>> DevCluster::find_process(const std::string& name) const {
  return Process::find(get_lock_path(name));
}

bool is_host_name(const std::string& process_name) {
  return process_name != kEtcdName && process_name != kPlacementName;
}

}  // namespace remora::dev
