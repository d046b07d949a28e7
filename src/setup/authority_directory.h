// The directory that holds a cluster's certificate authority: the administrator's, or a dev
// cluster.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "config/cluster_directory.h"
#include "os/file_descriptor.h"

namespace remora::setup {

// A file in the superseded or the revoked directory.
struct ArchivedCertificate {
  std::filesystem::path path;
  CertificateInfo info;
};

absl::StatusOr<std::vector<ArchivedCertificate>> list_archive(
    const std::filesystem::path& archive_directory);

class AuthorityDirectory : public ClusterDirectory {
 public:
  // Fails with kFailedPrecondition if `path` has no authority. Other commands wait while the result
  // exists.
  static absl::StatusOr<AuthorityDirectory> open(const std::filesystem::path& path);

  // Takes no lock.
  AuthorityDirectory(const std::filesystem::path& canonical_path, ClusterConfig config)
      : ClusterDirectory(canonical_path), config_(std::move(config)) {}

  const ClusterConfig& get_config() const { return config_; }
  TlsFiles get_etcd_administrator() const;
  bool is_dev_cluster() const { return is_dev_cluster_; }
  // Returns `names`, each host's with that of its hypervisor. No names select all that are not
  // revoked. Fails with kNotFound for a name without a certificate.
  absl::StatusOr<std::vector<std::string>> select_certificates(
      const std::vector<std::string>& names) const;
  // Keeps the role and, without `validity`, the length of the validity.
  absl::Status renew_certificate(const std::string& name,
                                 std::optional<std::chrono::seconds> validity) const;

  // Gives the placement service and `host_names` their etcd users.
  absl::Status grant_etcd_access(const std::vector<std::string>& host_names) const;
  // These make the commands' revoked keys, the CRL, and the revoked keys and the users in etcd,
  // match the revoked directory.
  absl::Status update_revoked_keys() const;
  absl::Status update_crl() const;
  absl::Status publish_revocations() const;
  absl::Status export_crl(const ClusterDirectory& output) const;
  // Grants access to every daemon, and publishes the revocations. Returns the hosts that have
  // access.
  absl::StatusOr<std::vector<std::string>> restore_etcd_access() const;

 private:
  FileDescriptor lock_;
  ClusterConfig config_;
  bool is_dev_cluster_ = false;
};

}  // namespace remora::setup
