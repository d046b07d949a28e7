#include "setup/revocation_commands.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/status_macros.h"
#include "os/durable_file.h"
#include "setup/daemon_probe.h"
#include "setup/etcd_certificate_probe.h"

namespace remora::setup {
namespace {

namespace fs = std::filesystem;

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
    absl::Status status =
        check_daemon_certificates(authority, authority.get_tls_files(kAdministratorName), key_ids,
                                  /*ignores_unreachable=*/false);
    for (const auto& [path, info] : superseded) {
      if (status.ok() && info.identity.name == kEtcdName &&
          std::ranges::count(key_ids, info.key_id) != 0) {
        status = check_etcd_key_is_unused(authority, info.key_id);
      }
    }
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

absl::Status check_etcd_access_has_ended(const AuthorityDirectory& authority,
                                         const std::vector<std::string>& names) {
  REMORA_RETURN_IF_ERROR(check_etcd_refuses_revoked(authority, names));
  if (!authority.get_config().has_external_etcd()) return absl::OkStatus();
  REMORA_ASSIGN_OR_RETURN(const auto hosts, authority.list_certificates_with_role(PeerRole::kHost));
  const bool has_revoked_host = std::ranges::any_of(names, [&](const std::string& name) {
    return std::ranges::binary_search(hosts, name) && authority.is_revoked(name);
  });
  return has_revoked_host ? check_etcd_trusts_authority(authority) : absl::OkStatus();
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
  for (const std::string& name : names) {
    if (arguments.keeps_newest) continue;
    REMORA_RETURN_IF_ERROR(authority.archive_certificate(name, authority.get_revoked_directory()));
  }
  // This goes first, because the revoked keys may include the one that etcd presents.
  const absl::Status status = authority.publish_revocations();
  REMORA_RETURN_IF_ERROR(authority.update_revoked_keys());
  REMORA_RETURN_IF_ERROR(authority.update_crl());
  if (!status.ok()) {
    return absl::Status(status.code(), "the revocation is not in effect; repeat the command: " +
                                           std::string(status.message()));
  }
  REMORA_ASSIGN_OR_RETURN(Output output, describe_certificates(authority, names));
  const absl::Status etcd_status = check_etcd_access_has_ended(authority, names);
  output.json["is_refused_by_etcd"] = etcd_status.ok();
  const absl::Status completion =
      etcd_status.ok() ? check_daemons_have_revocations(authority) : etcd_status;
  output.json["is_complete"] = completion.ok();
  if (completion.ok()) return output;
  const std::string message = "the revocation is incomplete: " + std::string(completion.message());
  // Each process of a dev cluster can read the administrator's key.
  if (arguments.is_forced || authority.is_dev_cluster()) {
    output.text += fmt::format("Warning: {}.\n", message);
  } else {
    output.status =
        absl::Status(completion.code(), message + "; then repeat `remora cluster revoke`");
  }
  return output;
}

absl::Status check_host_name_is_reusable(const AuthorityDirectory& authority,
                                         const std::string& host) {
  if (!authority.is_revoked(host) || authority.is_dev_cluster()) return absl::OkStatus();
  return check_etcd_refuses_revoked(authority, {host});
}

}  // namespace remora::setup
