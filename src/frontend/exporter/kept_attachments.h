// The file ID.kept in the socket directory describes an attachment with a connection that the
// keeper would continue. From it, the next daemon creates the socket to which the keeper returns
// that connection, even if no record names the attachment any more.
#pragma once

#include <string>

#include "frontend/exporter/suspended_exports.h"

namespace remora {

// Does not sync the file, because a keeper does not outlive a reboot. Logs a failure.
void write_kept_attachment(const std::string& socket_directory, AttachmentId id,
                           const SuspendedAttachment& attachment, uint64_t device_bytes);
void remove_kept_attachment(const std::string& socket_directory, AttachmentId id);
// Returns the attachments of `host_name`, without connections.
SuspendedExports read_kept_attachments(const std::string& socket_directory,
                                       const std::string& host_name);

}  // namespace remora
