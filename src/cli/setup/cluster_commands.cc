#include "cli/setup/cluster_commands.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/status_macros.h"
#include "config/addresses.h"
#include "config/config_templates.h"
#include "etcd/access_control.h"
#include "metadata/names.h"
#include "os/files.h"

namespace remora::cli {
namespace {

namespace fs = std::filesystem;

// X.509 limits a certificate's name.
constexpr size_t kMaxNameBytes = 64 - kHypervisorSuffix.size();

// The administrator's directory, locked against other commands.
struct Authority {
  FileDescriptor lock;
  ClusterDirectory directory;
  ClusterConfig config;
};

absl::StatusOr<Authority> open_authority(const fs::path& path) {
  REMORA_ASSIGN_OR_RETURN(FileDescriptor lock, lock_file(path));
  ClusterDirectory directory(fs::canonical(path));
  if (!fs::exists(directory.get_tls_files(kAuthorityName).key_path)) {
    return absl::FailedPreconditionError(
        fmt::format("{} has no certificate authority; pass the directory of `remora cluster init`",
                    path.string()));
  }
  REMORA_ASSIGN_OR_RETURN(ClusterConfig config, load_cluster_config(path / kClusterConfigName));
  return Authority{std::move(lock), std::move(directory), std::move(config)};
}

absl::StatusOr<ClusterDirectory> create_empty_directory(const fs::path& path,
                                                        std::string_view purpose) {
  fs::create_directories(path);
  REMORA_RETURN_IF_ERROR(check_directory_is_empty(path, purpose));
  fs::permissions(path, fs::perms::owner_all);
  return ClusterDirectory(fs::canonical(path));
}

absl::Status validate_cluster_config(const ClusterConfig& config) {
  std::set<std::string> addresses;
  for (const auto* endpoints : {&config.placement_endpoints, &config.etcd_endpoints}) {
    for (const std::string& address : *endpoints) {
      if (!addresses.insert(address).second) {
        return absl::InvalidArgumentError("the address " + address + " is given twice");
      }
    }
  }
  if (config.has_external_etcd())
    return read_certificate_identity(config.etcd_tls.ca_path).status();
  // The members of the cluster's own etcd listen on these addresses, so names do not suffice.
  for (const std::string& address : config.etcd_endpoints) {
    REMORA_RETURN_IF_ERROR(validate_endpoint(address));
    const std::string peer_address = get_etcd_peer_address(address);
    if (addresses.contains(peer_address) || !validate_endpoint(peer_address).ok()) {
      return absl::InvalidArgumentError(
          fmt::format("the etcd member at {} also needs the next port for its peers", address));
    }
  }
  return absl::OkStatus();
}

absl::Status grant_access(const Authority& authority, const std::vector<std::string>& host_names) {
  const ClusterConfig& config = authority.config;
  TlsFiles tls = authority.directory.get_tls_files(kAdministratorName);
  if (!config.has_external_etcd()) {
    return enable_etcd_access_control(config.etcd_endpoints, tls, host_names);
  }
  REMORA_ASSIGN_OR_RETURN(const std::string cluster_name, authority.directory.read_cluster_name());
  if (config.etcd_tls.key_path.empty()) {
    tls.ca_path = config.etcd_tls.ca_path;
  } else {
    tls = config.etcd_tls;
  }
  return grant_external_etcd_access(config.etcd_endpoints, tls, cluster_name, host_names);
}

absl::Status check_role_is_unchanged(const ClusterDirectory& directory,
                                     const CertificateRequest& request) {
  const std::string path = directory.get_tls_files(request.name).certificate_path;
  if (!fs::exists(path)) return absl::OkStatus();
  REMORA_ASSIGN_OR_RETURN(const PeerIdentity identity, read_certificate_identity(path));
  if (identity.role == request.role) return absl::OkStatus();
  return absl::AlreadyExistsError(
      fmt::format("the name '{}' already has a certificate with role {}", request.name,
                  get_role_name(identity.role)));
}

absl::Status issue_or_renew(const ClusterDirectory& directory, const CertificateRequest& request) {
  return fs::exists(directory.get_tls_files(request.name).certificate_path)
             ? directory.renew_certificate(request.name, request.validity)
             : directory.issue_certificate(request);
}

CommandResult describe_certificates(const ClusterDirectory& directory,
                                    const std::vector<std::string>& names) {
  Json certificates = Json::array();
  Table rows{{"NAME", "ROLE", "EXPIRES"}};
  for (const std::string& name : names) {
    const std::string path = directory.get_tls_files(name).certificate_path;
    REMORA_ASSIGN_OR_RETURN(const PeerIdentity identity, read_certificate_identity(path));
    REMORA_ASSIGN_OR_RETURN(const auto expiry, read_certificate_expiry(path));
    const std::string role(get_role_name(identity.role));
    const std::string time =
        fmt::format("{:%FT%TZ}", fmt::gmtime(expiry.time_since_epoch().count()));
    certificates.push_back({{"name", name}, {"role", role}, {"expires", time}, {"path", path}});
    rows.push_back(
        {name, role, time + (expiry < std::chrono::system_clock::now() ? " (expired)" : "")});
  }
  return Output{{{"certificates", std::move(certificates)}}, format_table(rows)};
}

// The certificate with which the administrator adds users to etcd is not passed on.
absl::Status export_cluster_config(const ClusterDirectory& output, ClusterConfig config) {
  config.etcd_tls = {.ca_path = config.etcd_tls.ca_path};
  REMORA_RETURN_IF_ERROR(output.copy_etcd_authority(config));
  return make_cluster_config(output, config).create_file();
}

enum class Subject : uint8_t { kEtcd, kPlacement, kHost, kClient };

std::vector<CertificateRequest> make_requests(Subject subject, const ClusterConfig& config,
                                              const ClusterArguments& arguments) {
  if (subject == Subject::kEtcd) return {make_etcd_request(config)};
  if (subject == Subject::kPlacement) return {make_placement_request()};
  if (subject == Subject::kClient) return {{arguments.name, arguments.role}};
  return {{arguments.name, PeerRole::kHost},
          {arguments.name + std::string(kHypervisorSuffix), PeerRole::kHypervisor}};
}

CommandResult issue_credentials(const fs::path& path, const ClusterArguments& arguments,
                                Subject subject) {
  REMORA_ASSIGN_OR_RETURN(const Authority authority, open_authority(path));
  if (subject == Subject::kEtcd && authority.config.has_external_etcd()) {
    return absl::FailedPreconditionError(
        "this cluster uses an existing etcd, since it was created with --etcd-ca");
  }
  std::vector<CertificateRequest> requests = make_requests(subject, authority.config, arguments);
  for (const CertificateRequest& request : requests) {
    REMORA_RETURN_IF_ERROR(check_role_is_unchanged(authority.directory, request));
  }
  REMORA_ASSIGN_OR_RETURN(const ClusterDirectory output,
                          create_empty_directory(arguments.output_directory, "credentials"));
  if (subject == Subject::kPlacement) REMORA_RETURN_IF_ERROR(grant_access(authority, {}));
  if (subject == Subject::kHost) REMORA_RETURN_IF_ERROR(grant_access(authority, {arguments.name}));

  std::vector<std::string> names;
  for (CertificateRequest& request : requests) {
    request.validity = arguments.validity;
    REMORA_RETURN_IF_ERROR(issue_or_renew(authority.directory, request));
    REMORA_RETURN_IF_ERROR(output.copy_credentials(authority.directory, request.name));
    names.push_back(request.name);
  }
  REMORA_RETURN_IF_ERROR(subject == Subject::kClient
                             ? make_client_config(output,
                                                  output.get_directory() / kClientConfigName,
                                                  authority.config, arguments.name, {})
                                   .create_file()
                             : export_cluster_config(output, authority.config));
  return describe_certificates(output, names);
}

}  // namespace

absl::Status validate_certificate_name(const std::string& name) {
  REMORA_RETURN_IF_ERROR(metadata::validate_host_name(name));
  // etcd takes a certificate's name as that of a user, or of a member.
  const std::array reserved_names{kAuthorityName, kEtcdName, kPlacementName, kAdministratorName,
                                  "root"};
  if (std::ranges::count(reserved_names, name) != 0 || name.ends_with(kHypervisorSuffix)) {
    return absl::InvalidArgumentError(fmt::format("the name '{}' is reserved", name));
  }
  if (name.size() <= kMaxNameBytes) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("the name has {} characters, expected at most {}", name.size(), kMaxNameBytes));
}

