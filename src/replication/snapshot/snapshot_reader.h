#pragma once

#include "store/contract/store.h"

namespace remora {

// Reads one snapshot. Blocks are inside its size. A request waits until it can be answered, and
// fails only with kDamaged, or with kDeleted once the snapshot is known to be deleted. Completions
// never run inside the call. Destruction drops them, and may happen inside one.
class SnapshotReader {
 public:
  // `listing` omits the blocks that were never written. `data` is valid during the call.
  using Completion = Callback<void(IoError, const BlockListing& listing, Bytes data)>;

  virtual ~SnapshotReader() = default;

  // Reads 1 to kMaxTransferBlocks blocks of one chunk. `data` has all of them, with zeros for those
  // without data. After kDamaged, reads of single blocks may succeed.
  virtual void read_blocks(BlockSet::Interval blocks, Completion done) = 0;
  // Lists the blocks of a non-empty prefix of `blocks` whose version is above `since`, without
  // data. If `since` is an earlier snapshot, that is the difference between the two.
  virtual void list_blocks(BlockSet::Interval blocks, Sequence since, Completion done) = 0;
};

}  // namespace remora
