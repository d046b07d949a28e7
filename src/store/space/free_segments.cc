#include "store/space/free_segments.h"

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

SegmentIndex FreeSegments::take_highest(Backing backing) {
  Set& set = get_set(backing);
  REMORA_CHECK(!set.empty());
  --total_count_;
  return set.extract(std::prev(set.end())).value();
}

}  // namespace remora::store