CommandResult create_cluster(const fs::path& path, const ClusterArguments& arguments) {
  ClusterConfig config = arguments.config;
  REMORA_RETURN_IF_ERROR(validate_cluster_config(config));
  REMORA_RETURN_IF_ERROR(config.set_etcd_certificate(arguments.config.etcd_tls));
  REMORA_ASSIGN_OR_RETURN(const ClusterDirectory directory,
                          create_empty_directory(path, "a cluster"));
  REMORA_RETURN_IF_ERROR(directory.create_authority());
  REMORA_RETURN_IF_ERROR(
      directory.issue_certificate({kAdministratorName, PeerRole::kAdministrator}));
  REMORA_RETURN_IF_ERROR(directory.copy_etcd_authority(config));
  const fs::path& root = directory.get_directory();
  REMORA_RETURN_IF_ERROR(
      make_client_config(directory, root / kClientConfigName, config, kAdministratorName, {})
          .create_file());
  REMORA_RETURN_IF_ERROR(make_cluster_config(directory, config).create_file());
  return describe_certificates(directory, directory.list_certificates());
}

CommandResult issue_etcd(const fs::path& path, const ClusterArguments& arguments) {
  return issue_credentials(path, arguments, Subject::kEtcd);
}

CommandResult issue_placement(const fs::path& path, const ClusterArguments& arguments) {
  return issue_credentials(path, arguments, Subject::kPlacement);
}

