#pragma once

#include <string>
#include <vector>

#include "setup/authority_directory.h"

namespace remora::setup {

// Connects to the placement service and to every registered host as `client`, refusing
// `refused_key_ids`. Fails if a handshake fails on either side's certificate. Unless
// `ignores_unreachable`, it also fails for an unreachable daemon that may be running.
absl::Status check_daemon_certificates(const AuthorityDirectory& authority, const TlsFiles& client,
                                       const std::vector<std::string>& refused_key_ids,
                                       bool ignores_unreachable);

// Fails while a daemon that may be running has not loaded the revocations that etcd has now.
absl::Status check_daemons_have_revocations(const AuthorityDirectory& authority);

}  // namespace remora::setup
