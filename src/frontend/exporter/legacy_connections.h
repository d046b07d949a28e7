// vhost-user connections from a daemon or keeper of version 0.4.1 or earlier, which have no
// ConnectionStore.
#pragma once

#include <span>
#include <string>

#include "frontend/exporter/suspended_exports.h"
#include "proto/restart.pb.h"

namespace remora {

// `descriptors` are those of the restart state.
absl::StatusOr<vhost::ConnectionRecord::Pointer> convert_legacy_connection(
    const proto::VhostUserConnectionState& connection,
    std::span<const SharedDescriptor> descriptors);

// Such a keeper returns a connection through its attachment's socket. The files ID.kept name those
// attachments, which may have ended. Returns those of `host_name`, and deletes their files.
SuspendedExports take_kept_attachments(const std::string& socket_directory,
                                       const std::string& host_name);

}  // namespace remora
