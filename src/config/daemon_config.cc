#include "config/daemon_config.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>
#include <sys/un.h>

#include "base/network_address.h"
#include "base/status_macros.h"
#include "base/thread_cores.h"
#include "config/addresses.h"
#include "config/config_file.h"
#include "config/sizes.h"
#include "metadata/domain_names.h"
#include "metadata/names.h"
#include "os/command_output.h"
#include "os/files.h"

namespace remora {
namespace {

using enum ConfigFile::Presence;

// Twice what the store reserves for itself on a small disk.
constexpr uint64_t kMinCapacityBytes = 32 * kMiB;
// As for `copies limit`. Far below it, one slice takes so long that the rate never rises.
constexpr uint64_t kMinCopyBytesPerSecond = kMiB;
// A copy_rate_max below this has lost its unit. One above it is a deliberate limit.
constexpr uint64_t kUnitlessCopyRateThreshold = 64 * kKiB;
constexpr int kMaxDscp = 63;
constexpr size_t kMaxSocketDirectoryBytes =
    sizeof(sockaddr_un::sun_path) - sizeof("/0123456789abcdef.sock");

absl::Status validate_log_level(const std::string& level) {
  if (level == "debug" || level == "info" || level == "warning" || level == "error") {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError("expected debug, info, warning or error, found '" + level +
                                    "'");
}

// An ambiguous name is only a warning, so that a host that ran with it starts after an upgrade.
absl::Status check_configured_domain(const std::string& domain) {
  absl::Status status = metadata::validate_domain(domain);
  if (status.ok() || absl::StripAsciiWhitespace(domain).empty()) return status;
  print_diagnostic("remora: warning: domain: " + std::string(status.message()));
  return absl::OkStatus();
}

// A lower rate is not an error, so that a host that ran with it starts after an upgrade.
void raise_copy_rate(std::string_view key, uint64_t& bytes_per_second, uint64_t lower_bound) {
  if (bytes_per_second >= lower_bound) return;
  print_diagnostic(fmt::format("remora: warning: {}={} per second is too low, and is raised to {}",
                               key, format_exact_size(bytes_per_second),
                               format_exact_size(lower_bound)));
  bytes_per_second = lower_bound;
}

// Daemons whose listen addresses differ in the port, or in a loopback IP, get different results.
std::string get_default_http_address(const std::string& listen_address) {
  constexpr int kPortOffset = 2000;
  const int port = get_address_port(listen_address);
  const bool is_loopback = is_loopback_ip(get_address_host(listen_address));
  return replace_address_port(
      is_loopback ? listen_address : "127.0.0.1",
      port == 0 || port + kPortOffset > UINT16_MAX ? 0 : port + kPortOffset);
}

void read_daemon_config(ConfigFile& file, const std::string& listen_address, DaemonConfig& config) {
  config.http_address = get_default_http_address(listen_address);
  file.read_string("http_address", kOptional, config.http_address, validate_bind_address);
  file.read_strings("etcd_endpoints", config.etcd_endpoints, validate_etcd_endpoint);
  read_tls_files(file, config.tls);
  config.etcd_tls = config.tls;
  read_etcd_tls_files(file, config.etcd_tls);
  file.read_optional_paths("relayed_clients", config.relayed_client_paths);
  file.read_string("log_level", kOptional, config.log_level, validate_log_level);
}

bool is_ip_or_dns_name(const std::string& address) {
  const auto is_name_character = [](unsigned char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '-' ||
           character == '_';
  };
  return (!address.empty() && std::ranges::all_of(address, is_name_character)) ||
         validate_bind_address(address + ":0").ok() ||
         validate_bind_address("[" + address + "]:0").ok();
}

void read_host_aliases(ConfigFile& file, std::map<std::string, std::string>& hosts_by_alias) {
  const auto add_alias = [&](const std::string& entry) {
    const size_t separator = entry.find('=');
    const std::string address = entry.substr(0, separator);
    if (separator == std::string::npos || !is_ip_or_dns_name(address)) {
      return absl::InvalidArgumentError(fmt::format(
          "expected ADDRESS=HOST, where ADDRESS is an IP or a DNS name without a port, found '{}'",
          entry));
    }
    const std::string host = entry.substr(separator + 1);
    if (const std::string& first_host = hosts_by_alias.emplace(address, host).first->second;
        first_host != host) {
      return absl::InvalidArgumentError(
          fmt::format("'{}' is an alias of both '{}' and '{}'", address, first_host, host));
    }
    return metadata::validate_host_name(host);
  };
  std::vector<std::string> entries;
  file.read_strings("host_aliases", entries, add_alias, kOptional);
}

void read_domain_groups(ConfigFile& file, placement::DomainGroups& groups) {
  const auto add_domain = [&](const std::string& entry) {
    const size_t separator = entry.rfind('=');
    if (separator == std::string::npos)
      return absl::InvalidArgumentError(fmt::format("expected DOMAIN=GROUP, found '{}'", entry));
    const std::string domain = entry.substr(0, separator);
    const std::string group = entry.substr(separator + 1);
    REMORA_RETURN_IF_ERROR(metadata::validate_domain(domain));
    REMORA_RETURN_IF_ERROR(metadata::validate_domain(group));
    if (groups.emplace(metadata::normalize_domain(domain), metadata::normalize_domain(group))
            .second)
      return absl::OkStatus();
    return absl::InvalidArgumentError(fmt::format("domain '{}' is listed twice", domain));
  };
  std::vector<std::string> entries;
  file.read_strings("domain_groups", entries, add_domain, kOptional);
}

}  // namespace

int choose_io_thread_count(int device_count, int share_count) {
  return std::clamp(static_cast<int>(get_thread_cores().size()) / share_count, 1,
                    std::min(device_count + 4, kMaxIoThreadCount));
}

absl::StatusOr<NodeConfig> load_node_config(const std::filesystem::path& path) {
  NodeConfig config;
  ConfigFile file(path);
  file.read_string("name", kRequired, config.node.host_name, metadata::validate_host_name);
  file.read_string("domain", kRequired, config.node.domain, check_configured_domain);
  config.node.domain = metadata::normalize_domain(config.node.domain);
  file.read_string("zone", kOptional, config.node.zone, metadata::validate_domain);
  config.node.zone = metadata::normalize_domain(config.node.zone);
  file.read_string("listen_address", kRequired, config.node.listen_address,
                   validate_listen_address);
  file.read_string("replaced_address", kOptional, config.node.replaced_address,
                   validate_listen_address);
  config.node.listen_address = canonicalize_address(config.node.listen_address);
  config.node.replaced_address = canonicalize_address(config.node.replaced_address);
  std::vector<std::string> directories;
  std::vector<uint64_t> capacities;
  file.read_paths("data_directory", directories);
  file.read_sizes("capacity", directories.size(), capacities, validate_capacity);
  config.store.is_thin = false;
  file.read_boolean("thin", config.store.is_thin);
  config.store.discards_free_segments = true;
  file.read_boolean("discard", config.store.discards_free_segments);
  file.read_boolean("recycle_segments", config.store.can_recycle_segments);
  std::string fault_path;
  file.read_optional_path("disk_fault_file", fault_path);
  file.read_path("socket_directory", config.socket_directory, validate_socket_directory);
  file.read_size("copy_rate_min", kOptional, config.node.copy_rates.min_bytes_per_second);
  file.read_size("copy_rate_max", kOptional, config.node.copy_rates.max_bytes_per_second);
  file.read_count("copy_dscp", kOptional, config.node.copy_dscp, kMaxDscp);
  file.read_cores("reserved_cores", config.reserved_cores);
  const auto reserved_count = static_cast<int>(config.reserved_cores.size());
  config.io_thread_count = reserved_count > 0
                               ? reserved_count
                               : choose_io_thread_count(static_cast<int>(directories.size()), 4);
  file.read_count("io_thread_count", kOptional, config.io_thread_count, kMaxIoThreadCount);
  uint64_t map_cache_bytes = 0;
  file.read_size("map_cache", kOptional, map_cache_bytes);
  if (map_cache_bytes != 0) config.store.map_cache_bytes = map_cache_bytes;
  file.read_seconds("scrub_period_seconds", config.store.scrub_period);
  read_daemon_config(file, config.node.listen_address, config.daemon);
  REMORA_RETURN_IF_ERROR(file.finish());
  REMORA_RETURN_IF_ERROR(validate_reserved_cores(config.reserved_cores));
  if (reserved_count > 0 && config.io_thread_count != reserved_count) {
    return absl::InvalidArgumentError(
        fmt::format("{}: io_thread_count={} differs from the size of reserved_cores={}; omit it",
                    path.string(), config.io_thread_count, format_cores(config.reserved_cores)));
  }
  CopyRates& rates = config.node.copy_rates;
  if (rates.min_bytes_per_second > rates.max_bytes_per_second) {
    return absl::InvalidArgumentError(fmt::format("{}: copy_rate_min={} exceeds copy_rate_max={}",
                                                  path.string(),
                                                  format_exact_size(rates.min_bytes_per_second),
                                                  format_exact_size(rates.max_bytes_per_second)));
  }
  if (rates.max_bytes_per_second < kUnitlessCopyRateThreshold) {
    raise_copy_rate("copy_rate_max", rates.max_bytes_per_second, kMinCopyBytesPerSecond);
  }
  raise_copy_rate("copy_rate_min", rates.min_bytes_per_second,
                  std::min(kMinCopyBytesPerSecond, rates.max_bytes_per_second));
  for (size_t index = 0; index < directories.size(); ++index) {
    config.devices.push_back({directories[index], capacities[index], fault_path});
  }
  config.store.host_name = config.node.host_name;
  return config;
}

absl::StatusOr<PlacementConfig> load_placement_config(const std::filesystem::path& path) {
  PlacementConfig config;
  ConfigFile file(path);
  file.read_string("listen_address", kRequired, config.placement.listen_address, validate_endpoint);
  config.placement.listen_address = canonicalize_address(config.placement.listen_address);
  file.read_seconds("replacement_delay_seconds", config.placement.host_replacement_delay);
  file.read_seconds("step_interval_seconds", config.placement.step_interval);
  file.read_ratio("max_overcommit", config.placement.max_overcommit);
  read_host_aliases(file, config.placement.control_plane.hosts_by_alias);
  read_domain_groups(file, config.placement.domain_groups);
  read_daemon_config(file, config.placement.listen_address, config.daemon);
  REMORA_RETURN_IF_ERROR(file.finish());
  return config;
}

absl::Status validate_reserved_cores(const CoreSet& cores) {
  if (cores.size() <= kMaxIoThreadCount) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("reserved_cores={} has {} cores, expected at most {}", format_cores(cores),
                  cores.size(), kMaxIoThreadCount));
}

absl::Status validate_capacity(uint64_t capacity_bytes) {
  if (capacity_bytes >= kMinCapacityBytes) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("a capacity of {} is below the minimum of {}",
                                                format_exact_size(capacity_bytes),
                                                format_exact_size(kMinCapacityBytes)));
}

