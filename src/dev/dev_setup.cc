#include "dev/dev_setup.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <map>
#include <random>

#include "base/status_macros.h"
#include "config/addresses.h"
#include "config/config_templates.h"
#include "config/daemon_config.h"
#include "os/files.h"

namespace remora::dev {
namespace {

namespace fs = std::filesystem;

// The listen address of each process, by name.
using AddressMap = std::map<std::string, std::string>;

constexpr int kMaxNodeCount = 1000;
constexpr int kMaxDeviceCount = 16;
// All hosts share one disk, so the hosts of a larger cluster share the copy_rate_min of this many.
constexpr size_t kMaxFullRateHostCount = 8;
constexpr uint64_t kDefaultCapacityBytes = 64 * kGiB;
constexpr Duration kDefaultReplacementDelay = 5s;
// Below the ephemeral range, so no outgoing connection takes the port of a stopped process.
constexpr int kFirstPort = 17398;

// A dev cluster has one client of each, with the role's name.
constexpr std::array kClientRoles{PeerRole::kAdministrator, PeerRole::kVolumeManager,
                                  PeerRole::kHypervisor, PeerRole::kReadOnly};

absl::Status validate_core_options(const CoreSet& cores, int node_count,
                                   std::optional<int> io_thread_count) {
  const auto host_core_count = std::ssize(cores) / node_count;
  if (host_core_count < 1 || host_core_count > kMaxIoThreadCount) {
    return absl::InvalidArgumentError(
        fmt::format("--reserved-cores {}: expected 1 to {} cores for each of {} hosts",
                    format_cores(cores), kMaxIoThreadCount, node_count));
  }
  if (io_thread_count && io_thread_count != host_core_count) {
    return absl::InvalidArgumentError(
        fmt::format("--io-threads {} differs from each host's {} of --reserved-cores {}; omit it",
                    *io_thread_count, host_core_count, format_cores(cores)));
  }
  return absl::OkStatus();
}

// The cores that remain after an even division stay unused.
CoreSet select_host_cores(const DevCluster& cluster, const std::string& name) {
  const std::vector<std::string> hosts = cluster.get_host_names();
  const auto count = std::ssize(cluster.get_reserved_cores()) / std::ssize(hosts);
  const auto first = std::next(cluster.get_reserved_cores().begin(),
                               count * (std::ranges::find(hosts, name) - hosts.begin()));
  return {first, std::next(first, count)};
}

absl::Status validate_options(const DevOptions& options) {
  if (!options.node_count) return absl::InvalidArgumentError("a new cluster requires --nodes N");
  if (*options.node_count < kCopyCount) {
    return absl::InvalidArgumentError(
        fmt::format("--nodes {}: a cluster needs at least {} hosts, one for each of three copies",
                    *options.node_count, kCopyCount));
  }
  if (*options.node_count > kMaxNodeCount) {
    return absl::InvalidArgumentError(
        fmt::format("--nodes {} exceeds the maximum of {}", *options.node_count, kMaxNodeCount));
  }
  if (options.copy_bytes_per_second == 0) {
    return absl::InvalidArgumentError("--copy-rate must be above zero");
  }
  if (const int count = options.io_thread_count.value_or(1);
      count < 1 || count > kMaxIoThreadCount) {
    return absl::InvalidArgumentError(
        fmt::format("--io-threads must be from 1 to {}, got {}", kMaxIoThreadCount, count));
  }
  if (const int count = options.device_count.value_or(1); count < 1 || count > kMaxDeviceCount) {
    return absl::InvalidArgumentError(
        fmt::format("--devices {}: expected 1 to {}", count, kMaxDeviceCount));
  }
  if (options.zone_count &&
      (*options.zone_count < 1 || *options.zone_count > *options.node_count)) {
    return absl::InvalidArgumentError(
        fmt::format("--zones {}: expected 1 to {}, the number of hosts", *options.zone_count,
                    *options.node_count));
  }
  if (options.reserved_cores) {
    REMORA_RETURN_IF_ERROR(validate_core_options(*options.reserved_cores, *options.node_count,
                                                 options.io_thread_count));
  }
  if (options.is_preallocated && !options.capacity_bytes) {
    return absl::InvalidArgumentError(
        "--preallocate requires --capacity, which every host writes out");
  }
  return validate_capacity(options.capacity_bytes.value_or(kDefaultCapacityBytes));
}

std::string choose_external_socket_directory(const fs::path& directory, int node_count) {
  const fs::path longest = directory / "sockets" / fmt::format("host{}", node_count - 1);
  if (validate_socket_directory(longest).ok()) return "";
  std::random_device random;
  return fmt::format("{}{:08x}{:08x}", DevCluster::kExternalSocketPrefix, random(), random());
}

absl::StatusOr<AddressMap> choose_addresses(const DevCluster& cluster, const DevOptions& options) {
  std::random_device random;
  std::uniform_int_distribution octet(1, 254);
  const std::string ip = fmt::format("127.{}.{}.{}", octet(random), octet(random), octet(random));
  AddressMap addresses;
  int port = kFirstPort;
  for (const std::string& name : cluster.get_process_names()) {
    addresses[name] = fmt::format("{}:{}", ip, port++);
  }
  for (const std::string& assignment : options.addresses) {
    const size_t separator = assignment.find('=');
    if (separator == std::string::npos) {
      return absl::InvalidArgumentError("--address " + assignment + ": expected NAME=IP:PORT");
    }
    const std::string name = assignment.substr(0, separator);
    REMORA_RETURN_IF_ERROR(cluster.validate_process_name(name));
    addresses[name] = assignment.substr(separator + 1);
    REMORA_RETURN_IF_ERROR(validate_endpoint(addresses[name]));
  }
  return addresses;
}

absl::Status create_certificates(const DevCluster& cluster, const ClusterConfig& config) {
  REMORA_RETURN_IF_ERROR(cluster.create_authority());
  std::vector<CertificateRequest> requests{make_etcd_request(config), make_placement_request()};
  for (const PeerRole role : kClientRoles)
    requests.push_back({std::string(get_role_name(role)), role});
  for (const auto& name : cluster.get_host_names()) requests.push_back({name, PeerRole::kHost});
  for (const auto& request : requests) REMORA_RETURN_IF_ERROR(cluster.issue_certificate(request));
  return absl::OkStatus();
}

fs::path get_socket_directory(const DevCluster& cluster, const std::string& name) {
  const fs::path external_directory = cluster.get_external_socket_directory();
  return (external_directory.empty() ? cluster.get_directory() / "sockets" : external_directory) /
         name;
}

fs::path get_client_config_path(const DevCluster& cluster, PeerRole role) {
  return cluster.get_directory() / "clients" / get_role_name(role) / kClientConfigName;
}

absl::Status create_client_configs(const DevCluster& cluster, const ClusterConfig& config) {
  const auto create_config = [&](const fs::path& path, PeerRole role) {
    const std::string name(get_role_name(role));
    return make_client_config(cluster, path, config, name,
                              get_socket_directory(cluster, "clients") / (name + ".sock"))
        .create_file();
  };
  for (const PeerRole role : kClientRoles) {
    REMORA_RETURN_IF_ERROR(create_config(get_client_config_path(cluster, role), role));
  }
  return create_config(cluster.get_directory() / kClientConfigName, PeerRole::kAdministrator);
}

absl::Status create_etcd_config(const DevCluster& cluster, const AddressMap& addresses) {
  const auto make_relative = [&](const fs::path& path) {
    return path.lexically_relative(cluster.get_run_directory()).string();
  };
  const TlsFiles tls = cluster.get_tls_files(kEtcdName);
  return create_file(cluster.get_config_path(kEtcdName),
                     fmt::format(R"(# Paths are relative to etcd's working directory, run/.
name: etcd
data-dir: {0}
listen-client-urls: https://{1}
advertise-client-urls: https://{1}
client-transport-security:
  client-cert-auth: true
  trusted-ca-file: {2}
  cert-file: {3}
  key-file: {4}
# The only member has no peers, so this is a Unix socket in the working directory.
listen-peer-urls: unix://etcd-peer:0
initial-advertise-peer-urls: unix://etcd-peer:0
initial-cluster: etcd=unix://etcd-peer:0
heartbeat-interval: 20
election-timeout: 100
auto-compaction-mode: periodic
auto-compaction-retention: 5m
snapshot-count: 10000
experimental-watch-progress-notify-interval: 30000000000  # 30 s
enable-grpc-gateway: false
logger: zap
log-level: warn
)",
                                 make_relative(cluster.get_data_directory(kEtcdName)),
                                 addresses.at(kEtcdName), make_relative(tls.ca_path),
                                 make_relative(tls.certificate_path), make_relative(tls.key_path)));
}

// One device is the host's data directory itself, and several are its subdirectories.
std::vector<fs::path> list_device_directories(const fs::path& directory, int device_count) {
  if (device_count == 1) return {directory};
  std::vector<fs::path> paths(device_count);
  for (int index = 0; index < device_count; ++index)
    paths[index] = directory / fmt::format("device{}", index);
  return paths;
}

std::string select_host_zone(const DevCluster& cluster, const std::string& name,
                             const DevOptions& options) {
  if (!options.zone_count) return "";
  const std::vector<std::string> hosts = cluster.get_host_names();
  return fmt::format("zone{}", (std::ranges::find(hosts, name) - hosts.begin()) *
                                   *options.zone_count / std::ssize(hosts));
}

absl::Status create_host_config(const DevCluster& cluster, const ClusterConfig& config,
                                const std::string& name, const std::string& address,
                                const DevOptions& options) {
  ConfigWriter writer =
      make_node_config(cluster, cluster.get_config_path(name), config,
                       {.name = name,
                        .domain = name,
                        .zone = select_host_zone(cluster, name, options),
                        .listen_address = address,
                        .data_directories = list_device_directories(
                            cluster.get_data_directory(name), options.device_count.value_or(1)),
                        .capacity_bytes = options.capacity_bytes.value_or(kDefaultCapacityBytes),
                        .is_thin = !options.is_preallocated,
                        .socket_directory = get_socket_directory(cluster, name),
                        .reserved_cores = select_host_cores(cluster, name)});
  if (options.copy_bytes_per_second) {
    writer.add_size("copy_rate_min", *options.copy_bytes_per_second);
    writer.add_size("copy_rate_max", *options.copy_bytes_per_second);
  } else if (const size_t host_count = cluster.get_host_names().size();
             host_count > kMaxFullRateHostCount) {
    const uint64_t default_rate = NodeOptions().copy_rates.min_bytes_per_second;
    writer.add_size("copy_rate_min", default_rate * kMaxFullRateHostCount / host_count);
  }
  if (!options.reserved_cores) {
    writer.add_count("io_thread_count", options.io_thread_count.value_or(choose_io_thread_count(
                                            options.device_count.value_or(1),
                                            static_cast<int>(cluster.get_host_names().size()))));
  }
  if (options.scrub_period) writer.add_seconds("scrub_period_seconds", *options.scrub_period);
  return writer.create_file();
}

// The placement service relays the clients' commands, because any host may be stopped.
absl::Status create_placement_config(const DevCluster& cluster, const ClusterConfig& config,
                                     const DevOptions& options) {
  ConfigWriter writer = make_placement_config(cluster, cluster.get_config_path(kPlacementName),
                                              config, config.placement_endpoints.front());
  writer.add_seconds("replacement_delay_seconds",
                     options.replacement_delay.value_or(kDefaultReplacementDelay));
  if (options.max_overcommit) writer.add_ratio("max_overcommit", *options.max_overcommit);
  std::vector<fs::path> client_paths(kClientRoles.size());
  std::ranges::transform(kClientRoles, client_paths.begin(),
                         [&](PeerRole role) { return get_client_config_path(cluster, role); });
  writer.add_paths("relayed_clients", client_paths);
  return writer.create_file();
}

absl::Status create_manifest(const DevCluster& cluster) {
  std::string manifest = fmt::format("node_count = {}\n", cluster.get_host_names().size());
  if (const auto& directory = cluster.get_external_socket_directory(); !directory.empty()) {
    manifest += fmt::format("external_socket_directory = \"{}\"\n", directory);
  }
  if (!cluster.get_reserved_cores().empty()) {
    manifest +=
        fmt::format("reserved_cores = \"{}\"\n", format_cores(cluster.get_reserved_cores()));
  }
  return create_file(cluster.get_directory() / DevCluster::kManifestName, manifest);
}

}  // namespace

