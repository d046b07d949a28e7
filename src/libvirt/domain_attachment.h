// The steps with which a domain gets its volumes, at a start, a migration or a hot-plug.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <set>
#include <string>

#include "client/placement_client.h"
#include "libvirt/libvirt_links.h"
#include "libvirt/libvirt_xml.h"
#include "proto/attachments.pb.h"

namespace remora::libvirt {

using Deadline = std::chrono::steady_clock::time_point;

absl::StatusOr<std::string> load_host_name(const std::filesystem::path& cluster_directory);
std::string get_pid_path(const std::string& pid_directory, const std::string& domain_name);
// At a boot, libvirt can start a domain before the daemon or the rest of the cluster is up.
absl::Status retry_transient_errors(Deadline deadline,
                                    const std::function<absl::Status()>& attempt);
proto::VirtualMachine make_vm(const LibvirtDomain& domain);

// Attaches the domain's claimed volumes, or prepares their migration if `vm` is incoming. Refuses a
// volume that has a client on `host`. After a failure, a release must undo the rest, and continue
// the releases of `unreleased_volumes`.
absl::Status link_volumes(const std::filesystem::path& cluster_directory, const std::string& host,
                          const LibvirtDomain& domain, const proto::VirtualMachine& vm,
                          const LibvirtLinks& links,
                          const std::set<std::string>& unreleased_volumes, Deadline deadline);
// A preparation from before the domain's attach names no domain, so its sockets admit their group.
absl::Status cancel_earlier_preparation(PlacementClient& client, const std::string& volume);

// Fails unless the volume's links name the owner's attachment.
absl::StatusOr<proto::VolumeAttachments> read_owned_volume(PlacementClient& client,
                                                           const LibvirtDomain& domain,
                                                           const LibvirtLinks& links,
                                                           const std::string& volume);
// A fenced domain may still run. Its links stay as they are, so it never reaches a new attachment.
absl::Status record_domain(const std::filesystem::path& cluster_directory,
                           const LibvirtDomain& domain, const LibvirtLinks& links,
                           Duration start_timeout);

}  // namespace remora::libvirt
