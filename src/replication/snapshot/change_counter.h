#pragma once

#include "proto/snapshots.pb.h"
#include "replication/snapshot/host_readers.h"

namespace remora {

// Counts the data that a rollback or a restore would free and add in one copy. It only lists
// blocks.
class ChangeCounter {
 public:
  // The volume of `record` has a snapshot, and no write after `commit_point`. `target` is the
  // snapshot of a rollback, or null.
  ChangeCounter(const HostContext& host, const proto::VolumeRecord& record,
                const proto::Snapshot* target, Sequence commit_point);

  // Calls `done` at the end, or after a short wait. Drops the previous call's `done`.
  void await_counts(ResultCallback<proto::ChangeCounts> done);

 private:
  struct Layer {
    std::unique_ptr<SnapshotReader> reader;  // Without the inherited blocks.
    BlockIndex end_block;
  };

  void list_changes(BlockIndex first_block);
  // Consumes `changed_blocks_` from that layer on, and then lists the changes from `next_block` on.
  void list_content(size_t layer_index, BlockIndex next_block);
  void fail(IoError error);
  void report_counts();

  const Sequence commit_point_;
  const Sequence last_snapshot_sequence_;
  const BlockIndex end_block_;
  std::unique_ptr<MemberSnapshotReader> changes_;
  std::vector<Layer> layers_;  // The target, and then its ancestors. Empty without a target.
  BlockSet changed_blocks_;    // Of the last listing of changes, and not found in an earlier layer.
  BlockSet inherited_blocks_;  // Those that the current layer has not written.
  BlockSet unshared_blocks_;   // Of the last listing of changes.
  proto::ChangeCounts counts_;
  absl::Status status_;
  ResultCallback<proto::ChangeCounts> waiter_;
  Timer wait_timer_;
};

}  // namespace remora
