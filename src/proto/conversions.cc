#include "proto/conversions.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>

namespace remora {

template <class T>
proto::IntervalSet encode_intervals(const IntervalSet<T>& set) {
  proto::IntervalSet message;
  for (const auto& interval : set.intervals()) {
    message.add_bounds(interval.begin.value());
    message.add_bounds(interval.end.value());
  }
  return message;
}

template <class T>
absl::StatusOr<IntervalSet<T>> decode_intervals(const proto::IntervalSet& message) {
  const auto& bounds = message.bounds();
  if (bounds.size() % 2 != 0) {
    return absl::InvalidArgumentError(
        fmt::format("interval set has an odd bound_count={}", bounds.size()));
  }
  const auto unordered = std::adjacent_find(bounds.begin(), bounds.end(), std::greater_equal<>());
  if (unordered != bounds.end()) {
    return absl::InvalidArgumentError(fmt::format(
        "interval set is not strictly increasing: {} precedes {}", unordered[0], unordered[1]));
  }
  IntervalSet<T> set;
  for (int index = 0; index < bounds.size(); index += 2) {
    set.add(T(bounds[index]), T(bounds[index + 1]));
  }
  return set;
}

template proto::IntervalSet encode_intervals(const SequenceSet&);
template proto::IntervalSet encode_intervals(const ChunkSet&);
template proto::IntervalSet encode_intervals(const BlockSet&);
template absl::StatusOr<SequenceSet> decode_intervals<Sequence>(const proto::IntervalSet&);
template absl::StatusOr<ChunkSet> decode_intervals<ChunkIndex>(const proto::IntervalSet&);
template absl::StatusOr<BlockSet> decode_intervals<BlockIndex>(const proto::IntervalSet&);

}  // namespace remora
