#pragma once

#include "node/attachment_table.h"
#include "rpc/server.h"

namespace remora {

// Serves rpc::kInspectDomain. `attachments` must outlive the server's use.
void add_domain_handler(const AttachmentTable& attachments, rpc::Server& server);

}  // namespace remora