absl::StatusOr<DevCluster> create_dev_cluster(const fs::path& directory,
                                              const DevOptions& options) {
  REMORA_RETURN_IF_ERROR(validate_options(options));
  REMORA_RETURN_IF_ERROR(check_directory_is_empty(directory, "a dev cluster"));
  const fs::path canonical_directory = fs::canonical(directory);
  DevCluster cluster(canonical_directory, *options.node_count,
                     choose_external_socket_directory(canonical_directory, *options.node_count),
                     options.reserved_cores.value_or(CoreSet()));
  REMORA_ASSIGN_OR_RETURN(const AddressMap addresses, choose_addresses(cluster, options));

  fs::permissions(directory, fs::perms::owner_all);
  const ClusterConfig config{.placement_endpoints = {addresses.at(kPlacementName)},
                             .etcd_endpoints = {addresses.at(kEtcdName)}};
  REMORA_RETURN_IF_ERROR(create_certificates(cluster, config));
  REMORA_RETURN_IF_ERROR(create_client_configs(cluster, config));
  REMORA_RETURN_IF_ERROR(create_etcd_config(cluster, addresses));
  REMORA_RETURN_IF_ERROR(create_placement_config(cluster, config, options));
  for (const std::string& name : cluster.get_host_names()) {
    REMORA_RETURN_IF_ERROR(create_host_config(cluster, config, name, addresses.at(name), options));
  }
  REMORA_RETURN_IF_ERROR(create_manifest(cluster));  // Last: it marks the directory as complete.
  return cluster;
}

