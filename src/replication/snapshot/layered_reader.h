// Adds a clone's ancestors to its own blocks.
#pragma once

#include <functional>
#include <memory>

#include "metadata/clones.h"
#include "replication/snapshot/snapshot_reader.h"

namespace remora {

// Returns a reader of only the ancestor's own blocks.
using AncestorOpener = std::function<std::unique_ptr<SnapshotReader>(const proto::Ancestor&)>;

// Returns the blocks from `first_block` that `listing` omits.
BlockSet find_unwritten_blocks(BlockIndex first_block, const BlockListing& listing);
// Returns the parts of the ascending `runs` that are in `blocks`.
std::vector<BlockRun> intersect_runs(std::span<const BlockRun> runs, const BlockSet& blocks);
// Returns the fields that MemberSnapshotReader uses.
proto::Snapshot make_snapshot(const proto::Ancestor& ancestor);

// The content of a clone's parent, with its own ancestors.
class ParentLayer {
 public:
  // `ancestors` is not empty.
  ParentLayer(const metadata::Ancestors& ancestors, const AncestorOpener& open_ancestor);

  // Completes the clone's result of a SnapshotReader request from `first_block`. `data` is empty
  // for a listing. Inherited runs have versions of other volumes. `done` may run inside the call.
  void add_inherited_blocks(BlockIndex first_block, const BlockListing& listing, Bytes data,
                            SnapshotReader::Completion done);

 private:
  BlockIndex end_block_;
  std::unique_ptr<SnapshotReader> reader_;
};

// Returns a reader of `reader`'s blocks over those of `ancestors`, which may be empty. A listing
// since a nonzero sequence has no inherited blocks.
std::unique_ptr<SnapshotReader> add_ancestors(std::unique_ptr<SnapshotReader> reader,
                                              const metadata::Ancestors& ancestors,
                                              const AncestorOpener& open_ancestor);

}  // namespace remora
