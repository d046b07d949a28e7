#include "setup/etcd_certificate_probe.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/core.h>

#include <algorithm>

#include "base/status_macros.h"
#include "os/files.h"
#include "tls/https_probe.h"

namespace remora::setup {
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
    return fmt::format("copy {} to each member as its --client-crl-file",
                       authority.get_crl_path().string());
  }
  return "run `remora cluster export etcd`, then `remora cluster install` on each machine of etcd, "
         "and restart its members one at a time";
}

fs::path get_refusal_path(const AuthorityDirectory& authority, const std::string& member,
                          uint64_t serial_number) {
  return authority.get_directory() / "etcd-refusals" /
         fmt::format("{:x}-{}", serial_number, member);
}

// Returns how many earlier requests for /metrics `member` has answered since its start.
absl::StatusOr<double> fetch_scrape_count(const AuthorityDirectory& authority,
                                          const std::string& member) {
  constexpr absl::string_view kMetric = R"(promhttp_metric_handler_requests_total{code="200"})";
  REMORA_ASSIGN_OR_RETURN(
      const std::string response,
      fetch_https_response(member, authority.get_etcd_administrator(), "/metrics"));
  std::vector<absl::string_view> lines = absl::StrSplit(response, '\n');
  lines.pop_back();  // It may be truncated.
  for (absl::string_view line : lines) {
    double count = 0;
    if (absl::ConsumePrefix(&line, kMetric) && absl::SimpleAtod(line, &count)) return count;
  }
  return absl::UnavailableError(
      fmt::format("etcd at {} reports no {} in /metrics", member, std::string(kMetric)));
}

// etcd checks its CRL only for new connections, and the operator of an existing etcd may overwrite
// the file in use. So only a restart after an observed refusal proves that the open ones have
// ended. Call when `member` refuses `serial_number`. Each call records a counter that it also
// raises, so only a restart lets a later call read no higher value. The start time would not do: it
// follows steps of the wall clock.
absl::Status check_restart_follows_refusal(const AuthorityDirectory& authority,
                                           const std::string& member, uint64_t serial_number) {
  REMORA_ASSIGN_OR_RETURN(
      const bool trusts_authority,
      is_accepted_by_member(authority, member, authority.get_tls_files(kAdministratorName)));
  if (!trusts_authority) return absl::OkStatus();  // It reads its authorities only at its start.
  constexpr const char* kRestarted = "restarted";
  const fs::path path = get_refusal_path(authority, member, serial_number);
  REMORA_ASSIGN_OR_RETURN(const double scrape_count, fetch_scrape_count(authority, member));
  if (fs::exists(path)) {
    REMORA_ASSIGN_OR_RETURN(const std::string recorded, read_file(path));
    double recorded_count = 0;
    if (recorded == kRestarted ||
        (absl::SimpleAtod(recorded, &recorded_count) && scrape_count <= recorded_count))
      return replace_file(path, kRestarted, kCertificateMode);
  }
  fs::create_directory(path.parent_path());
  REMORA_RETURN_IF_ERROR(replace_file(path, fmt::format("{}", scrape_count), kCertificateMode));
  return absl::FailedPreconditionError(
      fmt::format("etcd at {} refuses new connections with the revoked certificate, but may have "
                  "open ones; restart the members one at a time",
                  member));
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
  absl::Status restart_status;  // One call records the refusals of all members.
  for (const auto& [path, info] : certificates) {
    if (std::ranges::count(names, info.identity.name) == 0) continue;
    REMORA_ASSIGN_OR_RETURN(const uint64_t serial_number, read_serial_number(path));
    // The keys of superseded certificates are not kept, and etcd compares only the serial number.
    REMORA_ASSIGN_OR_RETURN(const TlsFiles client,
                            probe.issue_files(authority.get_authority_files(), serial_number));
    for (const std::string& member : authority.get_config().etcd_endpoints) {
      REMORA_ASSIGN_OR_RETURN(const bool is_accepted,
                              is_accepted_by_member(authority, member, client));
      if (!is_accepted) {
        if (authority.get_config().has_external_etcd())
          restart_status.Update(check_restart_follows_refusal(authority, member, serial_number));
        continue;
      }
      fs::remove(get_refusal_path(authority, member, serial_number));
      return absl::FailedPreconditionError(
          fmt::format("etcd at {} still accepts the revoked certificate of '{}'; {}", member,
                      info.identity.name, describe_crl_installation(authority)));
    }
  }
  return restart_status;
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

}  // namespace remora::setup
