#include "setup/install_command.h"

#include <fmt/core.h>

#include <map>

#include "base/status_macros.h"
#include "os/files.h"
#include "os/users.h"
#include "setup/etcd_crl.h"
#include "setup/join_commands.h"
#include "tls/tls_context.h"

namespace remora::setup {
namespace {

namespace fs = std::filesystem;

// The peers may still have what this machine had, so both generations must accept each other.
absl::Status check_compatibility(const TlsFiles& installed, const TlsFiles& exported) {
  return check_mutual_trust(installed, exported,
                            "if these credentials skip a step of a rotation that the other "
                            "machines have made, or replace a damaged file, pass --force");
}

absl::Status update_etcd_crl(const ClusterDirectory& source, const ClusterDirectory& target) {
  const fs::path path = target.get_directory() / kEtcdConfigName;
  REMORA_ASSIGN_OR_RETURN(const std::string previous, read_file(path));
  REMORA_ASSIGN_OR_RETURN(const std::string environment, install_crl(source, target, previous));
  return replace_file(path, environment, kCertificateMode);
}

}  // namespace

CommandResult install_credentials(const fs::path& path, const ClusterArguments& arguments) {
  const ClusterDirectory source(fs::canonical(arguments.credentials_directory));
  const ClusterDirectory target(fs::canonical(path));
  REMORA_RETURN_IF_ERROR(check_credentials_target(source, target));
  std::map<std::string, uid_t> key_owners;
  for (const std::string& name : source.list_certificates()) {
    if (name == kAuthorityName) continue;
    const TlsFiles installed = target.get_tls_files(name);
    if (!fs::exists(installed.key_path)) {
      return absl::NotFoundError(
          fmt::format("{} has no credentials for '{}'; export only the names that it has",
                      path.string(), name));
    }
    REMORA_ASSIGN_OR_RETURN(key_owners[name], get_file_owner(installed.key_path));
    REMORA_RETURN_IF_ERROR(TlsContext::load(source.get_tls_files(name)).status());
    REMORA_RETURN_IF_ERROR(target.check_key_is_not_revoked(source, name));
    if (arguments.is_forced) continue;
    REMORA_RETURN_IF_ERROR(check_compatibility(installed, source.get_tls_files(name)));
    if (name == kEtcdName) {
      REMORA_RETURN_IF_ERROR(
          check_crl_is_current(source, target, "repeat `remora cluster export`, or pass --force"));
    }
  }
  for (const auto& [name, owner] : key_owners) {
    REMORA_RETURN_IF_ERROR(target.copy_credentials(source, name, owner));
  }
  if (key_owners.contains(kEtcdName)) REMORA_RETURN_IF_ERROR(update_etcd_crl(source, target));
  return list_certificates(path);
}

}  // namespace remora::setup