absl::Status check_dev_options(const DevCluster& cluster, const DevOptions& options) {
  const std::vector<std::string> hosts = cluster.get_host_names();
  if (options.node_count && *options.node_count != std::ssize(hosts)) {
    return absl::FailedPreconditionError(
        fmt::format("--nodes {}: the existing cluster in {} has {} hosts", *options.node_count,
                    cluster.get_directory().string(), hosts.size()));
  }
  if (options.reserved_cores && options.reserved_cores != cluster.get_reserved_cores()) {
    return absl::FailedPreconditionError(
        fmt::format("--reserved-cores {}: the existing cluster in {} reserves '{}'",
                    format_cores(*options.reserved_cores), cluster.get_directory().string(),
                    format_cores(cluster.get_reserved_cores())));
  }
  absl::Status status;
  const auto compare_option = [&](const char* option, const auto& given, const auto& configured,
                                  const std::string& name) {
    if (!given || *given == configured) return;
    status.Update(absl::FailedPreconditionError(
        fmt::format("{} differs from the existing cluster's value in {}; omit the option, "
                    "edit that file, or use an empty directory",
                    option, cluster.get_config_path(name).string())));
  };
  REMORA_ASSIGN_OR_RETURN(const PlacementConfig placement,
                          load_placement_config(cluster.get_config_path(kPlacementName)));
  compare_option("--max-overcommit", options.max_overcommit, placement.placement.max_overcommit,
                 kPlacementName);
  compare_option("--replacement-delay", options.replacement_delay,
                 placement.placement.host_replacement_delay, kPlacementName);
  for (const std::string& name : hosts) {
    REMORA_ASSIGN_OR_RETURN(const NodeConfig host, load_node_config(cluster.get_config_path(name)));
    compare_option("--capacity", options.capacity_bytes, host.devices.front().capacity_bytes, name);
    if (options.zone_count)
      compare_option("--zones", std::optional(select_host_zone(cluster, name, options)),
                     host.node.zone, name);
    compare_option("--devices", options.device_count, std::ssize(host.devices), name);
    compare_option("--io-threads", options.io_thread_count, host.io_thread_count, name);
    compare_option("--preallocate", options.is_preallocated ? std::optional(false) : std::nullopt,
                   host.store.is_thin, name);
    compare_option("--copy-rate", options.copy_bytes_per_second,
                   host.node.copy_rates.min_bytes_per_second, name);
    compare_option("--scrub-period", options.scrub_period, host.store.scrub_period, name);
  }
  return status;
}

}  // namespace remora::dev
