#include "store/page_log/page_segments.h"

#include <algorithm>

namespace remora::store {

void PageSegments::remove_page(PageLocation location) {
  segments_[location.get_block() >> segment_shift_].live_bytes -= location.get_max_size_bytes();
  rewrite_bytes_ -= estimate_rewrite_bytes(location);
  removed_bytes_ += location.get_max_size_bytes();
}

uint64_t PageSegments::take_free_segment() {
  const uint64_t index = find_or_add_free_segment(0);
  ++taken_count_;
  segments_[index] = {.backing = Backing::kAllocated, .is_open = true};
  return index << segment_shift_;
}

uint64_t PageSegments::find_or_add_free_segment(size_t skipped_count) {
  if (taken_count_ + skipped_count == free_segments_.size()) {
    free_segments_.push_back(segments_.size());
    segments_.emplace_back();
  }
  return free_segments_[taken_count_ + skipped_count];
}

bool PageSegments::reserve_space(PageFile& file, uint64_t size_bytes) {
  for (size_t count = 0; count * get_segment_bytes() < size_bytes; ++count) {
    const uint64_t index = find_or_add_free_segment(count);
    Backing& backing = segments_[index].backing;
    if (backing == Backing::kAllocated) continue;
    backing = Backing::kUnknown;
    if (!file.allocate_blocks(index << segment_shift_, get_segment_blocks())) return false;
    backing = Backing::kAllocated;
  }
  return true;
}

std::vector<uint64_t> PageSegments::find_victims() const {
  const auto segment_bytes = static_cast<int64_t>(get_segment_bytes());
  int64_t excess_bytes = 0;
  std::vector<std::pair<int64_t, uint64_t>> candidates;  // Live bytes and first block.
  for (uint64_t index = 0; index < segments_.size(); ++index) {
    const Segment& segment = segments_[index];
    const int64_t live_bytes = segment.live_bytes;
    if (live_bytes == 0 || segment.is_excluded) continue;
    excess_bytes += segment_bytes - (2 * live_bytes);
    if (!segment.is_open && 2 * live_bytes < segment_bytes)
      candidates.emplace_back(live_bytes, index << segment_shift_);
  }
  // Each victim gains at least half a segment.
  const auto count = std::min<ptrdiff_t>(
      std::ssize(candidates), static_cast<ptrdiff_t>(4 + (3 * removed_bytes_ / segment_bytes)));
  std::ranges::partial_sort(candidates, candidates.begin() + count);
  std::vector<uint64_t> victims;
  for (const auto& [live_bytes, first_block] : std::span(candidates).first(count)) {
    if (excess_bytes <= segment_bytes) break;
    excess_bytes -= segment_bytes - live_bytes;
    victims.push_back(first_block);
  }
  return victims;
}

void PageSegments::exclude_from_cleaning(uint64_t first_block) {
  segments_[first_block >> segment_shift_].is_excluded = true;
}

void PageSegments::free_empty_segments(uint64_t end_block) {
  free_segments_.clear();
  taken_count_ = removed_bytes_ = 0;
  for (uint64_t index = 0; index < segments_.size(); ++index) {
    Segment& segment = segments_[index];
    segment.is_open = end_block > 0 && index == (end_block - 1) >> segment_shift_;
    if (segment.live_bytes == 0 && !segment.is_open) free_segments_.push_back(index);
  }
  std::ranges::sort(free_segments_, {},
                    [this](uint32_t index) { return std::pair(segments_[index].backing, index); });
}

void PageSegments::adjust_allocation(PageFile& file, uint64_t max_bytes) {
  const uint64_t reserved_bytes = std::min(rewrite_bytes_, max_bytes);
  reserve_space(file, reserved_bytes);
  // The margin keeps a steady load from changing file system metadata.
  const uint64_t kept_count =
      divide_rounding_up(divide_rounding_up(reserved_bytes, get_segment_bytes()) * 3, 2);
  for (const uint64_t index : free_segments_ | std::views::drop(kept_count)) {
    if (std::exchange(segments_[index].backing, Backing::kHole) != Backing::kHole)
      file.deallocate_blocks(index << segment_shift_, get_segment_blocks());
  }
}

}  // namespace remora::store
