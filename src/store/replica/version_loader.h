#pragma once

#include "store/map/version_query.h"
#include "store/replica/replica_table.h"

namespace remora::store {

// Looks up the current and retained versions of blocks.
class VersionLoader {
 public:
  // `state` is null after an error. The result describes the replica during the call.
  using Completion = Callback<void(IoError, ReplicaState* state, const FoundVersions&)>;

  VersionLoader(Device& device, const Geometry& geometry, const PageStorage& pages,
                ReplicaTable& replicas)
      : device_(device), geometry_(geometry), pages_(pages), replicas_(replicas) {}

  // `done` runs after this call has returned. `is_repeated` selects Device::repeat_map_read().
  void load_versions(ReplicaKey key, VersionFilter filter, Completion done,
                     bool is_repeated = false);
  // Reads the chunk's pages and history rows without the cache. A corrupt one takes the device out
  // of service.
  void verify_chunk(ReplicaState& state, ChunkIndex chunk, Disk::Completion done);

 private:
  Device& device_;
  Geometry geometry_;
  const PageStorage& pages_;
  ReplicaTable& replicas_;
};

BlockSet make_block_set(std::span<const BlockIndex> blocks);

}  // namespace remora::store
