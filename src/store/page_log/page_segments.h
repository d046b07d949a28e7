#pragma once

#include <vector>

#include "store/format/page_file.h"
#include "store/page_log/page_block.h"

namespace remora::store {

// Accounts for the space of the page file, in equal segments. A segment is reused only after the
// checkpoint that removed its last page is durable. Belongs to the update job.
//
// A checkpoint frees space only after it has written its pages. So enough free segments for the
// next one stay allocated in the file system.
class PageSegments {
 public:
  // `segment_blocks` is a power of two. The file may have allocated any of the first
  // `segment_count` segments.
  PageSegments(uint64_t segment_blocks, uint64_t segment_count)
      : segment_shift_(std::countr_zero(segment_blocks)), segments_(segment_count) {}

  uint64_t get_segment_blocks() const { return 1ULL << segment_shift_; }
  uint64_t get_segment_count() const { return segments_.size(); }
  uint64_t get_block_count() const { return segments_.size() << segment_shift_; }
  bool has_pages() const { return rewrite_bytes_ > 0; }

  void add_page(PageLocation location) {
    segments_[location.get_block() >> segment_shift_].live_bytes += location.get_max_size_bytes();
    rewrite_bytes_ += estimate_rewrite_bytes(location);
  }
  void remove_page(PageLocation location);

  // Returns the first block of a free segment, which may extend the file.
  uint64_t take_free_segment();
  // Allocates free segments in the file system until they hold `size_bytes`. Returns false if it is
  // full.
  bool reserve_space(PageFile& file, uint64_t size_bytes);
  // Returns the first blocks of the segments to clean so that the used ones are half live. Their
  // number is limited in proportion to the pages that the running checkpoint has removed.
  std::vector<uint64_t> find_victims() const;
  // The segment is no victim again until it has been free, even if damage leaves pages in it.
  void exclude_from_cleaning(uint64_t first_block);
  // Called when a checkpoint is durable, and after loading one. Frees the segments without pages,
  // except the one before `end_block`.
  void free_empty_segments(uint64_t end_block);
  // Reserves space to rewrite all pages, or `max_bytes` if that is less, and returns a surplus to
  // the file system.
  void adjust_allocation(PageFile& file, uint64_t max_bytes);

 private:
  enum class Backing : uint8_t { kAllocated, kUnknown, kHole };
  struct Segment {
    uint32_t live_bytes = 0;  // An upper bound, which is zero without pages.
    Backing backing = Backing::kUnknown;
    bool is_open = false;  // The log ended in it at some time since the last checkpoint.
    bool is_excluded = false;
  };

  // One random write widens every entry of a page that was written sequentially.
  static uint64_t estimate_rewrite_bytes(PageLocation location) {
    const uint64_t size_bytes = location.get_max_size_bytes();
    return size_bytes < kBlocksPerPage * sizeof(uint32_t) ? size_bytes : std::max(size_bytes, kKiB);
  }
  uint64_t get_segment_bytes() const { return get_segment_blocks() * kBlockBytes; }
  // Returns the free segment that is taken after `skipped_count` others.
  uint64_t find_or_add_free_segment(size_t skipped_count);

  unsigned segment_shift_;
  std::vector<Segment> segments_;
  std::vector<uint32_t> free_segments_;  // In the order of use, from `taken_count_`.
  size_t taken_count_ = 0;
  uint64_t rewrite_bytes_ = 0;  // The sum of estimate_rewrite_bytes().
  uint64_t removed_bytes_ = 0;  // By the running checkpoint.
};

}  // namespace remora::store
