#include "store/live_block_scan.h"

#include <algorithm>

namespace remora::store {
namespace {

constexpr size_t kMaxSliceBlocks = 64;
constexpr uint64_t kMaxWindowBlocks = 128 * kKiB / kBlockBytes;

}  // namespace

void LiveBlockScan::start(SegmentIndex segment, Duration pause, Callback<void()> done) {
  first_address_ = geometry_.get_address(segment);
  pause_ = pause;
  done_ = std::move(done);
  next_reference_ = 0;
  next_offset_ = 0;
  retry_end_offset_ = 0;
  blocks_by_offset_.assign(geometry_.segment_blocks, nullptr);
  device_.read_map(
      [this, segment](MapReader& reader) {
        auto references = read_segment_summary(reader, geometry_, segment);
        if (!references.ok()) return references.status();
        references_ = *std::move(references);
        std::ranges::sort(references_, {}, [](const BlockReference& reference) {
          return std::tuple(reference.replica_key, reference.block, reference.address);
        });
        return absl::OkStatus();
      },
      [this](IoError) {
        blocks_.reserve(references_.size());  // Keeps `blocks_by_offset_` valid.
        look_up_slice();
      });
}

void LiveBlockScan::clear() {
  references_.clear();
  blocks_.clear();
  windows_.clear();
}

void LiveBlockScan::look_up_slice() {
  if (next_reference_ == references_.size()) {
    read_window();
    return;
  }
  const std::span<const BlockReference> remainder = std::span(references_).subspan(next_reference_);
  const ReplicaKey key = remainder.front().replica_key;
  slice_blocks_.clear();
  for (const BlockReference& reference : remainder) {
    if (reference.replica_key != key || slice_blocks_.size() == kMaxSliceBlocks) break;
    slice_blocks_.push_back(reference.block);
  }
  next_reference_ += slice_blocks_.size();
  const auto slice = remainder.first(slice_blocks_.size());
  replicas_.load_blocks(key, slice_blocks_, [this, slice](IoError, ReplicaState* state) {
    for (const auto& [replica_key, block, address] : slice) {
      const BlockEntry entry = state == nullptr ? BlockEntry() : state->get_map().get_entry(block);
      if (entry.address != address) continue;
      blocks_.push_back({.replica_key = replica_key, .block = block, .entry = entry});
      blocks_by_offset_[address - first_address_] = &blocks_.back();
    }
    // A lookup costs less than a read, and a segment of many replicas has many short slices.
    timer_.start(pause_ * slice.size() / (4 * kMaxSliceBlocks), [this] { look_up_slice(); });
  });
}

void LiveBlockScan::read_window() {
  uint64_t first_offset = next_offset_;
  while (first_offset < geometry_.segment_blocks && blocks_by_offset_[first_offset] == nullptr) {
    ++first_offset;
  }
  if (first_offset == geometry_.segment_blocks) {
    std::exchange(done_, {})();
    return;
  }
  const uint64_t max_blocks = first_offset < retry_end_offset_ ? 1 : kMaxWindowBlocks;
  next_offset_ = std::min(first_offset + max_blocks, geometry_.segment_blocks);
  while (blocks_by_offset_[next_offset_ - 1] == nullptr) --next_offset_;
  windows_.emplace_back((next_offset_ - first_offset) * kBlockBytes);
  device_.read_in_background(first_address_ + first_offset, windows_.back(),
                             [this, first_offset](IoError error) {
                               if (error != IoError::kNone && first_offset >= retry_end_offset_) {
                                 retry_end_offset_ = std::exchange(next_offset_, first_offset);
                               } else {
                                 verify_window(first_offset, windows_.back().bytes(), error);
                               }
                               timer_.start(pause_, [this] { read_window(); });
                             });
}

void LiveBlockScan::verify_window(uint64_t first_offset, MutableBytes data, IoError error) {
  if (error != IoError::kNone) std::memset(data.data(), 0, data.size());
  for (uint64_t offset = first_offset; offset < next_offset_; ++offset) {
    if (LiveBlock* block = blocks_by_offset_[offset]) {
      block->data = data.subspan((offset - first_offset) * kBlockBytes, kBlockBytes);
      block->is_damaged = compute_checksum(block->data) != block->entry.checksum;
    }
  }
}

}  // namespace remora::store
