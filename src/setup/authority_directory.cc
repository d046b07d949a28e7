#include "setup/authority_directory.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "base/status_macros.h"
#include "config/daemon_config.h"
#include "etcd/access_control.h"
#include "os/files.h"
#include "tls/authority.h"
#include "tls/revocation_list.h"

namespace remora::setup {

namespace fs = std::filesystem;

absl::StatusOr<std::vector<ArchivedCertificate>> list_archive(const fs::path& archive_directory) {
  std::vector<ArchivedCertificate> certificates;
  if (!fs::exists(archive_directory)) return certificates;
  for (const fs::path& path : fs::directory_iterator(archive_directory)) {
    if (path.has_extension()) continue;  // The temporary file of an interrupted command.
    REMORA_ASSIGN_OR_RETURN(CertificateInfo info, read_certificate(path));
    certificates.push_back({path, std::move(info)});
  }
  return certificates;
}

absl::StatusOr<AuthorityDirectory> AuthorityDirectory::open(const fs::path& path) {
  REMORA_ASSIGN_OR_RETURN(FileDescriptor lock, lock_file(path));
  AuthorityDirectory directory(fs::canonical(path), {});
  directory.lock_ = std::move(lock);
  if (!fs::exists(directory.get_authority_files().key_path)) {
    return absl::FailedPreconditionError(
        fmt::format("{} has no certificate authority; pass the directory of `remora cluster init`",
                    path.string()));
  }
  const fs::path dev_config_path = path / "config/placement.toml";
  directory.is_dev_cluster_ = fs::exists(dev_config_path);
  if (directory.is_dev_cluster_) {
    REMORA_ASSIGN_OR_RETURN(const PlacementConfig config, load_placement_config(dev_config_path));
    directory.config_ = {.placement_endpoints = {config.placement.listen_address},
                         .etcd_endpoints = config.daemon.etcd_endpoints};
  } else {
    REMORA_ASSIGN_OR_RETURN(directory.config_, load_cluster_config(path / kClusterConfigName));
  }
  // Release 0.4.0 did not write that file, and a revocation may have been interrupted.
  REMORA_RETURN_IF_ERROR(directory.update_revoked_keys());
  return directory;
}

absl::StatusOr<std::vector<std::string>> AuthorityDirectory::select_certificates(
    const std::vector<std::string>& names) const {
  std::vector<std::string> selected_names = list_certificates();
  std::set<std::string> requested_names;
  for (const std::string& name : names) {
    if (!std::ranges::binary_search(selected_names, name)) {
      return absl::NotFoundError(
          fmt::format("{} has no certificate named '{}'", get_directory().string(), name));
    }
    requested_names.insert({name, name + std::string(kHypervisorSuffix)});
  }
  std::erase_if(selected_names, [&](const std::string& name) {
    return names.empty() ? is_revoked(name) : !requested_names.contains(name);
  });
  return selected_names;
}

absl::Status AuthorityDirectory::renew_certificate(
    const std::string& name, std::optional<std::chrono::seconds> validity) const {
  // etcd reads the authority's certificate only when it starts, so it must not expire early.
  if (name == kAuthorityName) return renew_authority(get_authority_files());
  REMORA_ASSIGN_OR_RETURN(const CertificateInfo info,
                          read_certificate(get_tls_files(name).certificate_path));
  CertificateRequest request =
      name == kEtcdName ? make_etcd_request(config_) : CertificateRequest{name, info.identity.role};
  request.validity = validity.value_or(info.validity);
  return issue_certificate(request);
}

absl::Status AuthorityDirectory::grant_etcd_access(
    const std::vector<std::string>& host_names) const {
  if (!config_.has_external_etcd()) {
    return enable_etcd_access_control(config_.etcd_endpoints, get_etcd_administrator(), host_names);
  }
  REMORA_ASSIGN_OR_RETURN(const std::string cluster_name, read_cluster_name());
  return grant_external_etcd_access(config_.etcd_endpoints, get_etcd_administrator(), cluster_name,
                                    host_names);
}

absl::Status AuthorityDirectory::update_revoked_keys() const {
  REMORA_ASSIGN_OR_RETURN(const auto certificates, list_archive(get_revoked_directory()));
  std::set<std::string> key_ids;
  for (const auto& [path, info] : certificates) key_ids.insert(info.key_id);
  return add_revoked_keys(get_authority_files().certificate_path, key_ids);
}

absl::Status AuthorityDirectory::update_crl() const {
  REMORA_ASSIGN_OR_RETURN(const auto certificates, list_archive(get_revoked_directory()));
  std::set<uint64_t> serial_numbers{kClientSerialNumber};
  for (const ArchivedCertificate& certificate : certificates) {
    REMORA_ASSIGN_OR_RETURN(const uint64_t serial_number, read_serial_number(certificate.path));
    serial_numbers.insert(serial_number);
  }
  return write_crl(get_authority_files(), serial_numbers, get_crl_path());
}

absl::Status AuthorityDirectory::export_crl(const ClusterDirectory& output) const {
  REMORA_RETURN_IF_ERROR(update_crl());
  return copy_file(get_crl_path().string(), output.get_crl_path().string(), kCertificateMode);
}

absl::Status AuthorityDirectory::publish_revocations() const {
  REMORA_ASSIGN_OR_RETURN(const auto certificates, list_archive(get_revoked_directory()));
  std::vector<std::string> key_ids;
  std::set<std::string> hosts;
  for (const auto& [path, info] : certificates) {
    key_ids.push_back(info.key_id);
    if (info.identity.role == PeerRole::kHost && is_revoked(info.identity.name)) {
      hosts.insert(info.identity.name);
    }
  }
  return revoke_etcd_access(config_.etcd_endpoints, get_etcd_administrator(), key_ids,
                            {hosts.begin(), hosts.end()});
}

absl::StatusOr<std::vector<std::string>> AuthorityDirectory::restore_etcd_access() const {
  REMORA_ASSIGN_OR_RETURN(auto hosts, list_certificates_with_role(PeerRole::kHost));
  std::erase_if(hosts, [&](const std::string& host) { return is_revoked(host); });
  REMORA_RETURN_IF_ERROR(grant_etcd_access(hosts));
  if (fs::exists(get_revoked_directory())) REMORA_RETURN_IF_ERROR(publish_revocations());
  return hosts;
}

TlsFiles AuthorityDirectory::get_etcd_administrator() const {
  if (!config_.etcd_tls.key_path.empty()) return config_.etcd_tls;
  TlsFiles tls = get_tls_files(kAdministratorName);
  if (config_.has_external_etcd()) tls.ca_path = config_.etcd_tls.ca_path;
  return tls;
}

}  // namespace remora::setup
