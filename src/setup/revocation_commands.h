// `remora cluster revoke`, and the revocation that ends `remora host remove`. See docs/security.md.
#pragma once

#include <filesystem>
#include <string>

#include "setup/authority_directory.h"
#include "setup/cluster_commands.h"

namespace remora::setup {

// Idempotent. It records the revocation before it contacts etcd, so after a failure it must be
// repeated. The output has an error status until every daemon and every member of etcd refuses the
// certificates.
CommandResult revoke_certificates(const std::filesystem::path& path,
                                  const ClusterArguments& arguments);

// etcd identifies a user by name alone, so a new user of a revoked host's name would serve its
// revoked certificate too. Fails while a member of etcd accepts that certificate.
absl::Status check_host_name_is_reusable(const AuthorityDirectory& authority,
                                         const std::string& host);

}  // namespace remora::setup
