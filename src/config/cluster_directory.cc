#include "config/cluster_directory.h"

#include <unistd.h>

#include <algorithm>

#include "base/status_macros.h"
#include "config/addresses.h"
#include "os/durable_file.h"
#include "os/files.h"
#include "os/system_error.h"
#include "tls/revocation_list.h"

namespace remora {

namespace fs = std::filesystem;

TlsFiles ClusterDirectory::get_tls_files(const std::string& name) const {
  const fs::path directory = get_certificate_directory();
  return {.ca_path = (directory / kAuthorityName).concat(".crt"),
          .certificate_path = directory / (name + ".crt"),
          .key_path = directory / (name + ".key")};
}

std::vector<std::string> ClusterDirectory::list_certificates() const {
  std::vector<std::string> names;
  for (const fs::directory_entry& entry : fs::directory_iterator(get_certificate_directory())) {
    if (entry.path().extension() == ".crt") names.push_back(entry.path().stem());
  }
  std::ranges::sort(names);
  return names;
}

absl::StatusOr<std::vector<std::string>> ClusterDirectory::list_certificates_with_role(
    PeerRole role) const {
  std::vector<std::string> names;
  for (const std::string& name : list_certificates()) {
    REMORA_ASSIGN_OR_RETURN(const PeerIdentity identity,
                            read_certificate_identity(get_tls_files(name).certificate_path));
    if (identity.role == role) names.push_back(name);
  }
  return names;
}

absl::StatusOr<std::string> ClusterDirectory::read_cluster_name() const {
  REMORA_ASSIGN_OR_RETURN(const PeerIdentity identity,
                          read_certificate_identity(get_authority_files().certificate_path));
  return identity.name;
}

absl::Status ClusterDirectory::create_authority() const {
  fs::create_directory(get_certificate_directory());
  return create_certificate_authority(get_authority_files());
}

bool ClusterDirectory::is_revoked(const std::string& name) const {
  const auto info = read_certificate(get_tls_files(name).certificate_path);
  return info.ok() && fs::exists(get_revoked_directory() / info->key_id);
}

absl::Status ClusterDirectory::issue_certificate(CertificateRequest request) const {
  const bool uses_etcd = request.role == PeerRole::kHost || request.name == kEtcdName ||
                         request.name == kPlacementName || request.name == kAdministratorName;
  if (!uses_etcd) request.serial_number = kClientSerialNumber;
  const TlsFiles tls = get_tls_files(request.name);
  const std::string certificate_path = tls.certificate_path + ".new";
  const std::string key_path = tls.key_path + ".new";
  // An interrupted call may have left them.
  fs::remove(certificate_path);
  fs::remove(key_path);
  REMORA_RETURN_IF_ERROR(
      remora::issue_certificate(get_authority_files(), request, certificate_path, key_path)
          .status());
  if (fs::exists(tls.certificate_path) && !is_revoked(request.name)) {
    REMORA_RETURN_IF_ERROR(archive_certificate(request.name, get_superseded_directory()));
  }
  fs::rename(key_path, tls.key_path);
  return rename_durably(certificate_path, tls.certificate_path);
}

absl::Status ClusterDirectory::archive_certificate(const std::string& name,
                                                   const fs::path& archive_directory) const {
  const std::string path = get_tls_files(name).certificate_path;
  REMORA_ASSIGN_OR_RETURN(const CertificateInfo info, read_certificate(path));
  return copy_file(path, (archive_directory / info.key_id).string(), kCertificateMode);
}

absl::Status ClusterDirectory::check_key_is_not_revoked(const ClusterDirectory& source,
                                                        const std::string& name) const {
  const std::string path = source.get_tls_files(name).certificate_path;
  REMORA_ASSIGN_OR_RETURN(const CertificateInfo info, read_certificate(path));
  REMORA_ASSIGN_OR_RETURN(const auto key_ids, read_revoked_keys(get_tls_files(name).ca_path));
  if (!key_ids.contains(info.key_id)) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("the certificate {} is revoked; export or issue a current one", path));
}

absl::Status ClusterDirectory::copy_credentials(const ClusterDirectory& source,
                                                const std::string& name,
                                                std::optional<uid_t> key_owner) const {
  const TlsFiles original = source.get_tls_files(name);
  const TlsFiles copy = get_tls_files(name);
  REMORA_RETURN_IF_ERROR(copy_file(original.ca_path, copy.ca_path, kCertificateMode));
  REMORA_ASSIGN_OR_RETURN(const auto revoked_key_ids, read_revoked_keys(original.ca_path));
  REMORA_RETURN_IF_ERROR(add_revoked_keys(copy.ca_path, revoked_key_ids));
  // Both are staged, so that a daemon finds a mismatched pair only between two renames.
  const std::string certificate_path = copy.certificate_path + ".staged";
  const std::string key_path = copy.key_path + ".staged";
  REMORA_RETURN_IF_ERROR(copy_file(original.certificate_path, certificate_path, kCertificateMode));
  REMORA_RETURN_IF_ERROR(copy_file(original.key_path, key_path, kKeyMode));
  if (key_owner && lchown(key_path.c_str(), *key_owner, -1) != 0) {
    return make_errno_status("cannot give {} to uid {}", key_path, *key_owner);
  }
  fs::rename(key_path, copy.key_path);
  return rename_durably(certificate_path, copy.certificate_path);
}

absl::Status ClusterDirectory::copy_etcd_authority(ClusterConfig& config) const {
  if (!config.has_external_etcd()) return absl::OkStatus();
  // Not a .crt file, because this cluster's authority cannot renew it.
  const std::string path = get_certificate_directory() / "etcd-ca.pem";
  return copy_file(std::exchange(config.etcd_tls.ca_path, path), path, kCertificateMode);
}

AuthorityFiles ClusterDirectory::get_authority_files() const {
  const TlsFiles files = get_tls_files(kAuthorityName);
  return {files.certificate_path, files.key_path};
}

CertificateRequest make_etcd_request(const ClusterConfig& config) {
  CertificateRequest request{.name = kEtcdName};
  for (const std::string& endpoint : config.etcd_endpoints) {
    request.alternative_names.push_back(get_address_host(endpoint));
  }
  return request;
}

CertificateRequest make_placement_request() { return {kPlacementName, PeerRole::kAdministrator}; }

}  // namespace remora
