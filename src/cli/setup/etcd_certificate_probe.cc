#include "cli/setup/etcd_certificate_probe.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/status_macros.h"
#include "tls/https_probe.h"

namespace remora::cli {
namespace {

namespace fs = std::filesystem;

absl::StatusOr<bool> is_accepted_by_member(const AuthorityDirectory& authority,
                                           const std::string& member, TlsFiles client) {
  const TlsFiles administrator = authority.get_etcd_administrator();
  if (authority.get_config().has_external_etcd()) client.ca_path = administrator.ca_path;
  const absl::StatusOr<bool> is_accepted = is_client_accepted(member, client);
  if (!is_accepted.ok()) {
    return absl::UnavailableError("etcd: " + std::string(is_accepted.status().message()));
  }
  // A refusal counts only from a member that answers others.
  if (*is_accepted || is_client_accepted(member, administrator).value_or(false))
    return *is_accepted;
  return absl::UnavailableError(fmt::format("etcd at {} does not answer a client with {}", member,
                                            administrator.certificate_path));
}

std::string describe_crl_installation(const AuthorityDirectory& authority) {
  if (authority.is_dev_cluster()) return "the etcd of a dev cluster has no revocation list";
  if (authority.get_config().has_external_etcd()) {
    return fmt::format(
        "copy {} to a new path on each member, pass that as --client-crl-file, and restart them "
        "one at a time",
        authority.get_crl_path().string());
  }
  return "run `remora cluster export etcd`, then `remora cluster install` on each machine of etcd, "
         "and restart its members one at a time";
}

}  // namespace

ProbeCertificate::~ProbeCertificate() {
  std::error_code ignored;
  fs::remove_all(directory_, ignored);
}

absl::StatusOr<TlsFiles> ProbeCertificate::issue_files(
    const AuthorityFiles& issuer, std::optional<uint64_t> serial_number) const {
  fs::remove_all(directory_);
  fs::create_directory(directory_);
  return issue_certificate(issuer,
                           {.name = "remora probe", .validity = 1h, .serial_number = serial_number},
                           directory_ / "crt", directory_ / "key");
}

absl::Status check_etcd_accepts_client(const AuthorityDirectory& authority,
                                       const TlsFiles& client) {
  for (const std::string& member : authority.get_config().etcd_endpoints) {
    REMORA_ASSIGN_OR_RETURN(const bool is_accepted,
                            is_accepted_by_member(authority, member, client));
    if (is_accepted) continue;
    if (!authority.get_config().has_external_etcd()) {
      return absl::FailedPreconditionError(
          fmt::format("etcd at {} fails a TLS handshake under the new authority", member));
    }
    REMORA_ASSIGN_OR_RETURN(
        const bool trusts_authority,
        is_accepted_by_member(authority, member, authority.get_tls_files(kAdministratorName)));
    if (!trusts_authority) continue;
    return absl::FailedPreconditionError(fmt::format(
        "etcd at {} does not trust the new authority; append {} to its --trusted-ca-file", member,
        authority.get_authority_files().certificate_path));
  }
  return absl::OkStatus();
}

absl::Status check_etcd_refuses_revoked(const AuthorityDirectory& authority,
                                        const std::vector<std::string>& names) {
  REMORA_ASSIGN_OR_RETURN(const auto certificates, list_archive(authority.get_revoked_directory()));
  const ProbeCertificate probe(authority);
  for (const auto& [path, info] : certificates) {
    if (std::ranges::count(names, info.identity.name) == 0) continue;
    REMORA_ASSIGN_OR_RETURN(const uint64_t serial_number, read_serial_number(path));
    // The keys of superseded certificates are not kept, and etcd compares only the serial number.
    REMORA_ASSIGN_OR_RETURN(const TlsFiles client,
                            probe.issue_files(authority.get_authority_files(), serial_number));
    for (const std::string& member : authority.get_config().etcd_endpoints) {
      REMORA_ASSIGN_OR_RETURN(const bool is_accepted,
                              is_accepted_by_member(authority, member, client));
      if (!is_accepted) continue;
      return absl::FailedPreconditionError(
          fmt::format("etcd at {} still accepts the revoked certificate of '{}'; {}", member,
                      info.identity.name, describe_crl_installation(authority)));
    }
  }
  return absl::OkStatus();
}

absl::Status check_etcd_key_is_unused(const AuthorityDirectory& authority,
                                      const std::string& key_id) {
  for (const std::string& member : authority.get_config().etcd_endpoints) {
    REMORA_ASSIGN_OR_RETURN(const std::string member_key_id,
                            fetch_server_key_id(member, authority.get_etcd_administrator()));
    if (member_key_id != key_id) continue;
    return absl::FailedPreconditionError(
        fmt::format("etcd at {} still presents a superseded certificate", member));
  }
  return absl::OkStatus();
}

absl::Status check_etcd_trusts_authority(const AuthorityDirectory& authority) {
  for (const std::string& member : authority.get_config().etcd_endpoints) {
    REMORA_ASSIGN_OR_RETURN(
        const bool trusts_authority,
        is_accepted_by_member(authority, member, authority.get_tls_files(kAdministratorName)));
    if (trusts_authority) continue;
    return absl::FailedPreconditionError(fmt::format(
        "hosts use certificates of another authority for etcd at {}, which remora cannot check; "
        "revoke the host's certificate there, restart the members, and pass --force",
        member));
  }
  return absl::OkStatus();
}

}  // namespace remora::cli
