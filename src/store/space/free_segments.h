#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <optional>
#include <span>

#include "store/format/geometry.h"

namespace remora::store {

// What the file system has allocated for a free segment.
enum class Backing : uint8_t {
  kWritten,    // Everything, so a write changes no file system metadata.
  kAllocated,  // Everything, but it was not written.
  kUnknown,    // It was free at start-up.
  kHole,
};

// The free segments of a store, by backing.
class FreeSegments {
 public:
  // Segments in [first_hole, segment_count) start as holes, and cost no memory.
  FreeSegments(SegmentIndex first_hole, uint64_t segment_count)
      : first_unused_(first_hole), segment_count_(segment_count) {}

  uint64_t count_all() const { return total_count_ + (segment_count_ - first_unused_); }
  uint64_t count_backed(Backing backing) const { return get_set(backing).size(); }
  // Those whose writes cannot fail for lack of space.
  uint64_t count_reserved() const {
    return count_backed(Backing::kWritten) + count_backed(Backing::kAllocated);
  }

  void add(SegmentIndex segment, Backing backing);
  // Removes the lowest segment of the first backing in `preference` that has one.
  std::optional<SegmentIndex> take_lowest(std::span<const Backing> preference);
  // Removes the highest segment with `backing`, which must have one.
  SegmentIndex take_highest(Backing backing);

 private:
  using Set = absl::btree_set<SegmentIndex>;

  Set& get_set(Backing backing) { return sets_.at(static_cast<size_t>(backing)); }
  const Set& get_set(Backing backing) const { return sets_.at(static_cast<size_t>(backing)); }

  std::array<Set, 4> sets_;
  uint64_t total_count_ = 0;  // Of `sets_`.
  SegmentIndex first_unused_;
  uint64_t segment_count_;
};

}  // namespace remora::store
