#include "setup/join_commands.h"

#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <fmt/core.h>
#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "base/network_address.h"
#include "base/status_macros.h"
#include "base/thread_cores.h"
#include "config/addresses.h"
#include "config/daemon_config.h"
#include "network/sockets.h"
#include "os/files.h"
#include "os/system_error.h"
#include "os/topology.h"
#include "os/users.h"
#include "setup/etcd_crl.h"
#include "tls/authority.h"

namespace remora::setup {
namespace {

namespace fs = std::filesystem;

constexpr mode_t kPublicFileMode = 0644;
constexpr fs::perms kPublicDirectoryMode{0755};

// The state of one command, whose arguments have passed the checks that all daemons share.
struct Join {
  ClusterDirectory source;
  ClusterDirectory target;
  ClusterConfig config;
  fs::path config_path;
  uid_t user_id;
  gid_t group_id;
};

// The process's umask would close new directories to the daemon's user.
void create_public_directories(const fs::path& path) {
  if (fs::exists(path)) return;
  create_public_directories(path.parent_path());
  fs::create_directory(path);
  fs::permissions(path, kPublicDirectoryMode);
}

absl::StatusOr<Join> prepare_join(const fs::path& directory, const JoinArguments& arguments,
                                  const char* config_name, const char* default_user) {
  const ClusterDirectory source(
      fs::weakly_canonical(fs::absolute(arguments.credentials_directory)));
  const ClusterDirectory target(fs::weakly_canonical(fs::absolute(directory)));
  const fs::path config_path = target.get_directory() / config_name;
  if (fs::exists(config_path)) {
    return absl::AlreadyExistsError(config_path.string() +
                                    " exists; edit it, or delete it to join again");
  }
  REMORA_ASSIGN_OR_RETURN(ClusterConfig config,
                          load_cluster_config(source.get_directory() / kClusterConfigName));
  REMORA_RETURN_IF_ERROR(config.set_etcd_certificate(arguments.etcd_tls));
  REMORA_RETURN_IF_ERROR(check_credentials_target(source, target));
  // Fails if the address is in use, or is not this machine's.
  REMORA_RETURN_IF_ERROR(open_tcp_listener(arguments.address).status());
  const std::string user_name = arguments.user.empty() ? default_user : arguments.user;
  const passwd* user = getpwnam(user_name.c_str());
  if (user == nullptr) {
    return absl::NotFoundError(
        fmt::format("unknown user '{}'; install the package, or pass --user", user_name));
  }
  return Join{source, target, std::move(config), config_path, user->pw_uid, user->pw_gid};
}

// Returns the spelling in `endpoints`, by which the members of etcd name each other.
absl::StatusOr<std::string> find_listed_address(const std::string& address,
                                                const std::vector<std::string>& endpoints) {
  const auto listed =
      std::ranges::find(endpoints, canonicalize_address(address), canonicalize_address);
  if (listed != endpoints.end()) return *listed;
  return absl::InvalidArgumentError(
      fmt::format("--address {}: expected one of those given to `cluster init`: {}", address,
                  absl::StrJoin(endpoints, ", ")));
}

absl::Status transfer_to_user(const Join& join, const fs::path& path) {
  if (chown(path.c_str(), join.user_id, join.group_id) == 0) return absl::OkStatus();
  return make_errno_status("cannot give {} to uid {}", path.string(), join.user_id);
}

// A directory that the user owns already may hold the data of an earlier installation.
absl::Status create_data_directory(const Join& join, const fs::path& path) {
  create_public_directories(path);
  struct stat attributes{};
  if (stat(path.c_str(), &attributes) != 0 || attributes.st_uid != join.user_id) {
    REMORA_RETURN_IF_ERROR(check_directory_is_empty(path, "a data directory"));
    REMORA_RETURN_IF_ERROR(transfer_to_user(join, path));
  }
  fs::permissions(path, fs::perms::owner_all);
  return absl::OkStatus();
}

absl::Status create_store_directories(const Join& join, const HostSettings& host) {
  std::set<fs::path> unique_paths;
  for (const fs::path& path : host.data_directories) {
    if (absl::StrContains(path.string(), ",/") && !fs::exists(path)) {
      return absl::InvalidArgumentError("--data-directory " + path.string() +
                                        ": expected one directory; repeat the option for each");
    }
    REMORA_RETURN_IF_ERROR(create_data_directory(join, path));
    if (!unique_paths.insert(fs::canonical(path)).second) {
      return absl::InvalidArgumentError("--data-directory " + path.string() + " is given twice");
    }
    if (!host.is_thin) REMORA_RETURN_IF_ERROR(check_store_fits(path, host.capacity_bytes));
  }
  return absl::OkStatus();
}

// The keys of etcd and of the placement service control the cluster, so a host's user must not own
// one.
absl::Status check_users_are_separate(const Join& join, const std::string& name) {
  const auto is_privileged = [](const std::string& key_name) {
    return key_name == kEtcdName || key_name == kPlacementName;
  };
  for (const std::string& other_name : join.target.list_certificates()) {
    const std::string path = join.target.get_tls_files(other_name).key_path;
    const absl::StatusOr<uid_t> owner = get_file_owner(path);
    if (owner.ok() && *owner == join.user_id && is_privileged(other_name) != is_privileged(name)) {
      return absl::FailedPreconditionError(
          fmt::format("uid {} owns {}, but a host must not share its user with etcd or the "
                      "placement service; pass another --user",
                      *owner, path));
    }
  }
  return absl::OkStatus();
}

// The machine's other daemons follow ca.crt, which the join replaces. They do not use a certificate
// whose authority it already lacks.
absl::Status check_other_credentials(const Join& join, const std::vector<std::string>& names) {
  for (const std::string& other_name : join.target.list_certificates()) {
    const TlsFiles installed = join.target.get_tls_files(other_name);
    if (other_name == kAuthorityName || std::ranges::count(names, other_name) != 0 ||
        !check_issuer(installed.ca_path, installed.certificate_path).ok()) {
      continue;
    }
    REMORA_RETURN_IF_ERROR(check_mutual_trust(
        installed, join.source.get_tls_files(names.front()),
        "repeat `remora cluster issue`, or, if this machine has missed a rotation, update it first "
        "with `remora cluster install --force`"));
  }
  return absl::OkStatus();
}

absl::Status copy_credentials(Join& join, const std::vector<std::string>& names) {
  create_public_directories(join.target.get_certificate_directory());
  for (const std::string& name : names) {
    if (!fs::exists(join.source.get_tls_files(name).key_path)) {
      return absl::NotFoundError(
          fmt::format("{} has no credentials for {}", join.source.get_directory().string(), name));
    }
    REMORA_RETURN_IF_ERROR(check_users_are_separate(join, name));
    REMORA_RETURN_IF_ERROR(join.target.check_key_is_not_revoked(join.source, name));
  }
  REMORA_RETURN_IF_ERROR(check_other_credentials(join, names));
  for (const std::string& name : names) {
    REMORA_RETURN_IF_ERROR(join.target.copy_credentials(join.source, name, join.user_id));
  }
  return join.target.copy_etcd_authority(join.config);
}

CommandResult finish_join(const Join& join, const std::string& config_text,
                          const std::string& unit) {
  REMORA_RETURN_IF_ERROR(replace_file(join.config_path, config_text, kPublicFileMode));
  return Output{{{"config_path", join.config_path.string()}, {"unit", unit}},
                fmt::format("Wrote {}. Start the daemon with: systemctl enable --now {}\n",
                            join.config_path.string(), unit)};
}

std::string add_header(const ConfigWriter& writer, const fs::path& path) {
  return fmt::format("# /usr/share/remora/examples/{} describes every key.\n{}",
                     path.filename().string(), writer.get_text());
}

CommandResult finish_daemon_join(const Join& join, const JoinArguments& arguments,
                                 ConfigWriter writer, const std::string& unit) {
  if (!arguments.http_address.empty()) writer.add_string("http_address", arguments.http_address);
  return finish_join(join, add_header(writer, join.config_path), unit);
}

void warn_about_remote_cores(const HostSettings& host) {
  std::vector<fs::path> devices{find_network_device(get_address_host(host.listen_address))};
  for (const fs::path& path : host.data_directories)
    devices.push_back(find_disk_device(exists(path / kStoreLogName) ? path / kStoreLogName : path));
  const CoreSet local_cores = find_local_cores(devices);
  if (local_cores.empty() || std::ranges::includes(local_cores, host.reserved_cores)) return;
  print_diagnostic(
      fmt::format("remora: warning: --reserved-cores {}: the NUMA nodes of the devices and of the "
                  "network interface have cores {}",
                  format_cores(host.reserved_cores), format_cores(local_cores)));
}

// libvirt runs every guest in machine.slice.
void add_guest_core_command(const CoreSet& reserved_cores, Output& output) {
  CoreSet guest_cores = read_online_cores();
  for (const int core : reserved_cores) guest_cores.erase(core);
  output.json["guest_cores"] = format_cores(guest_cores);
  output.text += fmt::format(
      "Keep guests off the reserved cores with: systemctl set-property machine.slice "
      "AllowedCPUs={}\n",
      format_cores(guest_cores));
}

}  // namespace

absl::Status check_credentials_target(const ClusterDirectory& source,
                                      const ClusterDirectory& target) {
  if (fs::exists(target.get_tls_files(kAuthorityName).key_path)) {
    return absl::FailedPreconditionError(
        fmt::format("{} holds a certificate authority; unset REMORA_CLUSTER, or pass the machine's "
                    "directory as --cluster",
                    target.get_directory().string()));
  }
  if (!fs::exists(target.get_tls_files(kAuthorityName).certificate_path)) return absl::OkStatus();
  REMORA_ASSIGN_OR_RETURN(const std::string source_name, source.read_cluster_name());
  REMORA_ASSIGN_OR_RETURN(const std::string target_name, target.read_cluster_name());
  if (source_name == target_name) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("{} belongs to {}, but the credentials are of {}",
                  target.get_directory().string(), target_name, source_name));
}

