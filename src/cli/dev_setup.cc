#include "cli/dev_setup.h"

#include <fmt/core.h>

#include <array>
#include <map>
#include <random>

#include "base/status_macros.h"
#include "cli/addresses.h"
#include "cli/config.h"
#include "cli/files.h"
#include "cli/sizes.h"

namespace remora::cli {
namespace {

namespace fs = std::filesystem;

// The listen address of each process, by name.
using AddressMap = std::map<std::string, std::string>;

constexpr int kMaxNodeCount = 1000;
constexpr uint64_t kDefaultCapacityBytes = 64 * kGiB;
constexpr Duration kDefaultReplacementDelay = 5s;
// Below the ephemeral range, so no outgoing connection takes the port of a stopped process.
constexpr int kFirstPort = 17398;

struct ClientRole {
  const char* name;
  PeerRole role;
};
constexpr std::array kClientRoles{ClientRole{kAdministratorName, PeerRole::kAdministrator},
                                  ClientRole{"hypervisor", PeerRole::kHypervisor},
                                  ClientRole{"read-only", PeerRole::kReadOnly}};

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
  if (options.is_preallocated && !options.capacity_bytes) {
    return absl::InvalidArgumentError(
        "--preallocate requires --capacity, which every host writes out");
  }
  return validate_capacity(options.capacity_bytes.value_or(kDefaultCapacityBytes));
}

absl::Status check_directory_is_empty(const fs::path& directory) {
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (entry.path().filename() == "lost+found") continue;
    return absl::FailedPreconditionError(
        fmt::format("{} is neither empty nor a dev cluster's directory: it contains {}",
                    directory.string(), entry.path().filename().string()));
  }
  return absl::OkStatus();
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

absl::Status create_certificates(const DevCluster& cluster, const AddressMap& addresses) {
  const TlsFiles files = cluster.get_tls_files("ca");
  const AuthorityFiles authority{files.certificate_path, files.key_path};
  fs::create_directory(fs::path(authority.key_path).parent_path());
  REMORA_RETURN_IF_ERROR(create_certificate_authority(authority));

  std::vector<CertificateRequest> requests{
      {kEtcdName, PeerRole::kNone, {get_address_host(addresses.at(kEtcdName))}},
      {kPlacementName, PeerRole::kAdministrator, {}}};
  for (const auto& [name, role] : kClientRoles) requests.push_back({name, role, {}});
  for (const auto& name : cluster.get_host_names()) requests.push_back({name, PeerRole::kHost, {}});
  for (const CertificateRequest& request : requests) {
    const TlsFiles tls = cluster.get_tls_files(request.name);
    REMORA_RETURN_IF_ERROR(
        issue_certificate(authority, request, tls.certificate_path, tls.key_path).status());
  }
  return absl::OkStatus();
}

TlsFiles get_relative_tls_files(const DevCluster& cluster, const std::string& name,
                                const fs::path& base_directory) {
  const TlsFiles tls = cluster.get_tls_files(name);
  return {fs::path(tls.ca_path).lexically_relative(base_directory),
          fs::path(tls.certificate_path).lexically_relative(base_directory),
          fs::path(tls.key_path).lexically_relative(base_directory)};
}

// `settings` are followed by the keys that select `certificate_name`.
absl::Status create_config(const DevCluster& cluster, const fs::path& path,
                           const std::string& certificate_name, const std::string& settings) {
  const TlsFiles tls = get_relative_tls_files(cluster, certificate_name, path.parent_path());
  return create_file(
      path, fmt::format("{}ca_file = \"{}\"\ncertificate_file = \"{}\"\nkey_file = \"{}\"\n",
                        settings, tls.ca_path, tls.certificate_path, tls.key_path));
}

absl::Status create_client_configs(const DevCluster& cluster, const AddressMap& addresses) {
  const std::string settings =
      fmt::format("placement_endpoints = [\"{}\"]\n", addresses.at(kPlacementName));
  for (const auto& [name, role] : kClientRoles) {
    const fs::path path = cluster.get_directory() / "clients" / name / kClientConfigName;
    REMORA_RETURN_IF_ERROR(create_config(cluster, path, name, settings));
  }
  return create_config(cluster, cluster.get_directory() / kClientConfigName, kAdministratorName,
                       settings);
}

absl::Status create_etcd_config(const DevCluster& cluster, const AddressMap& addresses) {
  const fs::path base_directory = cluster.get_run_directory();
  const TlsFiles tls = get_relative_tls_files(cluster, kEtcdName, base_directory);
  const fs::path data_directory = cluster.get_data_directory(kEtcdName);
  return create_file(
      cluster.get_config_path(kEtcdName),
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
enable-grpc-gateway: false
logger: zap
log-level: warn
)",
                  data_directory.lexically_relative(base_directory).string(),
                  addresses.at(kEtcdName), tls.ca_path, tls.certificate_path, tls.key_path));
}

