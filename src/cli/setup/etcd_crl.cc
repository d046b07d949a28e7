#include "cli/setup/etcd_crl.h"

#include <fmt/core.h>

#include <sstream>

#include "base/status_macros.h"
#include "os/files.h"

namespace remora::cli {
namespace {

std::string find_unused_crl_path(const ClusterDirectory& directory) {
  for (int number = 1;; ++number) {
    std::string path = directory.get_certificate_directory() / fmt::format("etcd-{}.crl", number);
    if (!std::filesystem::exists(path)) return path;
  }
}

}  // namespace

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

}  // namespace remora::cli
