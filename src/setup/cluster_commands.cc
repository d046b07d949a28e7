#include "setup/cluster_commands.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "base/network_address.h"
#include "base/status_macros.h"
#include "config/addresses.h"
#include "config/config_templates.h"
#include "metadata/names.h"
#include "os/files.h"
#include "setup/authority_directory.h"
#include "setup/revocation_commands.h"

namespace remora::setup {
namespace {

namespace fs = std::filesystem;

// X.509 limits a certificate's name.
constexpr size_t kMaxNameBytes = 64 - kHypervisorSuffix.size();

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
      if (!addresses.insert(canonicalize_address(address)).second) {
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
    if (addresses.contains(canonicalize_address(peer_address)) ||
        !validate_endpoint(peer_address).ok()) {
      return absl::InvalidArgumentError(
          fmt::format("the etcd member at {} also needs the next port for its peers", address));
    }
  }
  return absl::OkStatus();
}

// A name keeps its role, and by default the length of its validity.
absl::Status inherit_settings(const ClusterDirectory& directory, CertificateRequest& request) {
  const std::string path = directory.get_tls_files(request.name).certificate_path;
  if (!fs::exists(path)) return absl::OkStatus();
  REMORA_ASSIGN_OR_RETURN(const CertificateInfo info, read_certificate(path));
  request.validity = info.validity;
  if (info.identity.role == request.role) return absl::OkStatus();
  return absl::AlreadyExistsError(
      fmt::format("the name '{}' already has a certificate with role {}", request.name,
                  get_role_name(info.identity.role)));
}

absl::StatusOr<std::vector<std::string>> select_unrevoked_certificates(
    const AuthorityDirectory& authority, const ClusterArguments& arguments) {
  for (const std::string& name : arguments.names) {
    if (!authority.is_revoked(name)) continue;
    return absl::FailedPreconditionError(fmt::format(
        "the certificate '{}' is revoked; only `cluster issue` gives it a new one", name));
  }
  REMORA_ASSIGN_OR_RETURN(auto names, authority.select_certificates(arguments.names));
  std::erase_if(names, [&](const std::string& name) { return authority.is_revoked(name); });
  return names;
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
  REMORA_ASSIGN_OR_RETURN(const auto authority, AuthorityDirectory::open(path));
  if (subject == Subject::kEtcd && authority.get_config().has_external_etcd()) {
    return absl::FailedPreconditionError(
        "this cluster uses an existing etcd, since it was created with --etcd-ca");
  }
  std::vector<CertificateRequest> requests =
      make_requests(subject, authority.get_config(), arguments);
  for (CertificateRequest& request : requests) {
    REMORA_RETURN_IF_ERROR(inherit_settings(authority, request));
  }
  if (subject == Subject::kHost) {
    REMORA_RETURN_IF_ERROR(check_host_name_is_reusable(authority, arguments.name));
  }
  REMORA_ASSIGN_OR_RETURN(const ClusterDirectory output,
                          create_empty_directory(arguments.output_directory, "credentials"));
  if (subject == Subject::kEtcd) REMORA_RETURN_IF_ERROR(authority.export_crl(output));
  if (subject == Subject::kPlacement) REMORA_RETURN_IF_ERROR(authority.grant_etcd_access({}));
  if (subject == Subject::kHost)
    REMORA_RETURN_IF_ERROR(authority.grant_etcd_access({arguments.name}));

  std::vector<std::string> names;
  for (CertificateRequest& request : requests) {
    request.validity = arguments.validity.value_or(request.validity);
    REMORA_RETURN_IF_ERROR(authority.issue_certificate(request));
    REMORA_RETURN_IF_ERROR(output.copy_credentials(authority, request.name));
    names.push_back(request.name);
  }
  REMORA_RETURN_IF_ERROR(subject == Subject::kClient
                             ? make_client_config(output,
                                                  output.get_directory() / kClientConfigName,
                                                  authority.get_config(), arguments.name, {})
                                   .create_file()
                             : export_cluster_config(output, authority.get_config()));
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
  REMORA_ASSIGN_OR_RETURN(const auto authority, AuthorityDirectory::open(path));
  REMORA_ASSIGN_OR_RETURN(const auto hosts, authority.restore_etcd_access());
  return Output{{{"hosts", hosts}},
                fmt::format("The placement service and {} have access to etcd.\n",
                            format_count(hosts.size(), "host"))};
}

CommandResult list_certificates(const fs::path& path) {
  const ClusterDirectory directory(fs::canonical(path));
  return describe_certificates(directory, directory.list_certificates());
}

CommandResult describe_certificates(const ClusterDirectory& directory,
                                    const std::vector<std::string>& names) {
  const auto now = std::chrono::system_clock::now();
  REMORA_ASSIGN_OR_RETURN(const auto superseded,
                          list_archive(directory.get_superseded_directory()));
  std::map<std::string, int> superseded_counts;
  for (const auto& [path, info] : superseded) {
    if (info.expiry >= now) ++superseded_counts[info.identity.name];
  }
  Json certificates = Json::array();
  Table rows{{"NAME", "ROLE", "EXPIRES"}};
  for (const std::string& name : names) {
    const std::string path = directory.get_tls_files(name).certificate_path;
    REMORA_ASSIGN_OR_RETURN(const CertificateInfo info, read_certificate(path));
    const std::string role(get_role_name(info.identity.role));
    const std::string time =
        fmt::format("{:%FT%TZ}", fmt::gmtime(info.expiry.time_since_epoch().count()));
    const bool is_revoked = directory.is_revoked(name);
    const int superseded_count = superseded_counts[name];
    certificates.push_back({{"name", name},
                            {"role", role},
                            {"expires", time},
                            {"path", path},
                            {"is_revoked", is_revoked},
                            {"superseded_count", superseded_count}});
    std::string note = info.expiry < now ? " (expired)" : "";
    if (is_revoked) note += " (revoked)";
    if (superseded_count > 0)
      note += fmt::format(" ({} superseded, still valid)", superseded_count);
    rows.push_back({name, role, time + note});
  }
  return Output{{{"certificates", std::move(certificates)}}, format_table(rows)};
}

CommandResult renew_certificates(const fs::path& path, const ClusterArguments& arguments) {
  REMORA_ASSIGN_OR_RETURN(const auto authority, AuthorityDirectory::open(path));
  REMORA_ASSIGN_OR_RETURN(const auto names, select_unrevoked_certificates(authority, arguments));
  for (const std::string& name : names) {
    REMORA_RETURN_IF_ERROR(authority.renew_certificate(name, arguments.validity));
  }
  return describe_certificates(authority, names);
}

CommandResult export_credentials(const fs::path& path, const ClusterArguments& arguments) {
  REMORA_ASSIGN_OR_RETURN(const auto authority, AuthorityDirectory::open(path));
  REMORA_ASSIGN_OR_RETURN(const auto names, select_unrevoked_certificates(authority, arguments));
  for (const std::string& name : names) {
    if (name != kAuthorityName && name != kAdministratorName) continue;
    return absl::InvalidArgumentError(
        fmt::format("the key of '{}' must stay in {}", name, path.string()));
  }
  REMORA_ASSIGN_OR_RETURN(const ClusterDirectory output,
                          create_empty_directory(arguments.output_directory, "credentials"));
  for (const std::string& name : names) {
    if (name == kEtcdName) REMORA_RETURN_IF_ERROR(authority.export_crl(output));
    REMORA_RETURN_IF_ERROR(output.copy_credentials(authority, name));
  }
  return describe_certificates(output, names);
}

}  // namespace remora::setup
