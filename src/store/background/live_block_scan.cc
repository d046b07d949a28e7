#include "store/background/live_block_scan.h"

#include <algorithm>

#include "base/status_macros.h"

namespace remora::store {
namespace {

constexpr size_t kMaxSliceBlocks = 128;
constexpr uint64_t kMaxWindowBlocks = 128 * kKiB / kBlockBytes;
// Reading more garbage than this costs more than another request.
constexpr uint64_t kMaxGapBlocks = BackgroundQueue::kMinCostBytes / kBlockBytes - 1;
// The sections of all scans fit in the pool of buffers, so the event loop maps and unmaps nothing.
constexpr uint64_t kSectionBlocks = 4 * kMiB / kBlockBytes;

}  // namespace

void LiveBlockScan::start(SegmentIndex segment, Pace pace, SectionCallback on_section,
                          Callback<void()> done) {
  pace_ = pace;
  on_section_ = std::move(on_section);
  done_ = std::move(done);
  const bool has_old_rows = has_old_summaries(context_.checkpointer.get_durable_checkpoint());
  context_.device.read_map(
      [this, segment, has_old_rows](MapReader& reader) {
        REMORA_ASSIGN_OR_RETURN(
            references_, read_segment_summary(reader, context_.geometry, segment, has_old_rows));
        std::ranges::sort(references_, {}, [this](const BlockReference& reference) {
          return std::tuple(get_section_index(reference), reference.replica_key, reference.block,
                            reference.address);
        });
        return absl::OkStatus();
      },
      [this](IoError error) {
        if (error == IoError::kNone) remainder_ = references_;
        scan_next_section();
      });
}

void LiveBlockScan::scan_next_section() {
  blocks_.clear();
  windows_.clear();
  if (remainder_.empty()) return std::exchange(done_, {})();
  first_address_ =
      context_.geometry.get_address(context_.geometry.get_segment(remainder_.front().address),
                                    get_section_index(remainder_.front()) * kSectionBlocks);
  blocks_.reserve(kSectionBlocks);  // Keeps `blocks_by_offset_` valid.
  blocks_by_offset_.assign(kSectionBlocks, nullptr);
  next_offset_ = 0;
  look_up_slice();
}

uint64_t LiveBlockScan::get_section_index(const BlockReference& reference) const {
  return context_.geometry.get_offset(reference.address) / kSectionBlocks;
}

void LiveBlockScan::look_up_slice() {
  for (size_t count = kMaxSliceBlocks * pace_.requests_per_step; count > 0;) {
    const auto candidates = remainder_.first(std::min(count, remainder_.size()));
    const std::span references(
        candidates.begin(), std::ranges::find_if(candidates, [&](const BlockReference& reference) {
          return reference.replica_key != candidates.front().replica_key ||
                 reference.address >= first_address_ + kSectionBlocks;
        }));
    if (references.empty()) return read_windows();
    remainder_ = remainder_.subspan(references.size());
    count -= references.size();
    // A deleted replica's blocks occupy the segment until its sweep reaches their chunks.
    ReplicaState* const state = context_.replicas.find_replica(references.front().replica_key);
    if (state == nullptr || context_.device.is_failed()) continue;
    if (std::ranges::count(references, std::optional<uint32_t>(), &BlockReference::checksum) != 0)
      return look_up_pages(references);
    add_live_blocks(*state, references);
  }
  timer_.start(pace_.pause / 2, [this] { look_up_slice(); });
}

void LiveBlockScan::look_up_pages(std::span<const BlockReference> references) {
  slice_blocks_.resize(references.size());
  std::ranges::transform(references, slice_blocks_.begin(), &BlockReference::block);
  context_.replicas.load_blocks(references.front().replica_key, slice_blocks_,
                                [this, references](IoError, ReplicaState* state) {
                                  if (state != nullptr && !state->get_snapshots().empty())
                                    return look_up_versions(references);
                                  if (state != nullptr) add_live_blocks(*state, references);
                                  timer_.start(pace_.pause / 2, [this] { look_up_slice(); });
                                });
}

void LiveBlockScan::look_up_versions(std::span<const BlockReference> references) {
  context_.versions.load_versions(
      references.front().replica_key, {.blocks = make_block_set(slice_blocks_)},
      [this, references](IoError, ReplicaState*, const FoundVersions& found) {
        for (BlockReference reference : references) {
          for (const VersionRun& run : find_block_versions(found.runs, reference.block)) {
            reference.checksum = run.entry.checksum;
            if (run.entry.address == reference.address) add_block(reference);
          }
        }
        timer_.start(pace_.pause / 2, [this] { look_up_slice(); });
      });
}

void LiveBlockScan::add_live_blocks(ReplicaState& state,
                                    std::span<const BlockReference> references) {
  const BlockMap& map = state.get_map();
  const bool is_overwritten_garbage = state.get_snapshots().empty();
  for (BlockReference reference : references) {
    if (map.get_summary(get_chunk(reference.block)) == kEmptySummary) continue;
    if (!reference.checksum || (is_overwritten_garbage && map.has_recent_entry(reference.block) &&
                                map.is_loaded(reference.block))) {
      const BlockEntry entry = map.get_entry(reference.block);
      if (entry.address != reference.address) continue;
      reference.checksum = entry.checksum;
    }
    add_block(reference);
  }
}

void LiveBlockScan::add_block(const BlockReference& reference) {
  Block*& block = blocks_by_offset_[reference.address - first_address_];
  if (block == nullptr) block = &blocks_.emplace_back(Block{reference, {}});
}

void LiveBlockScan::read_windows() {
  while (pending_read_count_ < pace_.requests_per_step && read_next_window()) continue;
  if (pending_read_count_ == 0) report_damage();
}

bool LiveBlockScan::read_next_window() {
  if (!retry_offsets_.empty()) {
    read_extent(retry_offsets_.back(), retry_offsets_.back() + 1);
    retry_offsets_.pop_back();
    return true;
  }
  while (next_offset_ < kSectionBlocks && blocks_by_offset_[next_offset_] == nullptr)
    ++next_offset_;
  if (next_offset_ == kSectionBlocks) return false;
  const uint64_t first_offset = next_offset_;
  const uint64_t end_offset = std::min(first_offset + kMaxWindowBlocks, kSectionBlocks);
  for (uint64_t offset = first_offset;
       offset < end_offset && offset <= next_offset_ + kMaxGapBlocks; ++offset) {
    if (blocks_by_offset_[offset] != nullptr) next_offset_ = offset + 1;
  }
  read_extent(first_offset, next_offset_);
  return true;
}

void LiveBlockScan::read_extent(uint64_t first_offset, uint64_t end_offset) {
  ++pending_read_count_;
  const MutableBytes data =
      windows_.emplace_back((end_offset - first_offset) * kBlockBytes).bytes();
  context_.device.read_in_background(
      first_address_ + first_offset, windows_.back(), [=, this](IoError error) {
        if (error == IoError::kNone || data.size() == kBlockBytes) {
          verify_window(first_offset, data, error);
        } else {
          for (uint64_t offset = first_offset; offset < end_offset; ++offset) {
            if (blocks_by_offset_[offset] != nullptr) retry_offsets_.push_back(offset);
          }
        }
        if (--pending_read_count_ == 0) timer_.start(pace_.pause, [this] { read_windows(); });
      });
}

void LiveBlockScan::verify_window(uint64_t first_offset, MutableBytes data, IoError error) {
  for (uint64_t offset = first_offset; offset < first_offset + (data.size() / kBlockBytes);
       ++offset) {
    if (Block* block = blocks_by_offset_[offset]) {
      if (error == IoError::kNone)
        block->data = data.subspan((offset - first_offset) * kBlockBytes, kBlockBytes);
      if (block->data.empty() || compute_checksum(block->data) != block->checksum)
        damaged_blocks_.push_back(block);
    }
  }
}

void LiveBlockScan::report_damage() {
  if (damaged_blocks_.empty()) return on_section_(blocks_);
  const Block& damaged = *damaged_blocks_.back();
  damaged_blocks_.pop_back();
  context_.replicas.load_blocks(damaged.replica_key, std::span(&damaged.block, 1),
                                [this, &damaged](IoError, ReplicaState* state) {
                                  if (state != nullptr && !state->get_snapshots().empty())
                                    return report_damaged_version(damaged);
                                  const BlockEntry entry =
                                      state == nullptr ? BlockEntry()
                                                       : state->get_map().get_entry(damaged.block);
                                  if (state != nullptr && entry.address == damaged.address) {
                                    state->mark_damaged(damaged.block, entry);
                                  }
                                  timer_.start(Duration::zero(), [this] { report_damage(); });
                                });
}

void LiveBlockScan::report_damaged_version(const Block& damaged) {
  context_.versions.load_versions(
      damaged.replica_key, {.blocks = {damaged.block, damaged.block + 1}},
      [this, &damaged](IoError, ReplicaState* state, const FoundVersions& found) {
        if (state != nullptr) state->mark_damaged(found.runs, damaged.address);
        timer_.start(Duration::zero(), [this] { report_damage(); });
      });
}

}  // namespace remora::store