std::string format_seconds_setting(std::string_view key, Duration duration) {
  return fmt::format("{} = {}\n", key, std::chrono::duration<double>(duration).count());
}

std::string format_host_settings(const DevCluster& cluster, const std::string& name,
                                 const DevOptions& options) {
  const fs::path base_directory = cluster.get_config_path(name).parent_path();
  const std::string& external_directory = cluster.get_external_socket_directory();
  std::string settings = fmt::format(
      "name = \"{0}\"\ndomain = \"{0}\"\ndata_directory = \"{1}\"\ncapacity = \"{2}\"\n"
      "socket_directory = \"{3}/{0}\"\n",
      name, cluster.get_data_directory(name).lexically_relative(base_directory).string(),
      format_exact_size(options.capacity_bytes.value_or(kDefaultCapacityBytes)),
      external_directory.empty() ? "../sockets" : external_directory);
  settings += fmt::format("thin = {}\n", !options.is_preallocated);
  if (options.copy_bytes_per_second) {
    settings += fmt::format("copy_rate_min = \"{0}\"\ncopy_rate_max = \"{0}\"\n",
                            format_exact_size(*options.copy_bytes_per_second));
  }
  if (options.scrub_period) {
    settings += format_seconds_setting("scrub_period_seconds", *options.scrub_period);
  }
  return settings;
}

absl::Status create_daemon_configs(const DevCluster& cluster, const AddressMap& addresses,
                                   const DevOptions& options) {
  const auto create_daemon_config = [&](const std::string& name, const std::string& settings) {
    return create_config(cluster, cluster.get_config_path(name), name,
                         fmt::format("{}listen_address = \"{}\"\netcd_endpoints = [\"{}\"]\n",
                                     settings, addresses.at(name), addresses.at(kEtcdName)));
  };
  for (const std::string& name : cluster.get_host_names()) {
    REMORA_RETURN_IF_ERROR(
        create_daemon_config(name, format_host_settings(cluster, name, options)));
  }
  return create_daemon_config(
      kPlacementName,
      format_seconds_setting("replacement_delay_seconds",
                             options.replacement_delay.value_or(kDefaultReplacementDelay)));
}

absl::Status create_manifest(const DevCluster& cluster) {
  std::string manifest = fmt::format("node_count = {}\n", cluster.get_host_names().size());
  if (const auto& directory = cluster.get_external_socket_directory(); !directory.empty()) {
    manifest += fmt::format("external_socket_directory = \"{}\"\n", directory);
  }
  return create_file(cluster.get_directory() / DevCluster::kManifestName, manifest);
}

}  // namespace

absl::StatusOr<DevCluster> create_dev_cluster(const fs::path& directory,
                                              const DevOptions& options) {
  REMORA_RETURN_IF_ERROR(validate_options(options));
  REMORA_RETURN_IF_ERROR(check_directory_is_empty(directory));
  const fs::path canonical_directory = fs::canonical(directory);
  DevCluster cluster(canonical_directory, *options.node_count,
                     choose_external_socket_directory(canonical_directory, *options.node_count));
  REMORA_ASSIGN_OR_RETURN(const AddressMap addresses, choose_addresses(cluster, options));

  fs::permissions(directory, fs::perms::owner_all);
  REMORA_RETURN_IF_ERROR(create_certificates(cluster, addresses));
  REMORA_RETURN_IF_ERROR(create_client_configs(cluster, addresses));
  REMORA_RETURN_IF_ERROR(create_etcd_config(cluster, addresses));
  REMORA_RETURN_IF_ERROR(create_daemon_configs(cluster, addresses, options));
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
  compare_option("--replacement-delay", options.replacement_delay,
                 placement.placement.host_replacement_delay, kPlacementName);
  for (const std::string& name : hosts) {
    REMORA_ASSIGN_OR_RETURN(const NodeConfig host, load_node_config(cluster.get_config_path(name)));
    compare_option("--capacity", options.capacity_bytes, host.capacity_bytes, name);
    compare_option("--preallocate", options.is_preallocated ? std::optional(false) : std::nullopt,
                   host.store.is_thin, name);
    compare_option("--copy-rate", options.copy_bytes_per_second,
                   host.node.copy_rates.min_bytes_per_second, name);
    compare_option("--scrub-period", options.scrub_period, host.store.scrub_period, name);
  }
  return status;
}

}  // namespace remora::cli