absl::Status check_mutual_trust(const TlsFiles& installed, const TlsFiles& exported,
                                std::string_view advice) {
  absl::Status status = check_issuer(installed.ca_path, exported.certificate_path);
  status.Update(check_issuer(exported.ca_path, installed.certificate_path));
  // check_issuer() reads the first certificate of exported.ca_path, which is its older authority.
  if (status.ok() && !check_issuer(installed.ca_path, exported.ca_path).ok()) {
    status = absl::FailedPreconditionError(
        fmt::format("{} trusts an authority that a rotation has removed from {}", exported.ca_path,
                    installed.ca_path));
  }
  if (status.ok()) return status;
  return absl::FailedPreconditionError(
      fmt::format("{}; {}", std::string(status.message()), advice));
}

CommandResult join_etcd(const fs::path& directory, const JoinArguments& arguments) {
  REMORA_ASSIGN_OR_RETURN(Join join,
                          prepare_join(directory, arguments, kEtcdConfigName, "remora-etcd"));
  REMORA_ASSIGN_OR_RETURN(const std::string address,
                          find_listed_address(arguments.address, join.config.etcd_endpoints));
  REMORA_RETURN_IF_ERROR(
      check_crl_is_current(join.source, join.target, "repeat `remora cluster issue etcd`"));
  const fs::path data_directory = fs::absolute(arguments.etcd_data_directory);
  REMORA_RETURN_IF_ERROR(copy_credentials(join, {kEtcdName}));
  REMORA_ASSIGN_OR_RETURN(
      const std::string settings,
      format_etcd_environment(join.target, join.config, address, data_directory));
  REMORA_RETURN_IF_ERROR(create_data_directory(join, data_directory));
  REMORA_ASSIGN_OR_RETURN(const std::string text, install_crl(join.source, join.target, settings));
  return finish_join(join, text, "remora-etcd");
}

