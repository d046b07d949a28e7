#include "cli/setup/revocation_commands.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/status_macros.h"
#include "cli/setup/daemon_probe.h"
#include "etcd/access_control.h"
#include "os/durable_file.h"

namespace remora::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kCrlRemedy =
    "run `remora cluster export etcd`, then `remora cluster install` on each machine of etcd, and "
    "restart its members one at a time";

absl::Status check_is_revocable(const std::string& name, bool keeps_newest) {
  if (name == kAuthorityName) {
    return absl::InvalidArgumentError("replace the authority with `cluster rotate-authority`");
  }
  if (keeps_newest || (name != kEtcdName && name != kPlacementName && name != kAdministratorName)) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(fmt::format(
      "the cluster needs a certificate for '{}'; renew and install it, then pass --superseded",
      name));
}

absl::Status revoke_superseded(const AuthorityDirectory& authority,
                               const std::vector<std::string>& sorted_names, bool checks_daemons) {
  REMORA_ASSIGN_OR_RETURN(const auto superseded,
                          list_archive(authority.get_superseded_directory()));
  std::vector<std::string> key_ids;
  for (const auto& [path, info] : superseded) {
    if (!std::ranges::binary_search(sorted_names, info.identity.name)) continue;
    REMORA_ASSIGN_OR_RETURN(
        const CertificateInfo newest,
        read_certificate(authority.get_tls_files(info.identity.name).certificate_path));
    // They are equal after an interrupted renewal.
    if (newest.key_id != info.key_id) key_ids.push_back(info.key_id);
  }
  if (checks_daemons) {
    const absl::Status status =
        check_daemon_certificates(authority, authority.get_tls_files(kAdministratorName), key_ids);
    if (!status.ok()) {
      return {status.code(),
              "install the newest credentials on every machine first, or pass --force: " +
                  std::string(status.message())};
    }
  }
  fs::create_directory(authority.get_revoked_directory());
  for (const std::string& key_id : key_ids) {
    REMORA_RETURN_IF_ERROR(rename_durably(authority.get_superseded_directory() / key_id,
                                          authority.get_revoked_directory() / key_id));
  }
  return absl::OkStatus();
}

}  // namespace

CommandResult revoke_certificates(const fs::path& path, const ClusterArguments& arguments) {
  if (arguments.names.empty() && !arguments.keeps_newest) {
    return absl::InvalidArgumentError("expected the names of certificates, or --superseded");
  }
  for (const std::string& name : arguments.names) {
    REMORA_RETURN_IF_ERROR(check_is_revocable(name, arguments.keeps_newest));
  }
  REMORA_ASSIGN_OR_RETURN(const auto authority, AuthorityDirectory::open(path));
  REMORA_ASSIGN_OR_RETURN(const auto names, authority.select_certificates(arguments.names));
  REMORA_RETURN_IF_ERROR(
      revoke_superseded(authority, names, arguments.keeps_newest && !arguments.is_forced));
  bool affects_etcd = false;
  for (const std::string& name : names) {
    REMORA_ASSIGN_OR_RETURN(const uint64_t serial_number,
                            read_serial_number(authority.get_tls_files(name).certificate_path));
    affects_etcd |= serial_number != kClientSerialNumber;
    if (arguments.keeps_newest) continue;
    REMORA_RETURN_IF_ERROR(authority.archive_certificate(name, authority.get_revoked_directory()));
  }
  if (const absl::Status status = authority.publish_revocations(); !status.ok()) {
    return absl::Status(status.code(), "the revocation is not in effect; repeat the command: " +
                                           std::string(status.message()));
  }
  REMORA_ASSIGN_OR_RETURN(Output output, describe_certificates(authority, names));
  if (affects_etcd && !authority.list_joined_etcd_members().empty()) {
    output.text += fmt::format("To make etcd refuse their connections too, {}.\n", kCrlRemedy);
  }
  return output;
}

absl::Status check_host_name_is_reusable(const AuthorityDirectory& authority,
                                         const std::string& host) {
  if (!authority.is_revoked(host)) return absl::OkStatus();
  for (const std::string& member : authority.list_joined_etcd_members()) {
    // A refusal counts only from a member that answers others.
    REMORA_RETURN_IF_ERROR(
        check_etcd_connection(member, authority.get_tls_files(kAdministratorName)));
    if (!check_etcd_connection(member, authority.get_tls_files(host)).ok()) continue;
    return absl::FailedPreconditionError(fmt::format(
        "etcd at {} still accepts the revoked certificate of '{}'; {}", member, host, kCrlRemedy));
  }
  return absl::OkStatus();
}

}  // namespace remora::cli
