#pragma once

#include "base/slot_pool.h"
#include "replication/owner/block_reader.h"
#include "replication/snapshot/layered_reader.h"

namespace remora {

// Reads a clone: its own blocks, and its parent's where it has never written. The parent never
// changes, so a read takes effect when the clone's members answer.
class CloneReader final : public BlockReader {
 public:
  using ListingCompletion = Callback<void(BlockSet inherited_blocks, BlockIndex end_block)>;

  // `members` outlives this object.
  CloneReader(BlockReader& members, ParentLayer parent)
      : members_(members), parent_(std::move(parent)) {}

  void read(const ReadQuery& query, Completion done) override;
  // Finds the blocks up to `end_block` that are unwritten, and have data in the parent. After a
  // failure, `end_block` is `blocks.begin`.
  void list_inherited_blocks(BlockSet::Interval blocks, ListingCompletion done);
  // After a flatten, the parent may be deleted, so the reads that wait for it start again, and the
  // running listings fail.
  void remove_parent();

 private:
  struct Read {
    ReadQuery query;
    Completion done;
  };
  struct Listing {
    BlockIndex first_block;
    ListingCompletion done;
  };

  void read_own_blocks(ReadQuery query, SnapshotReader::Completion done);

  BlockReader& members_;
  std::optional<ParentLayer> parent_;
  SlotPool<Read> reads_;
  SlotPool<Listing> listings_;
  Lifetime lifetime_;
};

}  // namespace remora
