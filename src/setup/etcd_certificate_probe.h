// Asks each member of etcd which certificates it accepts and presents. A silent member fails each
// check.
#pragma once

#include <string>
#include <vector>

#include "setup/authority_directory.h"

namespace remora::setup {

// A short-lived certificate without a role or an etcd user. Its files last as long as this object.
class ProbeCertificate {
 public:
  explicit ProbeCertificate(const AuthorityDirectory& authority)
      : directory_(authority.get_directory() / "probe") {}
  ProbeCertificate(const ProbeCertificate&) = delete;
  ProbeCertificate& operator=(const ProbeCertificate&) = delete;
  ~ProbeCertificate();

  // Replaces the previous result. The serial number is random by default.
  absl::StatusOr<TlsFiles> issue_files(const AuthorityFiles& issuer,
                                       std::optional<uint64_t> serial_number = {}) const;

 private:
  std::filesystem::path directory_;
};

// Fails if a member that trusts the cluster's authority refuses `client`.
absl::Status check_etcd_accepts_client(const AuthorityDirectory& authority, const TlsFiles& client);

// Succeeds if etcd refuses new connections with each revoked certificate of `names`. Deleting the
// user does not suffice: etcd 3.4.23 checks no permission inside a nested transaction.
absl::Status check_etcd_refuses_revoked(const AuthorityDirectory& authority,
                                        const std::vector<std::string>& names);

// Fails if a member presents the certificate with `key_id`.
absl::Status check_etcd_key_is_unused(const AuthorityDirectory& authority,
                                      const std::string& key_id);

// Fails if the daemons need certificates of another authority for etcd.
absl::Status check_etcd_trusts_authority(const AuthorityDirectory& authority);

}  // namespace remora::setup
