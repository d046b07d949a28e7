#include "store/background/segment_relocator.h"

namespace remora::store {

SegmentRelocator::SegmentRelocator(const LiveBlockScan::Context& context, SegmentTable& segments,
                                   ExtentWriter& writer)
    : segments_(segments),
      writer_(writer),
      replicas_(context.replicas),
      scan_(context),
      timer_(context.device.get_loop()) {}

void SegmentRelocator::start(SegmentIndex victim, LiveBlockScan::Pace pace, Completion done) {
  victim_ = victim;
  pace_ = pace;
  done_ = std::move(done);
  segments_.hold(victim);
  scan_.start(
      victim, pace,
      [this](std::span<const LiveBlockScan::Block> blocks) {
        remainder_ = blocks;
        write_slices();
      },
      [this] { finish_segment(); });
}

void SegmentRelocator::write_slices() {
  while (pending_write_count_ < pace_.requests_per_step && write_next_slice()) continue;
  if (pending_write_count_ == 0) scan_.scan_next_section();
}

bool SegmentRelocator::write_next_slice() {
  for (; !remainder_.empty() && remainder_.front().data.empty(); remainder_ = remainder_.subspan(1))
    has_unreadable_blocks_ = true;
  if (remainder_.empty()) return false;
  const ReplicaKey key = remainder_.front().replica_key;
  // Nothing would close a segment of a deleted replica.
  const bool has_own_stream =
      replicas_.check_replica(key) == IoError::kNone && !writer_.is_replica_small(key);
  const ReplicaKey stream = has_own_stream ? key : ExtentWriter::kSharedStream;
  // The destination may have been the last segment. Only a finished victim replaces it.
  const uint64_t max_block_count =
      segments_.has_space_for_cleaning()
          ? kMaxTransferBlocks
          : std::min<uint64_t>(kMaxTransferBlocks, writer_.count_remaining_blocks(stream));
  if (max_block_count == 0) return false;
  const Buffer data(max_block_count * kBlockBytes);
  const bool is_shared = writer_.is_space_low();
  size_t size_bytes = 0;
  for (const LiveBlockScan::Block& block : remainder_) {
    if (block.data.empty() || (block.replica_key != key && !is_shared) || size_bytes == data.size())
      break;
    std::memcpy(data.data() + size_bytes, block.data.data(), kBlockBytes);
    size_bytes += kBlockBytes;
  }
  const auto blocks = remainder_.first(size_bytes / kBlockBytes);
  remainder_ = remainder_.subspan(blocks.size());
  ++pending_write_count_;
  writer_.write_blocks(
      stream, data.slice(0, size_bytes),
      [this, blocks](const ExtentWriter::Addresses& addresses) { update_map(blocks, addresses); });
  return true;
}

void SegmentRelocator::update_map(std::span<const LiveBlockScan::Block> blocks,
                                  const ExtentWriter::Addresses& addresses) {
  for (size_t index = 0; index < addresses.size(); ++index) {
    const LiveBlockScan::Block& block = blocks[index];
    ReplicaState* const state = replicas_.find_replica(block.replica_key);
    if (state == nullptr || replicas_.check_replica(block.replica_key) == IoError::kDeviceFailed)
      continue;
    state->move_block(block.block, block.address, addresses[index]);
  }
  writer_.release_blocks(addresses);
  if (--pending_write_count_ == 0) timer_.start(pace_.pause, [this] { write_slices(); });
}

void SegmentRelocator::finish_segment() {
  if (!has_unreadable_blocks_) {
    segments_.mark_cleaned(victim_);
    segments_.release(victim_);
  }
  std::exchange(done_, {})(std::exchange(has_unreadable_blocks_, false));
}

}  // namespace remora::store
