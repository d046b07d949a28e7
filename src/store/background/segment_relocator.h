#pragma once

#include "store/background/live_block_scan.h"
#include "store/log/extent_writer.h"

namespace remora::store {

// Copies the live blocks of one segment at a time to the extent writer's segments. A relocation is
// not logged: the old copy stays until a checkpoint has recorded the new one. A corrupt block is
// copied as it is, with its original checksum, and stays damaged. A block that the device fails to
// read may be intact, so it stays where it is.
class SegmentRelocator {
 public:
  using Completion = Callback<void(bool has_unreadable_blocks)>;

  SegmentRelocator(const LiveBlockScan::Context& context, SegmentTable& segments,
                   ExtentWriter& writer);

  bool is_busy() const { return static_cast<bool>(done_); }
  // Pauses after each small step. Skips the blocks of a section while only the log's reserve is
  // free. If `has_unreadable_blocks`, the victim is still held, and the caller releases it.
  void start(SegmentIndex victim, LiveBlockScan::Pace pace, Completion done);

 private:
  void write_slices();
  // Returns false if no block of the section is left, or none can be written.
  bool write_next_slice();
  void update_map(std::span<const LiveBlockScan::Block> blocks,
                  const ExtentWriter::Addresses& addresses);
  void finish_segment();

  SegmentTable& segments_;
  ExtentWriter& writer_;
  ReplicaTable& replicas_;
  LiveBlockScan scan_;
  Timer timer_;
  SegmentIndex victim_ = 0;
  LiveBlockScan::Pace pace_;
  uint64_t pending_write_count_ = 0;
  bool has_unreadable_blocks_ = false;
  Completion done_;
  std::span<const LiveBlockScan::Block> remainder_;  // Of the current section.
};

}  // namespace remora::store