CommandResult issue_host(const fs::path& path, const ClusterArguments& arguments) {
  return issue_credentials(path, arguments, Subject::kHost);
}

CommandResult issue_client(const fs::path& path, const ClusterArguments& arguments) {
  return issue_credentials(path, arguments, Subject::kClient);
}

CommandResult restore_etcd_access(const fs::path& path, const ClusterArguments& /*arguments*/) {
  REMORA_ASSIGN_OR_RETURN(const Authority authority, open_authority(path));
  REMORA_ASSIGN_OR_RETURN(const std::vector<std::string> hosts,
                          authority.directory.list_certificates_with_role(PeerRole::kHost));
  REMORA_RETURN_IF_ERROR(grant_access(authority, hosts));
  return Output{{{"hosts", hosts}},
                fmt::format("The placement service and {} have access to etcd.\n",
                            format_count(hosts.size(), "host"))};
}

CommandResult list_certificates(const fs::path& path) {
  const ClusterDirectory directory(fs::canonical(path));
  return describe_certificates(directory, directory.list_certificates());
}

CommandResult renew_certificates(const fs::path& path, const ClusterArguments& arguments) {
  REMORA_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_file(path));
  const ClusterDirectory directory(fs::canonical(path));
  const std::vector<std::string> all_names = directory.list_certificates();
  const std::vector<std::string>& names = arguments.names.empty() ? all_names : arguments.names;
  for (const std::string& name : names) {
    if (!std::ranges::binary_search(all_names, name)) {
      return absl::NotFoundError(
          fmt::format("{} has no certificate named '{}'", path.string(), name));
    }
  }
  for (const std::string& name : names) {
    // etcd reads the authority's certificate only when it starts, so it must not expire early.
    REMORA_RETURN_IF_ERROR(directory.renew_certificate(
        name, name == kAuthorityName ? kDefaultCertificateValidity : arguments.validity));
  }
  return describe_certificates(directory, names);
}

}  // namespace remora::cli
