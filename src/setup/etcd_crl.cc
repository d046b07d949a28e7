#include "setup/etcd_crl.h"

#include <fmt/core.h>

#include <algorithm>
#include <sstream>

#include "base/status_macros.h"
#include "os/files.h"
#include "tls/revocation_list.h"

namespace remora::setup {
namespace {

std::string find_unused_crl_path(const ClusterDirectory& directory) {
  for (int number = 1;; ++number) {
    std::string path = directory.get_certificate_directory() / fmt::format("etcd-{}.crl", number);
    if (!std::filesystem::exists(path)) return path;
  }
}

}  // namespace

absl::Status check_crl_is_current(const ClusterDirectory& source, const ClusterDirectory& target,
                                  std::string_view advice) {
  REMORA_ASSIGN_OR_RETURN(const auto exported_key_ids,
                          read_revoked_keys(source.get_tls_files(kEtcdName).ca_path));
  REMORA_ASSIGN_OR_RETURN(const auto installed_key_ids,
                          read_revoked_keys(target.get_tls_files(kEtcdName).ca_path));
  if (std::ranges::includes(exported_key_ids, installed_key_ids)) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("{} lacks a revocation that this machine has, so etcd would accept that "
                  "certificate; {}",
                  source.get_directory().string(), advice));
}

absl::StatusOr<std::string> install_crl(const ClusterDirectory& source,
                                        const ClusterDirectory& target,
                                        std::string_view environment) {
  const std::string path = find_unused_crl_path(target);
  REMORA_RETURN_IF_ERROR(copy_file(source.get_crl_path().string(), path, kCertificateMode));
  std::string other_settings;
  std::istringstream lines{std::string(environment)};
  for (std::string line; std::getline(lines, line);) {
    if (!line.starts_with("ETCD_CLIENT_CRL_FILE=") && !line.starts_with("ETCD_PEER_CRL_FILE="))
      other_settings += line + "\n";
  }
  return fmt::format("{0}ETCD_CLIENT_CRL_FILE='{1}'\nETCD_PEER_CRL_FILE='{1}'\n", other_settings,
                     path);
}

}  // namespace remora::setup
