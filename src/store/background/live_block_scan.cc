#include "store/background/live_block_scan.h"

#include <algorithm>

#include "base/status_macros.h"

namespace remora::store {
namespace {

constexpr size_t kMaxSliceBlocks = 64;
constexpr uint64_t kMaxWindowBlocks = 128 * kKiB / kBlockBytes;
// The batches of all scans fit in the pool of buffers, so the event loop maps and unmaps nothing.
constexpr uint64_t kBatchBlocks = 4 * kMiB / kBlockBytes;

}  // namespace

void LiveBlockScan::start(SegmentIndex segment, Duration pause, BatchCallback on_batch,
                          Callback<void()> done) {
  pause_ = pause;
  on_batch_ = std::move(on_batch);
  done_ = std::move(done);
  const bool has_old_rows = has_old_summaries(context_.checkpointer.get_durable_checkpoint());
  context_.device.read_map(
      [this, segment, has_old_rows](MapReader& reader) {
        REMORA_ASSIGN_OR_RETURN(
            references_, read_segment_summary(reader, context_.geometry, segment, has_old_rows));
        std::ranges::sort(references_, {}, [this](const BlockReference& reference) {
          return std::tuple(get_batch_index(reference), reference.replica_key, reference.block,
                            reference.address);
        });
        return absl::OkStatus();
      },
      [this](IoError error) {
        if (error == IoError::kNone) remainder_ = references_;
        scan_next_batch();
      });
}

void LiveBlockScan::scan_next_batch() {
  blocks_.clear();
  windows_.clear();
  if (remainder_.empty()) return std::exchange(done_, {})();
  first_address_ =
      context_.geometry.get_address(context_.geometry.get_segment(remainder_.front().address),
                                    get_batch_index(remainder_.front()) * kBatchBlocks);
  blocks_.reserve(kBatchBlocks);  // Keeps `blocks_by_offset_` valid.
  blocks_by_offset_.assign(kBatchBlocks, nullptr);
  next_offset_ = 0;
  retry_end_offset_ = 0;
  look_up_slice();
}

uint64_t LiveBlockScan::get_batch_index(const BlockReference& reference) const {
  return context_.geometry.get_offset(reference.address) / kBatchBlocks;
}

void LiveBlockScan::look_up_slice() {
  slice_blocks_.clear();
  size_t count = 0;
  for (const BlockReference& reference : remainder_) {
    if (reference.replica_key != remainder_.front().replica_key || count == kMaxSliceBlocks ||
        reference.address >= first_address_ + kBatchBlocks) {
      break;
    }
    ++count;
    if (!reference.checksum) slice_blocks_.push_back(reference.block);
  }
  if (count == 0) return read_window();
  const auto slice = std::exchange(remainder_, remainder_.subspan(count)).first(count);
  context_.replicas.load_blocks(
      slice.front().replica_key, slice_blocks_, [this, slice](IoError, ReplicaState* state) {
        if (state != nullptr) add_live_blocks(state->get_map(), slice);
        // A lookup costs less than a read, and a segment of many replicas has many short slices.
        timer_.start(pause_ * slice.size() / (4 * kMaxSliceBlocks), [this] { look_up_slice(); });
      });
}

void LiveBlockScan::add_live_blocks(const BlockMap& map,
                                    std::span<const BlockReference> references) {
  for (BlockReference reference : references) {
    if (map.is_loaded(reference.block)) {
      const BlockEntry entry = map.get_entry(reference.block);
      if (entry.address != reference.address) continue;
      reference.checksum = entry.checksum;
    }
    Block*& block = blocks_by_offset_[reference.address - first_address_];
    if (block == nullptr) block = &blocks_.emplace_back(Block{reference, {}});
  }
}

void LiveBlockScan::read_window() {
  uint64_t first_offset = next_offset_;
  while (first_offset < kBatchBlocks && blocks_by_offset_[first_offset] == nullptr) ++first_offset;
  if (first_offset == kBatchBlocks) return report_damage();
  const uint64_t max_blocks = first_offset < retry_end_offset_ ? 1 : kMaxWindowBlocks;
  next_offset_ = std::min(first_offset + max_blocks, kBatchBlocks);
  while (blocks_by_offset_[next_offset_ - 1] == nullptr) --next_offset_;
  windows_.emplace_back((next_offset_ - first_offset) * kBlockBytes);
  context_.device.read_in_background(
      first_address_ + first_offset, windows_.back(), [this, first_offset](IoError error) {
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
    if (Block* block = blocks_by_offset_[offset]) {
      block->data = data.subspan((offset - first_offset) * kBlockBytes, kBlockBytes);
      if (compute_checksum(block->data) != block->checksum) damaged_blocks_.push_back(block);
    }
  }
}

void LiveBlockScan::report_damage() {
  if (damaged_blocks_.empty()) return on_batch_(blocks_);
  const Block& damaged = *damaged_blocks_.back();
  damaged_blocks_.pop_back();
  context_.replicas.load_blocks(damaged.replica_key, std::span(&damaged.block, 1),
                                [this, &damaged](IoError, ReplicaState* state) {
                                  const BlockEntry entry =
                                      state == nullptr ? BlockEntry()
                                                       : state->get_map().get_entry(damaged.block);
                                  if (state != nullptr && entry.address == damaged.address) {
                                    state->mark_damaged(damaged.block, entry);
                                  }
                                  timer_.start(Duration::zero(), [this] { report_damage(); });
                                });
}

}  // namespace remora::store
