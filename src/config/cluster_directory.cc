#include "config/cluster_directory.h"

#include <algorithm>

#include "base/status_macros.h"
#include "config/addresses.h"
#include "os/files.h"

namespace remora {
namespace {

namespace fs = std::filesystem;

constexpr mode_t kCertificateMode = 0644;
constexpr mode_t kKeyMode = 0600;

absl::Status copy_file(const std::string& source_path, const std::string& path, mode_t mode) {
  REMORA_ASSIGN_OR_RETURN(const std::string content, read_file(source_path));
  return replace_file(path, content, mode);
}

}  // namespace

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

absl::Status ClusterDirectory::issue_certificate(const CertificateRequest& request) const {
  const TlsFiles tls = get_tls_files(request.name);
  return remora::issue_certificate(get_authority_files(), request, tls.certificate_path,
                                   tls.key_path)
      .status();
}

absl::Status ClusterDirectory::renew_certificate(const std::string& name,
                                                 std::chrono::seconds validity) const {
  return remora::renew_certificate(get_authority_files(), get_tls_files(name).certificate_path,
                                   validity);
}

absl::Status ClusterDirectory::copy_credentials(const ClusterDirectory& source,
                                                const std::string& name) const {
  const TlsFiles original = source.get_tls_files(name);
  const TlsFiles copy = get_tls_files(name);
  REMORA_RETURN_IF_ERROR(copy_file(original.key_path, copy.key_path, kKeyMode));
  REMORA_RETURN_IF_ERROR(
      copy_file(original.certificate_path, copy.certificate_path, kCertificateMode));
  return copy_file(original.ca_path, copy.ca_path, kCertificateMode);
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
