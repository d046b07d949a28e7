#pragma once

#include "node/attachment_table.h"
#include "rpc/server.h"

namespace remora {

// Serves rpc::kCutStreams and rpc::kRunCutStep. `host` and `attachments` outlive the calls.
void add_cut_handlers(HostContext& host, AttachmentTable& attachments, rpc::Server& server);

}  // namespace remora
