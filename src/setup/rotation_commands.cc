#include "setup/rotation_commands.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <algorithm>

#include "base/status_macros.h"
#include "os/durable_file.h"
#include "setup/authority_directory.h"
#include "setup/daemon_probe.h"
#include "setup/etcd_certificate_probe.h"
#include "tls/authority.h"

namespace remora::setup {
namespace {

namespace fs = std::filesystem;

std::string get_next_key_path(const AuthorityDirectory& authority) {
  return authority.get_authority_files().key_path + ".next";
}

absl::Status check_rotation_state(const AuthorityDirectory& authority, bool expects_rotation) {
  REMORA_ASSIGN_OR_RETURN(const size_t authority_count,
                          count_authorities(authority.get_authority_files().certificate_path));
  if ((authority_count > 1) == expects_rotation) return absl::OkStatus();
  return absl::FailedPreconditionError(
      expects_rotation
          ? "no rotation is in progress; start one with `cluster rotate-authority prepare`"
          : "a rotation is in progress; continue it with `cluster rotate-authority switch` or "
            "`finish`");
}

absl::Status check_machines(const AuthorityDirectory& authority, const TlsFiles& client,
                            const char* previous_step, bool is_forced) {
  absl::Status status = check_daemon_certificates(authority, client, {}, is_forced);
  if (status.ok()) status = check_etcd_accepts_client(authority, client);
  if (status.ok()) return status;
  return absl::FailedPreconditionError(fmt::format(
      "install the credentials of the step `{}` on every machine, and restart etcd's members: {}",
      previous_step, std::string(status.message())));
}

absl::Status check_next_authority_is_trusted(const AuthorityDirectory& authority, bool is_forced) {
  const ProbeCertificate probe(authority);
  const AuthorityFiles next{authority.get_authority_files().certificate_path,
                            get_next_key_path(authority)};
  REMORA_ASSIGN_OR_RETURN(const TlsFiles client, probe.issue_files(next));
  return check_machines(authority, client, "prepare", is_forced);
}

CommandResult describe_step(const AuthorityDirectory& authority, const char* continuation) {
  REMORA_ASSIGN_OR_RETURN(Output output, list_certificates(authority.get_directory()));
  output.text = fmt::format(
      "Run `remora cluster export` and `remora cluster install` for every machine and client, and "
      "restart each daemon. {}\n",
      continuation);
  return output;
}

}  // namespace

CommandResult prepare_rotation(const fs::path& path, const ClusterArguments& /*arguments*/) {
  REMORA_ASSIGN_OR_RETURN(const auto authority, AuthorityDirectory::open(path));
  REMORA_RETURN_IF_ERROR(check_rotation_state(authority, /*expects_rotation=*/false));
  REMORA_RETURN_IF_ERROR(
      add_next_authority(authority.get_authority_files(), get_next_key_path(authority)));
  return describe_step(authority, "Then run `remora cluster rotate-authority switch`.");
}

CommandResult switch_authority(const fs::path& path, const ClusterArguments& arguments) {
  REMORA_ASSIGN_OR_RETURN(const auto authority, AuthorityDirectory::open(path));
  REMORA_RETURN_IF_ERROR(check_rotation_state(authority, /*expects_rotation=*/true));
  // Without that key, this repeats an interrupted command.
  if (fs::exists(get_next_key_path(authority))) {
    REMORA_RETURN_IF_ERROR(check_next_authority_is_trusted(authority, arguments.is_forced));
    REMORA_RETURN_IF_ERROR(
        rename_durably(get_next_key_path(authority), authority.get_authority_files().key_path));
  }
  REMORA_ASSIGN_OR_RETURN(const auto names, authority.select_certificates({}));
  for (const std::string& name : names) {
    REMORA_RETURN_IF_ERROR(authority.renew_certificate(name, std::nullopt));
  }
  return describe_step(authority, "Then run `remora cluster rotate-authority finish`.");
}

CommandResult finish_rotation(const fs::path& path, const ClusterArguments& arguments) {
  REMORA_ASSIGN_OR_RETURN(const auto authority, AuthorityDirectory::open(path));
  REMORA_RETURN_IF_ERROR(check_rotation_state(authority, /*expects_rotation=*/true));
  TlsFiles client = authority.get_tls_files(kAdministratorName);
  client.ca_path += ".next";
  const absl::Cleanup remove_file = [&] { fs::remove(client.ca_path); };
  REMORA_RETURN_IF_ERROR(
      write_authority_certificate(authority.get_authority_files(), client.ca_path));
  REMORA_ASSIGN_OR_RETURN(const auto names, authority.select_certificates({}));
  const bool is_switched = std::ranges::all_of(names, [&](const std::string& name) {
    return name == kAuthorityName ||
           check_issuer(client.ca_path, authority.get_tls_files(name).certificate_path).ok();
  });
  if (!is_switched || fs::exists(get_next_key_path(authority))) {
    return absl::FailedPreconditionError("run `cluster rotate-authority switch` first");
  }
  REMORA_RETURN_IF_ERROR(check_machines(authority, client, "switch", arguments.is_forced));
  REMORA_RETURN_IF_ERROR(
      rename_durably(client.ca_path, authority.get_authority_files().certificate_path));
  return describe_step(authority, "Then run `remora cluster revoke --superseded`.");
}

}  // namespace remora::setup
