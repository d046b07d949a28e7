// etcd's own access control, with one user per certificate name.
#pragma once

#include <string>
#include <vector>

#include "tls/certificates.h"

namespace remora {

// Enables authentication in an etcd cluster that runs with --client-cert-auth, and grants:
// - to the name in the `administrator` certificate, etcd's root role;
// - to "placement", all of remora's keys;
// - to each of `host_names`, reading all of remora's keys and writing those that a host writes.
// Other certificates get no access. Blocks, and waits up to 10 s for etcd to start. Idempotent;
// call it again to add hosts.
absl::Status enable_etcd_access_control(const std::vector<std::string>& endpoints,
                                        const TlsFiles& administrator,
                                        const std::vector<std::string>& host_names);

// The same grants to "placement" and `host_names`, in an etcd that others administer or use. Leaves
// authentication on or off, and changes nothing outside remora's keys, users and roles. Fails if
// one of the names is in use for something else, or if etcd holds the keys of a cluster other than
// `cluster_name`. With authentication on, `administrator` needs etcd's root role.
absl::Status grant_external_etcd_access(const std::vector<std::string>& endpoints,
                                        const TlsFiles& administrator,
                                        const std::string& cluster_name,
                                        const std::vector<std::string>& host_names);

// Adds `key_ids` to the revoked keys that the daemons watch, and deletes the users and roles of
// `host_names`, which etcd checks at each request. Idempotent.
absl::Status revoke_etcd_access(const std::vector<std::string>& endpoints,
                                const TlsFiles& administrator,
                                const std::vector<std::string>& key_ids,
                                const std::vector<std::string>& host_names);

}  // namespace remora
