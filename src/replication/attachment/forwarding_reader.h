#pragma once

#include "proto/host_control.pb.h"
#include "replication/owner/block_reader.h"
#include "replication/protocol/host_context.h"

namespace remora {

// Reads through the owner, for a prepared destination. A read never takes ownership, because QEMU's
// destination reads the disk long before the switchover.
class ForwardingReader final : public BlockReader {
 public:
  // `on_released` runs whenever the source says that it has released the volume to this successor.
  ForwardingReader(EventLoop& loop, rpc::Channel& channel, VolumeId volume_id,
                   const proto::Successor& successor, Callback<void()> on_released);

  void read(const ReadQuery& query, Completion done) override;

 private:
  EventLoop& loop_;
  rpc::Channel& channel_;
  proto::ForwardedReadRequest request_;
  Callback<void()> on_released_;
  Lifetime lifetime_;
};

}  // namespace remora