CommandResult join_placement(const fs::path& directory, const JoinArguments& arguments) {
  REMORA_ASSIGN_OR_RETURN(Join join,
                          prepare_join(directory, arguments, "placement.toml", "remora-placement"));
  REMORA_ASSIGN_OR_RETURN(const std::string address,
                          find_listed_address(arguments.address, join.config.placement_endpoints));
  REMORA_RETURN_IF_ERROR(copy_credentials(join, {kPlacementName}));
  ConfigWriter writer = make_placement_config(join.target, join.config_path, join.config, address);
  writer.add_ratio("max_overcommit", arguments.max_overcommit);
  return finish_daemon_join(join, arguments, writer, "remora-placement");
}

CommandResult join_host(const fs::path& directory, const JoinArguments& arguments) {
  REMORA_ASSIGN_OR_RETURN(Join join, prepare_join(directory, arguments, "node.toml", "remora"));
  REMORA_ASSIGN_OR_RETURN(const auto names,
                          join.source.list_certificates_with_role(PeerRole::kHost));
  if (names.size() != 1) {
    return absl::InvalidArgumentError(fmt::format(
        "{} has the credentials of {} hosts; expected the output of `cluster issue host`",
        arguments.credentials_directory, names.size()));
  }
  const fs::path runtime_directory = fs::absolute(arguments.runtime_directory);
  HostSettings host = arguments.host;
  host.name = names.front();
  host.listen_address = arguments.address;
  host.socket_directory = runtime_directory / "guests";
  REMORA_RETURN_IF_ERROR(validate_capacity(host.capacity_bytes));
  REMORA_RETURN_IF_ERROR(validate_reserved_cores(host.reserved_cores));
  REMORA_RETURN_IF_ERROR(check_reservable_cores(host.reserved_cores));
  REMORA_RETURN_IF_ERROR(validate_socket_directory(host.socket_directory));
  for (fs::path& path : host.data_directories) path = fs::absolute(path);
  REMORA_RETURN_IF_ERROR(create_store_directories(join, host));

  const std::string client_name = host.name + std::string(kHypervisorSuffix);
  REMORA_RETURN_IF_ERROR(copy_credentials(join, {host.name, client_name}));
  const fs::path client_path = join.target.get_directory() / kClientConfigName;
  const ConfigWriter client = make_client_config(join.target, client_path, join.config, client_name,
                                                 runtime_directory / "commands/hypervisor.sock");
  REMORA_RETURN_IF_ERROR(
      replace_file(client_path, add_header(client, client_path), kPublicFileMode));
  ConfigWriter node = make_node_config(join.target, join.config_path, join.config, host);
  node.add_paths("relayed_clients", {client_path});
  CommandResult result = finish_daemon_join(join, arguments, node, "remora-node");
  if (result.ok() && !host.reserved_cores.empty()) {
    warn_about_remote_cores(host);
    add_guest_core_command(host.reserved_cores, *result);
  }
  return result;
}

}  // namespace remora::setup
