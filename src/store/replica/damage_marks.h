#pragma once

#include <absl/container/btree_map.h>

#include "proto/store.pb.h"
#include "store/contract/store.h"

namespace remora::store {

// The damaged versions of one replica. Each mark has the block's next higher version, so that it
// ends, without a lookup, as soon as the replica no longer keeps its version.
class DamageMarks {
 public:
  const BlockSet& get_blocks() const { return blocks_; }
  std::vector<BlockVersion> get_versions() const;  // Ascending.
  bool contains(const BlockVersion& version) const { return next_versions_.contains(version); }

  // `next_version` is kEndOfStream if `version` is current.
  void add_mark(const BlockVersion& version, Sequence next_version);
  // Removes the marks that a write of `version` repairs or supersedes.
  void apply_write(BlockIndex first_block, BlockIndex end_block, Sequence version,
                   const SnapshotSet& snapshots);
  // Removes the marks of versions that only deleted snapshots contain.
  void apply_deletions(const SnapshotSet& snapshots);
  void remove_chunk(ChunkIndex chunk);

  void encode_marks(proto::ReplicaCheckpoint& message) const;
  // Returns false if `message` is malformed.
  [[nodiscard]] bool decode_marks(const proto::ReplicaCheckpoint& message);

 private:
  using Marks = absl::btree_map<BlockVersion, Sequence>;

  Marks::iterator erase_mark(Marks::iterator mark);

  Marks next_versions_;
  BlockSet blocks_;
};

}  // namespace remora::store
