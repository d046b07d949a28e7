#include "store/segment_relocator.h"

namespace remora::store {

SegmentRelocator::SegmentRelocator(Device& device, const Geometry& geometry, SegmentTable& segments,
                                   ExtentWriter& writer, ReplicaTable& replicas)
    : segments_(segments),
      writer_(writer),
      replicas_(replicas),
      scan_(device, geometry, replicas),
      timer_(device.get_loop()) {}

void SegmentRelocator::start(SegmentIndex victim, Duration pause, Callback<void()> done) {
  victim_ = victim;
  pause_ = pause;
  done_ = std::move(done);
  segments_.hold(victim);
  scan_.start(victim, pause, [this] {
    remainder_ = scan_.get_blocks();
    write_slice();
  });
}

void SegmentRelocator::write_slice() {
  // A write for a deleted replica would open a segment that nothing closes.
  while (!remainder_.empty() &&
         replicas_.check_replica(remainder_.front().replica_key) != IoError::kNone) {
    remainder_ = remainder_.subspan(1);
  }
  if (remainder_.empty() || segments_.get_free_count() <= kLogReserveSegments) {
    finish_segment();
    return;
  }
  const ReplicaKey key = remainder_.front().replica_key;
  const Buffer data(kMaxTransferBlocks * kBlockBytes);
  slice_blocks_.clear();
  for (const LiveBlock& block : remainder_) {
    if (block.replica_key != key || slice_blocks_.size() == kMaxTransferBlocks) break;
    std::memcpy(data.data() + (slice_blocks_.size() * kBlockBytes), block.data.data(), kBlockBytes);
    slice_blocks_.push_back(block.block);
  }
  writer_.write_blocks(key, data.slice(0, slice_blocks_.size() * kBlockBytes),
                       [this](const ExtentWriter::Addresses& addresses) { update_map(addresses); });
}

void SegmentRelocator::update_map(const ExtentWriter::Addresses& addresses) {
  replicas_.load_blocks(remainder_.front().replica_key, slice_blocks_,
                        [this, addresses](IoError, ReplicaState* state) {
                          for (size_t index = 0; state != nullptr && index < addresses.size();
                               ++index) {
                            const LiveBlock& block = remainder_[index];
                            if (block.is_damaged) state->mark_damaged(block.block, block.entry);
                            state->relocate_block(block.block, block.entry, addresses[index]);
                          }
                          writer_.release_blocks(addresses);
                          remainder_ = remainder_.subspan(addresses.size());
                          timer_.start(pause_, [this] { write_slice(); });
                        });
}

void SegmentRelocator::finish_segment() {
  scan_.clear();
  segments_.mark_cleaned(victim_);
  segments_.release(victim_);
  std::exchange(done_, {})();
}

}  // namespace remora::store
