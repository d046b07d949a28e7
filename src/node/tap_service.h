#pragma once

#include "node/attachment_table.h"
#include "rpc/server.h"

namespace remora {

// Serves rpc::kReadTap, with a CommitTap for each epoch that is being exported. `attachments` must
// outlive the server's use.
void add_tap_handler(EventLoop& loop, AttachmentTable& attachments, rpc::Server& server);

}  // namespace remora
