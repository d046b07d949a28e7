#pragma once

#include "store/replica/replica_table.h"

namespace remora::store {

// Implements Replica::list_blocks().
class BlockLister {
 public:
  using ListCallback = Callback<void(IoError, BlockListing)>;

  BlockLister(Device& device, ReplicaTable& replicas) : device_(device), replicas_(replicas) {}

  void list_blocks(ReplicaState& state, const BlockSet& blocks, Sequence min_version,
                   ListCallback done);

 private:
  Device& device_;
  ReplicaTable& replicas_;
};

}  // namespace remora::store
