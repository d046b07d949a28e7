#pragma once

#include "proto/snapshots.pb.h"
#include "rpc/server.h"
#include "store/contract/store.h"

namespace remora {

// Answers rpc::kReadSnapshot from `replica`.
void serve_snapshot_read(Replica& replica, const proto::ReadSnapshotRequest& request,
                         rpc::Responder responder);

}  // namespace remora
