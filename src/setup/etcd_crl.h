#pragma once

#include <string>
#include <string_view>

#include "config/cluster_directory.h"

namespace remora::setup {

// Fails if `source` lacks a revocation that `target` has. The message ends with `advice`.
absl::Status check_crl_is_current(const ClusterDirectory& source, const ClusterDirectory& target,
                                  std::string_view advice);

// Copies the CRL of `source` to a new file in `target`. Returns `environment`, the content of
// etcd.env, with settings that name that file.
//
// etcd reads its CRL for each new connection, and never checks an open one. No installed CRL is
// ever changed, so a member that refuses a newly revoked certificate has been restarted.
absl::StatusOr<std::string> install_crl(const ClusterDirectory& source,
                                        const ClusterDirectory& target,
                                        std::string_view environment);

}  // namespace remora::setup
