#pragma once

#include <memory>

#include "proto/peer.pb.h"
#include "replication/member/copy_throttle.h"
#include "rpc/server.h"
#include "store/contract/store.h"

namespace remora {

// Serves the slices that other replicas copy from this one. Keeps no state between requests.
class FillSource {
 public:
  FillSource(Replica& replica, CopyThrottle& throttle) : replica_(replica), throttle_(throttle) {}

  void serve_slice(const proto::FillRequest& request, rpc::Responder responder);
  // Fails the running requests. A trim calls this, since it invalidates the coverage they noted.
  void cancel_slices() { lifetime_.reset(); }

 private:
  struct Slice;

  void select_blocks(std::unique_ptr<Slice> slice, const BlockListing& listing);
  void read_blocks(std::unique_ptr<Slice> slice);
  void send_slice(Slice& slice, const BlockData& blocks);

  Replica& replica_;
  CopyThrottle& throttle_;
  Lifetime lifetime_;
};

}  // namespace remora
