// The certificates in a cluster directory. A dev cluster, an administrator's directory and a
// machine's /etc/remora have the same layout, and differ in which files they hold.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "config/config.h"
#include "tls/certificates.h"

namespace remora {

// Names of certificates, besides kPlacementName.
inline constexpr const char* kAuthorityName = "ca";
inline constexpr const char* kEtcdName = "etcd";
inline constexpr const char* kAdministratorName = "administrator";
using metadata::kHypervisorSuffix;
// The serial number of every certificate that must not use etcd. etcd's CRL always lists it,
// because etcd 3.4.23 checks no permission inside a nested transaction. See
// journal/access-control.md.
inline constexpr uint64_t kClientSerialNumber = 1;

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
  // The name in the authority's certificate, which is unique and survives rotations.
  absl::StatusOr<std::string> read_cluster_name() const;

  AuthorityFiles get_authority_files() const;
  // The certificate revocation list, which only etcd reads.
  std::filesystem::path get_crl_path() const { return get_certificate_directory() / "etcd.crl"; }
  // Beside the authority, these hold earlier certificates, each in a file named after its key id.
  std::filesystem::path get_superseded_directory() const { return directory_ / "superseded"; }
  std::filesystem::path get_revoked_directory() const { return directory_ / "revoked"; }
  // Whether the newest certificate of `name` is revoked.
  bool is_revoked(const std::string& name) const;

  // Fails with kAlreadyExists instead of overwriting a file.
  absl::Status create_authority() const;
  // Creates a new key. An existing certificate of that name becomes superseded, and stays valid.
  absl::Status issue_certificate(CertificateRequest request) const;
  // Copies the certificate of `name` to the superseded or the revoked directory.
  absl::Status archive_certificate(const std::string& name,
                                   const std::filesystem::path& archive_directory) const;

  // Fails if this directory lists the key that `source` has for `name` as revoked.
  absl::Status check_key_is_not_revoked(const ClusterDirectory& source,
                                        const std::string& name) const;
  // Copies one certificate, its key and the authority's certificate. Replaces existing files.
  // The key belongs to `key_owner`, if given, from the moment that it appears.
  absl::Status copy_credentials(const ClusterDirectory& source, const std::string& name,
                                std::optional<uid_t> key_owner = {}) const;
  // If `config` has an external etcd, copies its authority's file and makes `config` use the copy.
  absl::Status copy_etcd_authority(ClusterConfig& config) const;

 private:
  std::filesystem::path directory_;
};

// One certificate serves all members, and one all instances.
CertificateRequest make_etcd_request(const ClusterConfig& config);
CertificateRequest make_placement_request();

}  // namespace remora
