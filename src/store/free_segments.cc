#include "store/free_segments.h"

#include "base/check.h"

namespace remora::store {

void FreeSegments::add(SegmentIndex segment, Backing backing) {
  REMORA_CHECK(get_set(backing).insert(segment).second);
  ++total_count_;
}

std::optional<SegmentIndex> FreeSegments::take_lowest(std::span<const Backing> preference) {
  for (const Backing backing : preference) {
    if (Set& set = get_set(backing); !set.empty()) {
      --total_count_;
      return set.extract(set.begin()).value();
    }
    if (backing == Backing::kHole && first_unused_ < segment_count_) return first_unused_++;
  }
  return std::nullopt;
}

std::pair<SegmentIndex, SegmentIndex> FreeSegments::take_highest_range(Backing backing,
                                                                       uint64_t max_count) {
  Set& set = get_set(backing);
  REMORA_CHECK(!set.empty());
  const SegmentIndex end = *set.rbegin() + 1;
  SegmentIndex begin = end;
  while (end - begin < max_count && set.erase(begin - 1) != 0) --begin;
  total_count_ -= end - begin;
  return {begin, end};
}

}  // namespace remora::store
