#pragma once

#include "replication/attachment/write_path.h"

namespace remora {

// Copies the blocks that a clone inherits into its own stream, and then records that it needs no
// parent. It keeps no progress: the next owner's listing omits what has been copied.
class Flattener {
 public:
  // `owner` serves for as long as this object exists. A copy counts as a write, which prevents the
  // abort of a migration. So after one, it first waits for a guest's write, or for a timeout
  // from `owner_start_time`.
  Flattener(EventLoop& loop, Owner& owner, WritePath& writes, Instant owner_start_time);

 private:
  void wait_for_guest_write(Instant deadline);
  void list_blocks();
  void start_copies();
  void copy_blocks(BlockSet::Interval blocks, Callback<void()> on_written);
  void record_end();

  EventLoop& loop_;
  Owner& owner_;
  WritePath& writes_;
  BlockIndex next_block_;   // No earlier block inherits data.
  BlockSet listed_blocks_;  // Their copies have not started.
  int pending_count_ = 0;
  bool has_failed_copy_ = false;                   // Since the last listing.
  uint64_t max_block_count_ = kMaxTransferBlocks;  // Of one copy.
  Timer timer_{loop_};
  Lifetime lifetime_;
};

}  // namespace remora
