// The certificates in a cluster directory. A dev cluster, an administrator's directory and a
// machine's /etc/remora have the same layout, and differ in which files they hold.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <string>
#include <vector>

#include "config/config.h"
#include "tls/certificates.h"

namespace remora {

// Names of certificates, besides kPlacementName.
inline constexpr const char* kAuthorityName = "ca";
inline constexpr const char* kEtcdName = "etcd";
inline constexpr const char* kAdministratorName = "administrator";
// Follows a host's name in that of the certificate with which it relays commands.
inline constexpr std::string_view kHypervisorSuffix = ".hypervisor";

class ClusterDirectory {
 public:
  // `directory` is canonical.
  explicit ClusterDirectory(std::filesystem::path directory) : directory_(std::move(directory)) {}

  const std::filesystem::path& get_directory() const { return directory_; }
  std::filesystem::path get_certificate_directory() const { return directory_ / "certificates"; }
  // The files need not exist.
  TlsFiles get_tls_files(const std::string& name) const;
  // Sorted, with the authority's.
  std::vector<std::string> list_certificates() const;
  absl::StatusOr<std::vector<std::string>> list_certificates_with_role(PeerRole role) const;
  // The name in the authority's certificate, which is unique and survives renewals.
  absl::StatusOr<std::string> read_cluster_name() const;

  // These fail with kAlreadyExists instead of overwriting a file.
  absl::Status create_authority() const;
  absl::Status issue_certificate(const CertificateRequest& request) const;

  absl::Status renew_certificate(const std::string& name, std::chrono::seconds validity) const;

  // Copies one certificate, its key and the authority's certificate, replacing existing files.
  absl::Status copy_credentials(const ClusterDirectory& source, const std::string& name) const;
  // If `config` has an external etcd, copies its authority's file and makes `config` use the copy.
  absl::Status copy_etcd_authority(ClusterConfig& config) const;

 private:
  AuthorityFiles get_authority_files() const;

  std::filesystem::path directory_;
};

// One certificate serves all members, and one all instances.
CertificateRequest make_etcd_request(const ClusterConfig& config);
CertificateRequest make_placement_request();

}  // namespace remora
