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
  void list_changes(BlockIndex first_block);
  // Consumes `changed_blocks_`, and then lists the changes from `next_block` on.
  void list_content(BlockIndex next_block);
  void fail(IoError error);
  void report_counts();

  const Sequence commit_point_;
  const Sequence last_snapshot_sequence_;
  const BlockIndex end_block_;
  const BlockIndex target_end_block_;  // Zero without a target.
  std::unique_ptr<MemberSnapshotReader> changes_;
  std::unique_ptr<SnapshotReader> own_content_;  // Without the inherited blocks.
  std::unique_ptr<SnapshotReader> content_;
  BlockIndex own_end_block_;  // Of the last listing of `own_content_`.
  BlockSet changed_blocks_;   // These two are of the last listing.
  BlockSet unshared_blocks_;
  proto::ChangeCounts counts_;
  absl::Status status_;
  ResultCallback<proto::ChangeCounts> waiter_;
  Timer wait_timer_;
};

}  // namespace remora
