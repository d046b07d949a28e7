#pragma once

#include "store/replica/version_loader.h"

namespace remora::store {

// Implements the listings of Replica.
class BlockLister {
 public:
  using ListCallback = Callback<void(IoError, BlockListing)>;

  BlockLister(Device& device, ReplicaTable& replicas, VersionLoader& versions)
      : device_(device), replicas_(replicas), versions_(versions) {}

  void list_blocks(ReplicaState& state, const BlockSet& blocks, Sequence min_version,
                   ListCallback done);
  void list_snapshot_blocks(ReplicaState& state, Sequence snapshot, const BlockSet& blocks,
                            Sequence min_version, ListCallback done);
  void list_versions(ReplicaState& state, const BlockSet& blocks, Sequence min_version,
                     ListCallback done);

 private:
  void list_history(ReplicaState& state, VersionFilter filter, ListCallback done);

  Device& device_;
  ReplicaTable& replicas_;
  VersionLoader& versions_;
};

}  // namespace remora::store