// The capacity cannot change later, and a map that runs out of space fails its store.
absl::Status check_store_fits(const std::filesystem::path& directory, uint64_t capacity_bytes) {
  const std::filesystem::path log_path = directory / kStoreLogName;
  const std::filesystem::file_status log = symlink_status(log_path);
  // The daemon creates an empty file again.
  if (exists(log) && (!is_regular_file(log) || file_size(log_path) != 0)) return absl::OkStatus();
  constexpr uint64_t kMaxCapacityPercent = 97;
  const uint64_t available_bytes = space(directory).available;
  if (capacity_bytes > available_bytes / 100 * kMaxCapacityPercent) {
    return absl::FailedPreconditionError(fmt::format(
        "a capacity of {} exceeds {}% of the {} that are free in {}; the block map needs the rest",
        format_exact_size(capacity_bytes), kMaxCapacityPercent, format_size(available_bytes),
        directory.string()));
  }
  return absl::OkStatus();
}

absl::Status check_host_is_stopped(const NodeConfig& config) {
  // A killed process holds its locks until its last requests have completed.
  constexpr Duration kUnlockTimeout = 2s;
  for (const DeviceConfig& device : config.devices) {
    absl::Status status =
        wait_until_unlocked(device.directory + "/" + kStoreLogName, kUnlockTimeout);
    // Any other error takes only that device out of service.
    if (absl::IsAborted(status)) return status;
  }
  return absl::OkStatus();
}

absl::Status validate_socket_directory(const std::string& directory) {
  if (directory.size() <= kMaxSocketDirectoryBytes) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("{} has {} bytes, but the limit of Unix socket paths leaves at most {}",
                  directory, directory.size(), kMaxSocketDirectoryBytes));
}

}  // namespace remora
