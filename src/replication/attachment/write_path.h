#pragma once

#include <list>

#include "base/ring_buffer.h"
#include "replication/attachment/guest_requests.h"
#include "replication/owner/owner.h"

namespace remora {

// Turns a guest's writes into stream records, and completes them when those are committed.
//
// Writes outlive any one epoch. When the attachment gets the volume back, the records up to the
// recorded end of their own epoch are complete and the others are written again, so each write
// takes effect exactly once. A later commit point proves nothing, because another owner may have
// reused the sequences. If the volume's record lacks that end, the records are **repeated**: in
// their order and before any other, so that the content is the same whichever were committed.
class WritePath {
 public:
  // `write.progress` may be null.
  void write(const TrackedWrite& write, BlockDevice::Completion done);
  // Writes the block's own content, without consulting the gate.
  void rewrite_block(BlockIndex block, BlockDevice::Completion done);
  // The same for the blocks of one transfer, with an owner. Fails with kOutdated instead if another
  // record has written one of them meanwhile, or if the epoch ends. `done` may run at once.
  void copy_blocks(BlockSet::Interval blocks, BlockDevice::Completion done);
  // Writes wait while `gate` returns false. It runs only while there is an owner, and may be empty.
  void set_gate(Callback<bool()> gate) { gate_ = std::move(gate); }
  // Fails the writes that have no sequence yet with kNotOwner. Does nothing without an owner.
  void fail_waiting_writes();
  // See BlockDevice.
  void abandon_write(const AbandonedWrite& write);
  // True if every write has been abandoned while there was no owner.
  bool has_only_abandoned_writes() const { return abandoned_write_count_ == requests_.get_count(); }

  // `owner` is null or has just started to serve. Without one, new writes wait.
  void set_owner(Owner* owner);
  // While it is true, a read could see a write take effect twice.
  bool has_repeated_records() const { return repeated_count_ != 0; }
  bool has_waiting_writes() const {
    return !waiting_zeros_.empty() || !waiting_partial_zeros_.empty() || !waiting_data_.empty();
  }
  // Completes the writes up to `commit_point`, and appends those that wait.
  void handle_progress(Sequence commit_point);
  bool has_requests() const { return requests_.get_count() != 0; }
  // Fails every request with kNotOwner. There must be no owner.
  void fail_requests();

 private:
  // Whole blocks that fit one record, or less than one block.
  struct Part {
    uint64_t offset_bytes = 0;
    uint64_t size_bytes = 0;
    Buffer data;
    GuestRequests::Id request = 0;
    uint64_t request_offset_bytes = 0;
    WriteProgress progress;
    bool is_abandoned = false;
    bool is_copy = false;

    BlockIndex get_first_block() const { return BlockIndex(offset_bytes / kBlockBytes); }
    BlockIndex get_end_block() const {
      return BlockIndex(divide_rounding_up(offset_bytes + size_bytes, kBlockBytes));
    }
    bool is_partial() const { return size_bytes < kBlockBytes; }
    bool is_zero() const { return data.size() == 0; }
  };
  struct SequencedPart {
    Sequence sequence;
    Part part;
    Buffer merged_block;  // The record's data if the part is partial.
  };
  // A partial write that is reading the rest of its block.
  struct Merge {
    Part part;
    // Replaces the result of the read if the block is written meanwhile. Empty for zeros.
    std::optional<Buffer> newer_content;
  };

  struct Copy {
    Part part;  // Has no data until its read completes.
    bool is_outdated = false;
  };

  void append_copies();
  void enqueue_part(Part part);
  std::array<RingBuffer<Part>*, 3> get_queues() {
    return {&waiting_zeros_, &waiting_partial_zeros_, &waiting_data_};
  }
  bool is_waiting_for_space() const;
  bool overlaps_started_write(const Part& part);
  bool can_append(const Part& part);
  void append_waiting_parts();
  void append_parts(RingBuffer<Part>& queue);
  void start_merge(Part part);
  void append_merged_block(Part part, Bytes content);
  void append_record(Part part, uint32_t block_count, const Buffer& data);
  void repeat_record(const SequencedPart& record);
  void requeue_parts();
  void fail_parts(RingBuffer<Part>& queue);
  void fail_abandoned_parts();

  Owner* owner_ = nullptr;
  Callback<bool()> gate_;
  GuestRequests requests_;
  size_t abandoned_write_count_ = 0;  // Since a write could last complete.
  // Discards have their own queues, since they may proceed while the members are full.
  RingBuffer<Part> waiting_zeros_;
  RingBuffer<Part> waiting_partial_zeros_;
  RingBuffer<Part> waiting_data_;
  RingBuffer<Part> waiting_rewrites_;  // Parts of zero bytes.
  std::list<Merge> merges_;
  std::list<Copy> copies_;
  RingBuffer<SequencedPart> sequenced_;
  Epoch epoch_;                // Of `sequenced_`.
  size_t repeated_count_ = 0;  // That many of its first parts may be in an earlier epoch too.
  Lifetime owner_lifetime_;
};

}  // namespace remora
