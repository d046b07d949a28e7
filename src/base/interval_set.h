#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "base/types.h"

namespace remora {

// A set of strong integers, stored as sorted, disjoint, non-adjacent half-open intervals.
// Instantiated for Sequence, ChunkIndex and BlockIndex. Extending the last interval is O(1).
template <class T>
class IntervalSet {
 public:
  struct Interval {
    T begin;
    T end;
    bool operator==(const Interval&) const = default;
  };

  IntervalSet() = default;
  // The set [begin, end). Everywhere in this class, begin >= end is the empty interval.
  IntervalSet(T begin, T end);

  void add(T begin, T end);
  void add(const IntervalSet& other);
  void remove(T begin, T end);
  void remove(const IntervalSet& other);
  void intersect(const IntervalSet& other);

  bool contains(T value) const;
  bool contains(T begin, T end) const;
  // Returns the lowest value at or above `from` that is not in the set.
  T find_first_missing(T from) const;
  // Returns the highest value at or below `from` that is not in the set, or zero if there is none.
  T find_last_missing(T from) const;
  uint64_t count_values() const;

  // These two require a non-empty set. The end is one above the highest value.
  T get_begin() const { return intervals_.front().begin; }
  T get_end() const { return intervals_.back().end; }

  bool empty() const { return intervals_.empty(); }
  std::span<const Interval> intervals() const { return {intervals_.data(), intervals_.size()}; }
  bool operator==(const IntervalSet&) const = default;

  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const IntervalSet& set) {
    for (const auto& [begin, end] : set.intervals_)
      hash = Hash::combine(std::move(hash), begin, end);
    return Hash::combine(std::move(hash), set.intervals_.size());
  }

 private:
  absl::InlinedVector<Interval, 2> intervals_;
};

using SequenceSet = IntervalSet<Sequence>;
using ChunkSet = IntervalSet<ChunkIndex>;
using BlockSet = IntervalSet<BlockIndex>;

}  // namespace remora
