// What becomes of a VM's volumes when its process on one host has exited.
//
// libvirt reports every exit alike: after a shutdown, after a migration, and on the destination of
// one that failed. The cases differ in whether the migration's other host still has a VM connected.
#pragma once

#include <set>
#include <string>

#include "cli/client/placement_client.h"
#include "proto/attachments.pb.h"

namespace remora::cli {

absl::StatusOr<proto::VolumeAttachments> list_attachments(PlacementClient& client,
                                                          const std::string& volume);

// Ends every attachment of `volumes` on `host`:
//
//   - A migration away from `host` is completed if its destination has a VM connected.
//   - A migration to `host` is aborted if it is only prepared, or its source has a VM connected.
//   - Any other volume of `host` is detached. One that another host has taken is left alone.
//
// If one volume cannot return to the source, the VM has run on `host` and the source's memory is
// stale. The others are then detached from the source too.
//
// Handles the volumes in parallel. Continues after an error, and returns the first one.
absl::Status handle_guest_exit(const std::filesystem::path& cluster_directory,
                               const std::string& host, const std::string& domain_uuid,
                               const std::set<std::string>& volumes);

}  // namespace remora::cli
