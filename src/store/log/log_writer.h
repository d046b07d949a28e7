#pragma once

#include <deque>
#include <memory_resource>

#include "store/device/device.h"
#include "store/format/log_format.h"
#include "store/log/write_throttle.h"
#include "store/space/checkpoint_trigger.h"
#include "store/space/segment_recycler.h"

namespace remora::store {

// Records collect in the open batch, which is written when it is full or, if
// something waits for it, at the end of the loop's iteration. Batches are acknowledged in order.
// Allocates nothing in steady state.
class LogWriter {
 public:
  // `on_durable` runs after each write of a batch.
  LogWriter(Device& device, const Geometry& geometry, SegmentTable& segments,
            SegmentRecycler& recycler, CheckpointTrigger& trigger,
            std::pmr::memory_resource& memory, Callback<void()> on_durable);

  // Continues the log at `cursor`. No record may be added until a checkpoint has recorded it.
  void start(const LogCursor& cursor);

  // Copies `record` and the data of an AppendEntry. Returns the address of that data. Takes the
  // device out of service if the log needs a segment and none is free.
  Address add_record(LogRecord record, Bytes data);
  // False if records that can be refused should be, until batches or a checkpoint have completed.
  bool can_accept_records() const;

  // The records added so far are durable when get_durable_position() reaches this.
  uint64_t get_end_position() const { return cursor_.position + (has_open_batch_ ? 1 : 0); }
  uint64_t get_durable_position() const { return durable_position_; }
  uint64_t get_nonce() const { return cursor_.nonce; }
  // Runs `done` when all batches below `position` are durable, and the WriteThrottle has admitted
  // the `block_count` data blocks that it acknowledges. `owner` may be zero.
  void wait_until_durable(uint64_t position, ReplicaKey owner, Disk::Completion done,
                          uint64_t block_count = 0);
  // The pending completions of `owner` will receive kDeleted.
  void mark_deleted(ReplicaKey owner);
  // Closes the open batch, and returns where the next one starts.
  LogCursor close_batch();

  // Returns the block at `address` if the disk may not have it yet, otherwise nothing.
  Bytes find_pending_block(Address address) const;

 private:
  // A device merges the flushes of concurrent synced writes, but a file may get only this many.
  static constexpr size_t kMaxSyncedWriteCount = 16;

  struct ExternalExtent {
    Address address;
    uint64_t first_index = 0;  // Of its blocks in `external_buffer`.
    uint64_t block_count = 0;
  };
  struct Batch {
    BatchHeader header;
    Buffer buffer;  // Its size is the batch's capacity.
    Buffer external_buffer;
    std::pmr::vector<ExternalExtent> external_extents;
    uint64_t external_block_count = 0;
    size_t completed_request_count = 0;

    uint64_t count_data_blocks() const { return header.data_block_count + external_block_count; }
    size_t count_writes() const { return 1 + external_extents.size(); }
    // True if one sync follows the writes, instead of each being synced.
    bool needs_sync() const { return count_writes() > kMaxSyncedWriteCount; }
    bool is_durable() const { return completed_request_count == count_writes() + needs_sync(); }
    void add_external_data(Address address, Bytes data);
  };
  struct Waiter {
    uint64_t position = 0;
    ReplicaKey owner = 0;
    IoError error = IoError::kNone;
    uint64_t block_count = 0;
    Disk::Completion done;
  };

  bool open_batch(uint64_t data_block_count);
  bool advance_segment();
  void schedule_processing();
  void submit_batches();
  void write_batch(Batch& batch);
  Disk::Completion make_completion(uint64_t position);
  void handle_completed_request(uint64_t position);
  void complete_waiters(std::pmr::deque<Waiter>& waiters);

  Device& device_;
  Geometry geometry_;
  SegmentTable& segments_;
  SegmentRecycler& recycler_;
  CheckpointTrigger& trigger_;
  Callback<void()> on_durable_;
  LogCursor cursor_;  // Of the open batch, if there is one.
  uint64_t durable_position_ = 0;
  std::pmr::deque<Batch> batches_;  // From `durable_position_` on.
  size_t submitted_count_ = 0;      // A prefix of `batches_`.
  bool has_open_batch_ = false;     // The last of `batches_`.
  bool is_processing_scheduled_ = false;
  std::pmr::deque<Waiter> waiters_;        // By position.
  std::pmr::deque<Waiter> ready_waiters_;  // Their position was durable from the start.
  WriteThrottle throttle_;
};

}  // namespace remora::store
