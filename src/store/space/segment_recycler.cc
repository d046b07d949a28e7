#include "store/space/segment_recycler.h"

#include "base/status_macros.h"
#include "store/format/segment_summary.h"

namespace remora::store {
namespace {

// Lasts for 40 ms at 100,000 writes/s, while the next summaries are read.
constexpr uint64_t kMaxPrefetchedBlocks = 4096;
constexpr uint64_t kMaxHeldSegments = 64;
// One allocation skips at most this many extents that are too short. They remain garbage.
constexpr int kMaxSkippedExtents = 8;

}  // namespace

std::optional<Address> SegmentRecycler::allocate_extent(uint64_t block_count) {
  has_recent_request_ = true;
  load_segments();
  for (int skipped_count = 0; skipped_count < kMaxSkippedExtents; ++skipped_count) {
    const uint64_t extent_blocks = find_extent();
    if (extent_blocks == 0) break;
    if (extent_blocks >= block_count) {
      device_.get_activity().recycled_bytes += block_count * kBlockBytes;
      return take_blocks(block_count);
    }
    take_blocks(extent_blocks);
  }
  return std::nullopt;
}

uint64_t SegmentRecycler::prepare_extent() {
  const uint64_t block_count = find_extent();
  load_segments();
  // A checkpoint releases the segments, and lets the cleaner ask again.
  if (!loading_.empty()) trigger_.note_mutation();
  return block_count;
}

uint64_t SegmentRecycler::find_extent() {
  while (true) {
    if (active_.empty()) activate_segments();
    if (active_.empty()) return 0;
    if (!active_.front().extents.empty()) return active_.front().extents.back().block_count;
    release_segment(active_.front());
    active_.pop_front();
  }
}

void SegmentRecycler::handle_checkpoint(const proto::StoreCheckpoint& checkpoint) {
  checkpoint_number_ = checkpoint.number();
  has_exact_summaries_ = !has_old_summaries(checkpoint);
  if (active_.empty() && loading_.empty()) return;
  // A held segment is neither freed nor cleaned, so an idle store must not keep any.
  if (std::exchange(has_recent_request_, false) && segments_.needs_recycling())
    return trigger_.note_mutation();
  for (const HeldSegment& segment : std::exchange(active_, {})) release_segment(segment);
  std::erase_if(loading_, [this](const HeldSegment& segment) {
    if (segment.is_loaded) release_segment(segment);
    return segment.is_loaded;
  });
  trigger_.note_reclaimable_space();
}

absl::Status SegmentRecycler::read_extents(MapReader& reader, HeldSegment& segment) const {
  REMORA_ASSIGN_OR_RETURN(
      const std::vector<BlockReference> references,
      read_segment_summary(reader, geometry_, segment.index, /*includes_old_formats=*/false));
  proto::StoreCheckpoint checkpoint;
  REMORA_RETURN_IF_ERROR(read_row(reader, {Table::kCheckpoint}, checkpoint));
  segment.checkpoint_number = checkpoint.number();

  std::vector<bool> is_live(geometry_.segment_blocks);
  for (const BlockReference& reference : references)
    is_live[geometry_.get_offset(reference.address)] = true;
  uint64_t end_offset = geometry_.segment_blocks;
  while (segment.omits_end && end_offset > 0 && !is_live[end_offset - 1]) --end_offset;
  for (uint64_t offset = end_offset; offset-- > 0;) {
    if (is_live[offset]) continue;
    const Address address = geometry_.get_address(segment.index, offset);
    if (segment.extents.empty() || segment.extents.back().address != address + 1)
      segment.extents.emplace_back();
    segment.extents.back() = {address, segment.extents.back().block_count + 1};
  }
  return absl::OkStatus();
}

void SegmentRecycler::load_segments() {
  const uint64_t target_blocks =
      std::min(kMaxPrefetchedBlocks, geometry_.checkpoint_interval_blocks / 2);
  const uint64_t max_count = std::min(kMaxHeldSegments, geometry_.segment_count / 16);
  while (garbage_blocks_ < target_blocks && loading_.size() + active_.size() < max_count &&
         has_exact_summaries_ && segments_.needs_recycling()) {
    const std::optional<SegmentIndex> index = segments_.find_recyclable_segment();
    if (!index) return;
    HeldSegment& segment =
        loading_.emplace_back(HeldSegment{.index = *index,
                                          .garbage_blocks = segments_.count_garbage_blocks(*index),
                                          .omits_end = segments_.needs_cleaning_in_place()});
    garbage_blocks_ += segment.garbage_blocks;
    segments_.hold(*index);
    device_.read_map([this, &segment](MapReader& reader) { return read_extents(reader, segment); },
                     [this, &segment](IoError error) {
                       if (error != IoError::kNone) segment.extents.clear();
                       garbage_blocks_ -= std::exchange(segment.garbage_blocks, 0);
                       for (const Extent& extent : segment.extents)
                         segment.garbage_blocks += extent.block_count;
                       garbage_blocks_ += segment.garbage_blocks;
                       segment.is_loaded = true;
                       if (segment.omits_end) on_loaded_();
                     });
  }
}

void SegmentRecycler::activate_segments() {
  for (auto segment = loading_.begin(); segment != loading_.end();) {
    if (!segment->is_loaded || segment->checkpoint_number > checkpoint_number_ ||
        segments_.is_pinned(segment->index)) {
      ++segment;
      continue;
    }
    // The count is from another row. An absent summary would otherwise read as all garbage.
    if (segment->garbage_blocks > segments_.count_garbage_blocks(segment->index)) {
      return device_.record_status(absl::DataLossError(fmt::format(
          "the summary of segment {} has {} garbage blocks, expected at most {}", segment->index,
          segment->garbage_blocks, segments_.count_garbage_blocks(segment->index))));
    }
    active_.push_back(std::move(*segment));
    segment = loading_.erase(segment);
  }
}

Address SegmentRecycler::take_blocks(uint64_t block_count) {
  has_recent_request_ = true;
  HeldSegment& segment = active_.front();
  const Extent extent = segment.extents.back();
  segment.extents.back() = {extent.address + block_count, extent.block_count - block_count};
  if (extent.block_count == block_count) segment.extents.pop_back();
  segment.garbage_blocks -= block_count;
  garbage_blocks_ -= block_count;
  return extent.address;
}

void SegmentRecycler::release_segment(const HeldSegment& segment) {
  garbage_blocks_ -= segment.garbage_blocks;
  segments_.release(segment.index);
}

}  // namespace remora::store
