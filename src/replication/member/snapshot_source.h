#pragma once

#include "proto/snapshots.pb.h"
#include "replication/member/copy_throttle.h"
#include "replication/protocol/wire.h"
#include "rpc/server.h"
#include "store/contract/store.h"

namespace remora {

// Answers rpc::kReadSnapshot from one replica.
class SnapshotSource {
 public:
  SnapshotSource(Replica& replica, CopyThrottle& throttle)
      : replica_(replica), throttle_(throttle) {}

  void serve_read(const proto::ReadSnapshotRequest& request, rpc::Responder responder);
  // Fails the running requests. A trim calls this, since it invalidates the coverage they checked.
  void cancel_reads() { lifetime_.reset(); }

 private:
  void read_data(Sequence snapshot, const ReadQuery& query, ReadPriority priority,
                 rpc::Responder responder);
  void list_blocks(const proto::ReadSnapshotRequest& request, const ReadQuery& query,
                   rpc::Responder responder);

  Replica& replica_;
  CopyThrottle& throttle_;
  Lifetime lifetime_;
};

}  // namespace remora
