#pragma once

#include "node/attachment_table.h"
#include "rpc/server.h"

namespace remora {

// Serves a migration's destination: its preparation, its reads and its request for the release.
// `attachments` must outlive the server's use.
void add_handover_handlers(const HostContext& host, AttachmentTable& attachments,
                           rpc::Server& server);

}  // namespace remora
