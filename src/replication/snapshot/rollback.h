#pragma once

#include <deque>

#include "io/block_device.h"
#include "replication/snapshot/host_readers.h"

namespace remora {

inline constexpr Duration kRollbackProgressInterval = 250ms;

// Its later blocks are those that were written after `snapshot`, or after the last rollback if that
// was to the same snapshot.
std::unique_ptr<MemberSnapshotReader> open_change_reader(const HostContext& host,
                                                         const proto::VolumeRecord& record,
                                                         proto::Snapshot snapshot);

// Writes a snapshot's content to each of those blocks, unless it has that data already. These are
// ordinary writes, so later snapshots stay intact, and an interrupted rollback can be repeated.
class Rollback {
 public:
  enum class Pass {
    // Only reads the data that kWrite needs, and then finishes.
    kVerify,
    // Zeroes the blocks that have no data in the snapshot, so a copy never exceeds both its initial
    // and its final size. kWrite follows.
    kDiscard,
    kWrite,
  };

  // `device` is the volume of `record`. It has no write after `commit_point`, and no other writer.
  Rollback(const HostContext& host, BlockDevice& device, const proto::VolumeRecord& record,
           const proto::Snapshot& snapshot, Sequence commit_point, Pass first_pass);

  uint64_t get_snapshot_id() const { return snapshot_id_; }
  // Calls `done` at the end, or after a short wait. Drops the previous call's `done`.
  void await_progress(ResultCallback<proto::RollbackProgress> done);

 private:
  struct Task {
    BlockSet::Interval blocks;
    bool has_data = false;  // In the snapshot. False if unknown.
  };

  void advance();
  void list_changes();
  void start_task(Task task);
  void write_blocks(BlockIndex first_block, const BlockListing& listing, Bytes data);
  // Zeroes the blocks if `data` is empty.
  void write_range(BlockSet::Interval blocks, Bytes data);
  void pace_write(uint64_t offset_bytes, Buffer data, BlockDevice::Completion done);
  // Omits the leading and trailing blocks that equal the volume's.
  void write_difference(uint64_t offset_bytes, const Buffer& data, BlockDevice::Completion done);
  void fail(BlockIndex block, IoError error);
  void report_progress();

  const HostContext& host_;
  const VolumeId volume_id_;
  BlockDevice& device_;
  const uint64_t snapshot_id_;
  const Sequence commit_point_;
  const BlockIndex snapshot_end_block_;
  const BlockIndex end_block_;
  std::unique_ptr<MemberSnapshotReader> changes_;
  std::unique_ptr<SnapshotReader> content_;
  Pass pass_;
  BlockIndex next_block_;  // The first one whose changes are not listed yet.
  bool is_listing_ = false;
  std::deque<Task> tasks_;
  size_t request_count_ = 0;
  uint64_t rewritten_bytes_ = 0;
  absl::Status status_;
  bool is_finished_ = false;
  ResultCallback<proto::RollbackProgress> waiter_;
  Timer wait_timer_;
  EventLoop& loop_;
  Lifetime lifetime_;
};

}  // namespace remora
