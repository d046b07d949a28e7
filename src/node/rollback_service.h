#pragma once

#include "node/attachment_table.h"
#include "rpc/server.h"

namespace remora {

// Serves rpc::kHostRollBack and rpc::kCountChanges.
void add_rollback_handler(HostContext& host, AttachmentTable& attachments, rpc::Server& server);

}  // namespace remora
